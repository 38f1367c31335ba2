package org.evenmatch.simulation;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.file.ChangeCopies;
import org.evenmatch.metadata.run.RewindRun;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.TaskKey;

/** What must hold after every step, and in the end. A breach names its invariant. */
final class Invariants {
  /** Runs whose commit has been sent, and runs whose drop has. */
  final Set<String> committing = new HashSet<>();

  final Set<String> dropped = new HashSet<>();

  /** By run, when its last reader finishes. */
  final Map<String, Long> readUntil = new HashMap<>();

  private final World world;
  private final Map<TaskKey, AcceptedAttempt> accepted = new HashMap<>();
  private final Map<String, String> decisions = new HashMap<>();
  private final Map<String, Long> firstOutputs = new HashMap<>();
  private final Map<String, Integer> epochs = new HashMap<>();
  private final Map<String, RunInfo> ended = new HashMap<>();
  private final Map<String, String> requests = new HashMap<>();
  private final Map<String, List<String>> results = new HashMap<>();
  private int checkedEntries;
  private int checkedCopies;

  Invariants(World world) {
    this.world = world;
  }

  static void require(boolean holds, String invariant, Object detail) {
    if (!holds) {
      throw new AssertionError(invariant + ": " + detail);
    }
  }

  /** The invariants are about the log and the disks, so a step that changes neither is skipped. */
  void afterStep() {
    int copies = 0;
    for (SimNode node : world.nodes.values()) {
      copies = copies * 31 + node.disk.size();
    }
    if (world.log.size() != checkedEntries) {
      world.log.state.runs().all().forEach(this::checkRun);
    }
    if (world.log.size() != checkedEntries || copies != checkedCopies) {
      checkFiles();
    }
    checkedEntries = world.log.size();
    checkedCopies = copies;
  }

  void applied(Command<?> command, Object answer) {
    if (answer instanceof ChangeCopies.Outcome outcome) {
      for (String name : outcome.deletable()) {
        int left = world.log.state.files().holders(name).size();
        require(left >= World.COPIES, "TrimmingLeavesEnough", name);
      }
    } else if (command instanceof RewindRun rewind && answer instanceof Integer epoch) {
      require(
          epoch <= Math.max(epochs.get(rewind.id()), rewind.epoch() + 1),
          "OneRewindPerEpoch",
          rewind);
    }
  }

  private void checkRun(RunInfo info) {
    String id = info.id();
    // A dropped run that is still being read has given up its request.
    if (!world.log.state.runs().readers().isDropped(id)) {
      String request = new String(info.input(), StandardCharsets.UTF_8);
      String twin = requests.put(request, id);
      boolean lapsed = request.equals(Faults.FLEETING_REQUEST) && dropped.contains(twin);
      require(twin == null || twin.equals(id) || lapsed, "OneRunPerRequest", id);
    }
    if (ended.containsKey(id)) {
      require(ended.get(id).state() == info.state(), "AnEndIsFinal", id);
    } else if (info.state().ended()) {
      ended.put(id, info);
      checkEnd(info);
    } else {
      checkProgress(world.log.state.runs().get(id));
    }
  }

  private void checkProgress(Run run) {
    RunKey key = new RunKey(run.info().id(), run.epoch());
    epochs.put(key.id(), key.epoch());
    for (String name : List.of("salt", "plan")) {
      run.decision(name)
          .map(bytes -> new String(bytes, StandardCharsets.UTF_8))
          .ifPresent(
              value ->
                  require(
                      decisions.computeIfAbsent(key.name() + name, _ -> value).equals(value),
                      "DecisionsStay",
                      key));
    }
    for (String stage : List.of("make", "count", "split", "light", "tile")) {
      for (AcceptedAttempt attempt : run.accepted(stage)) {
        AcceptedAttempt first =
            accepted.putIfAbsent(new TaskKey(key, stage, attempt.task()), attempt);
        require(first == null || first.equals(attempt), "OneAttemptPerTask", attempt);
        if (first == null && stage.equals("make") && attempt.task() == 0) {
          firstOutputs.put(key.id(), attempt.digest());
        }
      }
    }
  }

