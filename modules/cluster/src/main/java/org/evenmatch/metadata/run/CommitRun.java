package org.evenmatch.metadata.run;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.Adoption;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;

/**
 * Publishes a run's result, if every task is accepted and every kept file is known.
 *
 * @param stageSizes the number of tasks of each stage
 * @param files kept files that the flow itself saved
 * @param keep the names of the kept files, which may include those of the run's inputs
 * @param keepStages stages all of whose files are kept, and are left out of {@code keep}
 * @param keepInputs the same for input runs, each with those of its files that are not kept
 * @param lists by the name of a file that lists others, those as bits over the sorted kept names
 */
public record CommitRun(
    String id,
    int epoch,
    Map<String, Integer> stageSizes,
    List<FileRef> files,
    List<String> keep,
    List<String> keepStages,
    Map<String, List<String>> keepInputs,
    Map<String, byte[]> lists,
    byte[] result,
    RunFigures news,
    long time)
    implements Command<RunInfo> {
  public CommitRun {
    // Formats 1 to 4 have none.
    keepStages = Objects.requireNonNullElse(keepStages, List.of());
    // Nor has format 5 these.
    keepInputs = Objects.requireNonNullElse(keepInputs, Map.of());
    // Nor have formats 6 and 7 these.
    lists = Objects.requireNonNullElse(lists, Map.of());
  }

  public CommitRun(
      String id,
      int epoch,
      Map<String, Integer> stageSizes,
      List<FileRef> files,
      List<String> keep,
      byte[] result,
      RunFigures news,
      long time) {
    this(id, epoch, stageSizes, files, keep, List.of(), Map.of(), Map.of(), result, news, time);
  }

  /** The same commit, in which some kept files list others. It must not be abridged yet. */
  public CommitRun with(Map<FileRef, List<FileRef>> listed) {
    List<String> kept = listed.isEmpty() ? List.of() : List.copyOf(new TreeSet<>(keep));
    Map<String, byte[]> bits = new TreeMap<>();
    listed.forEach(
        (list, members) -> {
          BitSet set = new BitSet();
          members.forEach(file -> set.set(Collections.binarySearch(kept, file.name())));
          set.clear(Collections.binarySearch(kept, list.name()));
          bits.put(list.name(), set.toByteArray());
        });
    return new CommitRun(
        id, epoch, stageSizes, files, keep, keepStages, keepInputs, bits, result, news, time);
  }

  /**
   * The same commit, naming whole stages and inputs where it can, so that its size does not grow
   * with them.
   */
  public CommitRun abridged(ClusterState state) {
    Run run = state.runs().get(id);
    Set<String> rest = new LinkedHashSet<>(keep);
    List<String> whole = new ArrayList<>(keepStages);
    for (String stage : stageSizes.keySet()) {
      List<String> saved = filesOf(run, stage).toList();
      if (!saved.isEmpty() && rest.containsAll(saved)) {
        whole.add(stage);
        saved.forEach(rest::remove);
      }
    }
    Map<String, List<String>> inputs = new TreeMap<>(keepInputs);
    for (String input : run.info.inputRuns()) {
      List<String> offered = state.files().keptBy(input);
      List<String> unwanted = offered.stream().filter(name -> !rest.contains(name)).toList();
      if (2 * unwanted.size() < offered.size()) {
        inputs.put(input, unwanted);
        offered.forEach(rest::remove);
      }
    }
    return new CommitRun(
        id, epoch, stageSizes, files, List.copyOf(rest), whole, inputs, lists, result, news, time);
  }

  @Override
  public RunInfo apply(ClusterState state) {
    if (state.runs().get(id).info.state().ended()) {
      return state.runs().get(id).info;
    }
    Run run = state.runs().current(id, epoch);
    stageSizes.forEach((stage, size) -> checkCovered(run, stage, size));
    List<String> kept = new ArrayList<>(keep);
    keepStages.forEach(stage -> filesOf(run, stage).forEach(kept::add));
    keepInputs.forEach(
        (input, unwanted) ->
            state.files().keptBy(input).stream()
                .filter(Predicate.not(Set.copyOf(unwanted)::contains))
                .forEach(kept::add));
    checkKept(state.files(), kept, run.info.inputRuns());
    Map<String, List<String>> listed = listed(kept);
    Adoption.confirm(state, id, files);
    state.files().close(id, kept);
    state.files().list(listed);
    run.note(news);
    run.end(RunInfo.State.COMMITTED, null, result, state.runs().time(time));
    state.runs().ended(id);
    DropRun.removeUnread(state);
    return run.info;
  }

  /** Lists in a circle would keep each other for ever, and another run's lists must not change. */
  private Map<String, List<String>> listed(List<String> kept) {
    List<String> names = lists.isEmpty() ? List.of() : List.copyOf(new TreeSet<>(kept));
    Map<String, List<String>> listed = new TreeMap<>();
    lists.forEach(
        (list, bits) ->
            listed.put(list, BitSet.valueOf(bits).stream().mapToObj(names::get).toList()));
    Set<String> open = new HashSet<>(listed.keySet());
    for (int before = -1; before != open.size(); ) {
      before = open.size();
      listed.forEach(
          (list, members) -> {
            if (FileNames.owner(list).equals(id) && members.stream().noneMatch(open::contains)) {
              open.remove(list);
            }
          });
    }
    if (!open.isEmpty()) {
      throw new Failure(
          Failure.Kind.INTERNAL, id + " has lists that are not its own, or form a circle");
    }
    return listed;
  }

  private static Stream<String> filesOf(Run run, String stage) {
    return run.accepted(stage).stream().flatMap(task -> task.files().stream()).map(FileRef::name);
  }

  private void checkCovered(Run run, String stage, int size) {
    List<AcceptedAttempt> accepted = run.accepted(stage);
    if (accepted.size() != size || (size > 0 && accepted.getLast().task() != size - 1)) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "stage %s has %d tasks, and %d are accepted".formatted(stage, size, accepted.size()));
    }
  }

  private void checkKept(FileTable table, List<String> kept, List<String> inputRuns) {
    Set<String> fresh = files.stream().map(FileRef::name).collect(Collectors.toSet());
    for (String name : kept) {
      if (!fresh.contains(name) && table.holders(name).isEmpty()) {
        throw Failure.notNow("no node holds file " + name);
      }
      if (!FileNames.owner(name).equals(id)
          && inputRuns.stream().noneMatch(input -> table.keeps(input, name))) {
        throw new Failure(Failure.Kind.INTERNAL, "file " + name + " is of no input of " + id);
      }
    }
  }

  @Override
  public Class<RunInfo> answerType() {
    return RunInfo.class;
  }
}
