package org.evenmatch.metadata.run;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunFigures;

/**
 * Accepts each task's first attempt, together with its files. The caller reads the winners from the
 * state; a task that has none there had files on too few nodes, and must be run again.
 */
public record AcceptAttempts(String id, int epoch, List<AcceptedAttempt> attempts, RunFigures news)
    implements Command<Integer> {
  /**
   * Returns how many attempts were accepted now. A fault, such as a file of another owner, is
   * thrown after the other attempts have been accepted.
   */
  @Override
  public Integer apply(ClusterState state) {
    Run run = state.runs().current(id, epoch);
    run.note(news);
    int accepted = 0;
    List<Failure> faults = new ArrayList<>();
    for (AcceptedAttempt attempt : attempts) {
      TreeMap<Integer, AcceptedAttempt> tasks =
          run.stages.computeIfAbsent(attempt.stage(), _ -> new TreeMap<>());
      if (!tasks.containsKey(attempt.task()) && adopt(state.files(), attempt, faults)) {
        tasks.put(attempt.task(), attempt);
        accepted++;
      }
    }
    if (!faults.isEmpty()) {
      throw faults.getFirst();
    }
    return accepted;
  }

  /** For each attempt, the one that its task has accepted. */
  public List<Optional<AcceptedAttempt>> winners(ClusterState state) {
    Run run = state.runs().current(id, epoch);
    return attempts.stream()
        .map(a -> Optional.ofNullable(run.stages.get(a.stage())).map(tasks -> tasks.get(a.task())))
        .toList();
  }

  private boolean adopt(FileTable files, AcceptedAttempt attempt, List<Failure> faults) {
    try {
      files.adopt(id, attempt.files());
      return true;
    } catch (Failure refused) {
      if (refused.kind() != Failure.Kind.NOT_NOW) {
        faults.add(refused);
      }
      return false;
    }
  }

  @Override
  public Class<Integer> answerType() {
    return Integer.class;
  }
}
