package org.evenmatch.schedule;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.run.RewindRun;

/**
 * Follows a flow's steps, to say what must be done again if files of the run are lost: the tasks
 * that saved them, and every step from the first one that could know their names.
 */
public final class LostFiles {
  /** How long a file may have no live holder before it is made again. */
  private static final long GRACE_NANOS = 3_000_000_000L;

  /** Stops a fault that looks like a loss from rewinding a run for ever. */
  private static final int MAX_EPOCH = 50;

  private record Step(String name, boolean stage) {}

  private final RunKey key;
  private final List<Step> steps = new ArrayList<>();
  private final Map<String, Integer> stepsBeforeAwait = new HashMap<>();
  private final Map<String, Long> suspectSince = new HashMap<>();
  private final Map<String, Long> foreignSince = new TreeMap<>();
  private final Set<String> damaged = new HashSet<>();

  public LostFiles(RunKey key) {
    this.key = key;
  }

  public synchronized void decided(String name) {
    steps.add(new Step(name, false));
  }

  public synchronized void submitted(String stage) {
    steps.add(new Step(stage, true));
  }

  /** Notes that the flow has been given the names of a stage's files. */
  public synchronized void awaited(String stage) {
    stepsBeforeAwait.putIfAbsent(stage, steps.size());
  }

  /** Notes a needed file that could not be read. Files of others cannot be made again. */
  public synchronized void suspect(String file, boolean beyondRepair, long now) {
    if (FileNames.owner(file).equals(key.id())) {
      suspectSince.putIfAbsent(file, now);
      if (beyondRepair) {
        damaged.add(file);
      }
    } else {
      foreignSince.putIfAbsent(file, now);
    }
  }

  public synchronized boolean hasForeignSuspects() {
    return !foreignSince.isEmpty();
  }

  /**
   * A suspect that has had no live holder for a while, and that the run needs only for the sake of
   * an input run. A damaged one fails the flow by itself.
   */
  public synchronized Optional<String> findOfInputRun(
      ClusterState state, Set<String> up, long now) {
    foreignSince.keySet().removeIf(file -> !Collections.disjoint(up, state.files().holders(file)));
    if (!foreignSince.isEmpty()) {
      state
          .datasets()
          .pinnedFiles(key.id(), state.files())
          .forEach(file -> foreignSince.remove(file.name()));
    }
    return foreignSince.entrySet().stream()
        .filter(suspect -> now - suspect.getValue() > GRACE_NANOS)
        .map(Map.Entry::getKey)
        .findFirst();
  }

  public synchronized boolean hasSuspects() {
    return !suspectSince.isEmpty();
  }

  /**
   * The command that takes back the lost work, if a suspect is lost.
   *
   * @param unadopted files that the flow saved and the log does not know yet
   * @param up the ids of the live nodes
   */
  public synchronized Optional<RewindRun> find(
      ClusterState state, List<FileRef> unadopted, Set<String> up, long now) {
    Map<String, List<String>> ownHolders = new HashMap<>();
    unadopted.forEach(file -> ownHolders.put(file.name(), file.holders()));
    Predicate<String> gone =
        file ->
            damaged.contains(file)
                || Collections.disjoint(
                    up, ownHolders.getOrDefault(file, state.files().holders(file)));
    suspectSince.keySet().removeIf(gone.negate());
    boolean due =
        !damaged.isEmpty() || suspectSince.values().stream().anyMatch(t -> now - t > GRACE_NANOS);
    if (!due || key.epoch() % Run.EPOCHS >= MAX_EPOCH) {
      return Optional.empty();
    }
    Set<String> unexplained = new HashSet<>(suspectSince.keySet());
    unexplained.removeAll(ownHolders.keySet());
    Map<String, List<Integer>> redo = new TreeMap<>();
    int kept = steps.size();
    for (String stage : names(steps, true)) {
      for (AcceptedAttempt attempt : state.runs().get(key.id()).accepted(stage)) {
        if (attempt.files().stream().map(FileRef::name).anyMatch(gone)) {
          attempt.files().forEach(file -> unexplained.remove(file.name()));
          redo.computeIfAbsent(stage, _ -> new ArrayList<>()).add(attempt.task());
          kept = Math.min(kept, stepsBeforeAwait.getOrDefault(stage, kept));
        }
      }
    }
    // The rest were saved by a decision, and the log does not say by which.
    List<Step> valid = steps.subList(0, unexplained.isEmpty() ? kept : 0);
    return Optional.of(
        new RewindRun(key.id(), key.epoch(), redo, names(valid, true), names(valid, false)));
  }

  private static List<String> names(List<Step> steps, boolean stages) {
    return steps.stream().filter(step -> step.stage == stages).map(Step::name).toList();
  }
}
