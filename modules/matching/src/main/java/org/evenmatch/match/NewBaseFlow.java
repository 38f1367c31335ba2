package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.ResultHead;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;

/**
 * A full job on the snapshot of a chain's last job, which it replaces. Their counts of records,
 * values, pairs and scores must be equal. If not, the full job is right, and still commits.
 *
 * @param alarm hears how the chain differs
 */
public record NewBaseFlow(MatchFlow full, MatchResult chain, Consumer<String> alarm)
    implements Flow {
  @Override
  public Optional<Flow> fallback(String why) {
    return Optional.of(full);
  }

  @Override
  public Commit run(FlowContext flow) {
    Commit commit = full.run(flow);
    // Another release may give other answers.
    if (chain.differsOnlyIn(full.job(), Set.of())) {
      List<String> found = differences(flow, (MatchResult) commit.result());
      if (!found.isEmpty()) {
        alarm.accept(String.join("; ", found));
      }
    }
    return commit;
  }

  private List<String> differences(FlowContext flow, MatchResult base) {
    List<String> found = new ArrayList<>();
    AnalysisReport had = chain.findings();
    AnalysisReport has = base.findings();
    if (had.records() != has.records() || had.pairs() != has.pairs()) {
      found.add(
          "%d records and %d pairs, not %d and %d"
              .formatted(had.records(), had.pairs(), has.records(), has.pairs()));
    }
    if (!had.fields().equals(has.fields()) || !had.rules().equals(has.rules())) {
      found.add("other counts of fields or blocking rules");
    }
    try {
      if (!scores(flow, chain).agreesWith(scores(flow, base))) {
        found.add("other scores");
      }
    } catch (Failure failure) {
      // A damaged chain is one reason for a new base.
      if (failure.kind() != Failure.Kind.DAMAGED) {
        throw failure;
      }
    }
    return found;
  }

  private Histogram scores(FlowContext flow, MatchResult job) {
    return ResultHead.read(flow.files(), job.manifest(), full.job())
        .open()
        .histogram(new Outcomes(full.job().model()));
  }
}
