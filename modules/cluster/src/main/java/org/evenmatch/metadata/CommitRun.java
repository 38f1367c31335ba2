package org.evenmatch.metadata;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;

/**
 * Publishes a run's result, if every task is accepted and every kept file is known.
 *
 * @param stageSizes the number of tasks of each stage
 * @param files kept files that the flow itself saved
 * @param keep the names of all kept files, which may include those of the run's inputs
 */
public record CommitRun(
    String id,
    int epoch,
    Map<String, Integer> stageSizes,
    List<FileRef> files,
    List<String> keep,
    byte[] result,
    RunFigures news,
    long time)
    implements Command<RunInfo> {
  @Override
  public RunInfo apply(ClusterState state) {
    if (state.runs().get(id).info.state().ended()) {
      return state.runs().get(id).info;
    }
    Run run = state.runs().current(id, epoch);
    stageSizes.forEach((stage, size) -> checkCovered(run, stage, size));
    checkKept(state.files(), run.info.inputRuns());
    state.files().adopt(id, files);
    state.files().close(id, keep);
    run.note(news);
    run.end(RunInfo.State.COMMITTED, null, result, time);
    state.runs().ended(id);
    DropRun.removeUnread(state);
    return run.info;
  }

  private void checkCovered(Run run, String stage, int size) {
    List<AcceptedAttempt> accepted = run.accepted(stage);
    if (accepted.size() != size || (size > 0 && accepted.getLast().task() != size - 1)) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "stage %s has %d tasks, and %d are accepted".formatted(stage, size, accepted.size()));
    }
  }

  private void checkKept(FileTable table, List<String> inputRuns) {
    Set<String> fresh = files.stream().map(FileRef::name).collect(Collectors.toSet());
    for (String name : keep) {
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
