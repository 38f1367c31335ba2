package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.JobTables;
import org.evenmatch.analysis.LiveVersions;
import org.evenmatch.analysis.RecordStatistics;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.ChangeScope;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.job.JobSpec;
import org.evenmatch.task.FlowContext;

/**
 * Scores only the pairs that have a changed record. Those with a version that came become a new
 * layer, and those with a version that went are counted. The stages are a full job's, on the
 * changed records and on those unchanged ones that share a key with them.
 *
 * @param parent that of the job on the diff's earlier snapshot; it must have tables
 * @param live names those tables to tasks
 * @param found the parent's findings
 * @param snapshot the diff's later one
 * @param largeRows see {@link LayerMerge#forUpdate}; for the table of keys
 */
record ChangeRound(
    String yaml,
    JobSpec job,
    StoredAnalysis parent,
    LiveVersions live,
    AnalysisReport found,
    Snapshot snapshot,
    Changes diff,
    long largeRows) {
  private static final double LEAST_NANOS_PER_VERSION = 100_000;

  /** See {@link ChangeScope#ofFew}. */
  private static final int FEW_IN = 200;

  /** Workers with more versions each are too busy to prepare them twice for {@link StoredTiles}. */
  private static final int MOST_READ_TWICE = 512;

  /**
   * The manifest is that of the new layer, and the findings count the whole snapshot.
   *
   * @throws FullJobNeeded before it scores any pair, if a full job is cheaper
   */
  MatchPass run(FlowContext flow) {
    long versions = diff.cameRecords() + diff.wentRecords();
    flow.phase("analysis");
    Supplier<List<StoredBlock>> joining = SubBlockJoins.start(flow, parent.blocks());
    flow.expect(versions * LEAST_NANOS_PER_VERSION);
    RunJob.share(flow, yaml);
    JobTables tables = Objects.requireNonNull(parent.tables());
    List<PassInput.Scan> came =
        PassInput.Scan.of(diff.came(), ChangeKind.CAME, tables.nextNumber());
    List<PassInput.Scan> changed = new ArrayList<>(came);
    changed.addAll(PassInput.Scan.of(diff.went(), ChangeKind.WENT, 0));
    int[] sizes = parent.storedSizes();
    boolean[] stored = new boolean[sizes.length];
    IntStream.range(0, sizes.length).forEach(number -> stored[number] = sizes[number] >= 0);
    ChangeScope scope =
        new ChangeScope(stored, versions <= snapshot.rows() / FEW_IN, ChangeScope.Blocks.ALL);
    PlanResources asking = PlanResources.decide(flow, PassInput.CHANGE_PREFIX + "askers");
    Partners partners = new Partners(flow, asking, tables, live, changed, scope, sizes);
    StoredAnalysis joined = parent.withBlocks(joining.get());
    LightCosts costs = LightCosts.of(job.model());
    BreakEven breakEven = new BreakEven(found, costs);
    PlanResources resources =
        PlanResources.forChanges(
            flow,
            PassInput.CHANGE_PREFIX + "workers",
            partners.pairsAtMost(),
            versions * LEAST_NANOS_PER_VERSION
                + partners.hits() * Partners.NANOS_PER_HIT
                + partners.storedMembers() * costs.keptMemberNanos()
                + costs.nanos(partners.hits(), 0, partners.pairsAtMost()));
    // The workers that score are few where pairs are, but fetching needs no even shares.
    PlanResources fetching = PlanResources.decide(flow, PassInput.CHANGE_PREFIX + "fetchers");
    boolean storedFirst =
        versions <= MOST_READ_TWICE * Math.max(4L, fetching.workers().size())
            && partners.storedMembers() > 0;
    double rows = Math.max(1, snapshot.rows());
    RecordStatistics before = found.statistics(Objects.requireNonNull(parent.keyless()));
    MatchPass pass;
    try {
      breakEven.forecast(parent.leastTiles(), versions / rows, partners.hits());
      PassInput input =
          new PassInput(
              Stream.<PassInput.Source>concat(changed.stream(), partners.shares(fetching).stream())
                  .toList(),
              resources,
              parent.bigKeys(),
              parent.code().share(flow),
              PassInput.entryBytes(
                  job, parent.code(), (long) Math.min(rows, (double) versions + partners.hits())),
              0,
              TableStages.next(
                  flow,
                  tables,
                  came,
                  diff.wentRecords(),
                  partners.postings(),
                  largeRows,
                  resources),
              storedFirst ? scope.of(ChangeScope.Blocks.OTHERS) : scope,
              joined.blocksByKey(),
              breakEven);
      pass =
          MatchPass.run(
              flow,
              job,
              input,
              plan ->
                  new AnalysisReportBuilder(plan, snapshot)
                      .after(flow, found, before, diff.batches()),
              (plan, saved) -> joined.after(plan, saved, before));
    } catch (FullJobNeeded needed) {
      partners.release();
      throw needed;
    }
    partners.release();
    return pass;
  }
}