  private void checkEnd(RunInfo info) {
    world.count(info.state().label());
    if (info.state() == RunInfo.State.FAILED) {
      require(world.profile == FaultProfile.IMPURE, "OnlyFaultyTasksFailARun", info.error());
    } else if (info.state() == RunInfo.State.COMMITTED) {
      List<String> files = List.of(new String(info.result(), StandardCharsets.UTF_8).split(","));
      results.put(info.id(), files);
      require(
          files.stream().map(this::content).toList().equals(expected(info.id())),
          "CommitIsWholeAndRight",
          info.id());
      if (world.profile.fair()) {
        var pairs =
            world.nodes.values().stream()
                .mapToLong(n -> n.worker.comparisons.getOrDefault(info.id(), 0L))
                .summaryStatistics();
        require(pairs.getMax() <= 1.25 * pairs.getAverage(), "FairWhenCalm", pairs);
      }
    }
  }

  /** The kept files' contents, from one pass without retries. */
  private List<Long> expected(String id) {
    String epoch = new RunKey(id, epochs.get(id)).name();
    long salt = Long.parseLong(decisions.get(epoch + "salt"));
    List<Long> made = new ArrayList<>();
    for (int i = 0; i < SimFlow.MAKERS; i++) {
      boolean impure = i == 0 && world.profile == FaultProfile.IMPURE;
      made.add(impure ? firstOutputs.get(id) : SimWork.output("make" + i, salt, List.of()));
    }
    IntFunction<List<Long>> counted = i -> List.of(SimWork.output("count" + i, salt, made));
    List<Long> contents = new ArrayList<>();
    for (int i = 0; i < SimFlow.BUCKETS; i++) {
      contents.add(SimWork.output("light" + i, salt, counted.apply(i)));
    }
    for (int i = 0; i < SimFlow.tiles(world); i++) {
      int bucket = i % SimFlow.BUCKETS;
      long split = SimWork.output("split" + bucket, salt, counted.apply(bucket));
      contents.add(
          SimWork.output("tile" + i, decisions.get(epoch + "plan").hashCode(), List.of(split)));
    }
    return contents;
  }

  private void checkFiles() {
    FileTable table = world.log.state.files();
    results.forEach(
        (id, files) -> {
          boolean gone = dropped.contains(id) && world.now >= readUntil.getOrDefault(id, 0L);
          for (String name : gone ? List.<String>of() : files) {
            require(
                table.find(name).isPresent() && content(name) != null,
                dropped.contains(id) ? "ReadFilesSurvive" : "CommittedFilesSurvive",
                name);
          }
        });
    for (SimNode node : world.nodes.values()) {
      for (String name : table.locations().heldBy(node.id)) {
        require(node.disk.containsKey(name) || node.struck.contains(name), "NoPhantomCopies", name);
      }
    }
  }

  boolean allFilesWhole() {
    return files().allMatch(file -> realHolders(file) >= World.COPIES);
  }

  /** What has yet to happen once the faults have stopped, or null. */
  String unsettled() {
    if (!world.log.state.runs().unfinished().isEmpty()) {
      return "unfinished " + world.log.state.runs().unfinished();
    }
    if (!world.log.state.runs().readers().isEmpty()) {
      return "a reader holds a run";
    }
    if (files()
        .anyMatch(
            file -> realHolders(file) != World.COPIES || file.holders().size() != World.COPIES)) {
      return "a file has too few or too many copies";
    }
    if (world.hasZones() && world.fleet.unsettled() != null) {
      return world.fleet.unsettled();
    }
    long copies = world.nodes.values().stream().mapToLong(node -> node.disk.size()).sum();
    long kept =
        results.keySet().stream()
            .filter(id -> world.log.state.runs().find(id).isPresent())
            .mapToLong(id -> results.get(id).size())
            .sum();
    if (copies != kept * World.COPIES) {
      return "garbage is left";
    }
    return world.nodes.values().stream().anyMatch(node -> !node.worker.partitions.isEmpty())
        ? "partitions are left"
        : null;
  }

  private Stream<FileRef> files() {
    return world.log.state.runs().all().stream()
        .flatMap(run -> world.log.state.files().filesOf(run.id()).stream());
  }

  private long realHolders(FileRef file) {
    return file.holders().stream()
        .map(world.nodes::get)
        .filter(n -> n != null && n.disk.containsKey(file.name()))
        .count();
  }

  private Long content(String name) {
    for (SimNode node : world.nodes.values()) {
      if (node.disk.containsKey(name)) {
        return node.disk.get(name);
      }
    }
    return null;
  }
}
