package org.evenmatch.match;

import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.evenmatch.analysis.LiveVersions;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.frequency.RenewRebanded;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.diff.ChangedRecords;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.CommonValues;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobInputs;
import org.evenmatch.job.JobInputs.Input;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.match.layer.FileLists;
import org.evenmatch.match.layer.LayerBytes;
import org.evenmatch.match.layer.NextLayer;
import org.evenmatch.result.ResultHead;
import org.evenmatch.score.Outcomes;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.jspecify.annotations.Nullable;

/**
 * A job that builds on an earlier one, and commits the answers of a full job:
 *
 * <pre>
 * result = parent - pairs with a version that went + pairs with a version that came</pre>
 *
 * @param full the same job in full, which runs wherever that is cheaper or safer
 * @param following null unless someone else sees to the chain's {@link Upkeep}
 */
public record IncrementalFlow(
    MatchFlow full, Parent parent, Limits limits, @Nullable Following following) implements Flow {
  /** Once one record in so many has gone, all pairs are counted again. */
  static final int CHECKED_IN = 32;

  /** The inputs in which a job may differ from its parent: they change no pair and no level. */
  private static final Set<Input> HANDLED =
      Set.of(Input.WEIGHTS, Input.THRESHOLD, Input.ENTITY_RULES);

  /**
   * A committed job.
   *
   * @param since what has changed since its snapshot; null if only the snapshots tell
   */
  public record Parent(
      String id,
      String yaml,
      MatchResult result,
      Snapshot snapshot,
      @Nullable SnapshotChanges since) {
    public Parent(String id, String yaml, MatchResult result, Snapshot snapshot) {
      this(id, yaml, result, snapshot, null);
    }

    public Parent changedBy(SnapshotChanges changes) {
      return new Parent(id, yaml, result, snapshot, changes);
    }
  }

  /**
   * Past these, a full job is cheaper, at once or over the next nights. See journal/next-night.md.
   *
   * @param changed the changed records, as a share of the parent's
   * @param smallBytes a layer of pairs below this is folded with others
   * @param masked the masked versions or pairs, as a share of the live ones
   * @param largeRows a followed job leaves a table's layer of this size to a {@link FoldFlow}
   */
  public record Limits(double changed, int smallBytes, double masked, long largeRows) {
    public static final Limits DEFAULT = new Limits(0.1, 1 << 20, 0.1);

    public Limits(double changed, int smallBytes, double masked) {
      this(changed, smallBytes, masked, FoldedLayers.LARGE_ROWS);
    }
  }

  /** With the fold to adopt, if one has ended. */
  public record Following(FoldFlow.@Nullable Folded fold) {}

  public IncrementalFlow(MatchFlow full, Parent parent, Limits limits) {
    this(full, parent, limits, null);
  }

  public IncrementalFlow(MatchFlow full, Parent parent) {
    this(full, parent, Limits.DEFAULT);
  }

  /** A round that does no upkeep, and never runs in full merely because its chain is worn. */
  public IncrementalFlow following(FoldFlow.@Nullable Folded fold) {
    return new IncrementalFlow(full, parent, limits, new Following(fold));
  }

  /** A name that is equal for jobs that can build on each other. */
  public static String family(JobSpec job) {
    return JobInputs.of(job).nameWithout(HANDLED);
  }

  /** A name that is equal for jobs that give the same records the same result. */
  public static String variant(JobSpec job) {
    return JobInputs.of(job).nameWithout(Set.of(Input.ENTITY_RULES));
  }

  @Override
  public Optional<Flow> fallback(String why) {
    return Optional.of(full.because("building on " + parent.id() + " failed: " + why));
  }

  @Override
  public boolean startsSmall() {
    return true;
  }

  @Override
  public Commit run(FlowContext flow) {
    flow.phase("analysis");
    FileRef common = full.count(flow);
    try {
      return build(flow, common);
    } catch (FullJobNeeded needed) {
      return full.because(needed.reason()).runCounted(flow, common);
    }
  }

  private Commit build(FlowContext flow, @Nullable FileRef common) {
    if (!parent.result().differsOnlyIn(full.job(), HANDLED)) {
      throw new FullJobNeeded(Origin.NO_PARENT);
    }
    MatchResult.Analysis saved = Objects.requireNonNull(parent.result().analysis());
    JobSpec job = full.job();
    JobSpec ofParent = parent.yaml().equals(full.yaml()) ? job : JobFile.parse(parent.yaml());
    ResultHead head = ResultHead.read(flow.files(), parent.result().manifest(), ofParent);
    AnalysisHead.Opened stored =
        AnalysisHead.open(flow.files(), flow.kept(), saved.file())
            .orElseThrow(() -> new FullJobNeeded("another release ran " + parent.id()));
    StoredAnalysis analysis = stored.whole();
    if (analysis.tables() == null || analysis.keyless() == null) {
      throw new FullJobNeeded(parent.id() + " has kept no tables");
    }
    if (full.job().acrossSources() && !LinkedSources.agree(parent.snapshot(), full.snapshot())) {
      throw new FullJobNeeded(
          "records that were loaded without a source may have changed their source");
    }

    RunJob.share(flow, full.yaml());
    RunJob.shareSources(flow, full.job(), parent.snapshot(), full.snapshot());
    RunJob.shareParentsCommonValues(flow, saved.commonValues());
    Changes changes =
        findChanges(flow, head, bandsDiffer(flow.files(), saved.commonValues(), common));
    checkCount(changes);
    FileLists lists = new FileLists();
    head = NextLayer.weighed(flow, lists, full.yaml(), job, head, ofParent);
    Origin origin = new Origin(parent.id(), changes.changedRecords(), null);
    if (changes.isEmpty()) {
      // A warning that names keyless batches depends on how the records lie in batches.
      AnalysisReport.Keyless keyless =
          KeylessSources.after(
              flow,
              found().keyless(),
              found().statistics(analysis.keyless()),
              true,
              full.snapshot(),
              changes.batches());
      AnalysisReport same =
          found().withoutWork(OlderMarc.lacking(job, full.snapshot().marcSources()), keyless);
      Next next = new Next(head, analysis, saved.file(), ChangedVersions.NONE, same, 0);
      return commit(flow, lists, next, common, origin);
    }
    return commit(flow, lists, applyChanges(flow, lists, head, stored, changes), common, origin);
  }

  /** What a job has made of its parent. */
  private record Next(
      ResultHead head,
      StoredAnalysis analysis,
      FileRef analysisFile,
      ChangedVersions changed,
      AnalysisReport findings,
      long heavyCopies) {}

  private Changes findChanges(FlowContext flow, ResultHead head, boolean rebanded) {
    long most = (long) Math.ceil(limits.changed() * found().records());
    String tooMany =
        "more than %s of the records have changed since %s"
            .formatted(percent(limits.changed()), parent.id());
    Set<String> fields = full.job().loadedFields();
    ChangedRecords changed;
    if (rebanded) {
      SnapshotDiff diff =
          SnapshotDiff.upTo(flow, "diff", parent.snapshot(), full.snapshot(), fields, most)
              .orElseThrow(() -> new FullJobNeeded(tooMany));
      if (diff.changedRecords() + diff.renew(RenewRebanded::new) > most) {
        throw new FullJobNeeded(tooMany + ", or have a value that crossed a 'rarer_than'");
      }
      changed = diff.changes();
    } else {
      SnapshotChanges since =
          Objects.requireNonNullElseGet(
              parent.since(), () -> SnapshotChanges.between(parent.snapshot(), full.snapshot()));

      changed =
          ChangedRecords.upTo(flow, "diff", parent.snapshot(), since, fields, live(), most)
              .orElseThrow(() -> new FullJobNeeded(tooMany));
    }
    String worn = worn(parent.id(), head, found(), parent.result().keptBytes());
    if (following == null && worn != null && changed.records() > 0) {
      throw new FullJobNeeded(worn);
    }
    return Changes.of(flow, changed, fields);
  }

  /** The loads were counted by the batches' indexes, and the changes by the parent's tables. */
  private void checkCount(Changes changes) {
    Long gained = parent.since() == null ? null : parent.since().gained();
    if (gained != null) {
      CoverageCheck.requireEqual(
          "records that the snapshot gained",
          gained,
          changes.cameRecords() - changes.wentRecords());
    }
  }

  /** Jobs of one family both have a table, or both have none. */
  private static boolean bandsDiffer(
      FileSource files, @Nullable FileRef before, @Nullable FileRef now) {
    return now != null
        && !CommonValues.read(files, now)
            .agrees(CommonValues.read(files, Objects.requireNonNull(before)));
  }

  /** Why a full job should replace a job's chain, or null. */
  private @Nullable String worn(String job, ResultHead head, AnalysisReport found, long bytes) {
    if (LayerBytes.of(head, bytes).areDueToFold()) {
      return "the layers of %s take too much disk".formatted(job);
    }
    boolean outdated =
        head.gone().records() > limits.masked() * found.records()
            || head.storedPairs() - found.pairs() > limits.masked() * found.pairs();
    return outdated
        ? "more than %s of what %s stores is outdated".formatted(percent(limits.masked()), job)
        : null;
  }

  private Next applyChanges(
      FlowContext flow,
      FileLists lists,
      ResultHead old,
      AnalysisHead.Opened stored,
      Changes changes) {
    FoldFlow.Merges fold =
        following == null || following.fold() == null
            ? FoldFlow.Merges.NONE
            : following.fold().read(flow.files());
    LayeredTable gone = FoldFlow.apply(fold.gone(), old.gone().table());
    LayeredTable keys =
        FoldFlow.apply(fold.keys(), Objects.requireNonNull(stored.whole().tables()).keys());
    NextLayer next =
        new NextLayer(
            flow,
            lists,
            full.yaml(),
            full.job(),
            old.with(gone),
            changes.went(),
            new NextLayer.Sizes(
                limits.smallBytes(), largeRows(gone), checkedEvery(), following != null));
    MatchPass round =
        new ChangeRound(
                full.yaml(),
                full.job(),
                stored.whole().withKeys(keys),
                live(),
                found(),
                full.snapshot(),
                changes,
                largeRows(keys))
            .run(flow);
    ResultHead head = next.finish(round.manifest(), round.gone());
    CoverageCheck.requireEqual(
        "records of the snapshot",
        found().records() + changes.cameRecords() - changes.wentRecords(),
        round.findings().records());
    CoverageCheck.requireEqual(
        "pairs of all layers", round.findings().pairs(), head.open().histogram(outcomes()).pairs());
    return new Next(
        head,
        round.analysis(),
        stored.saveNext(flow, lists, round.analysis()),
        ChangedVersions.of(changes, round.manifest()),
        round.findings(),
        round.heavyCopies());
  }

  /** A followed job leaves the count to a fold, unless its versions are too few to make one due. */
  private long checkedEvery() {
    long versions = 1 + found().records() / CHECKED_IN;
    boolean folds = versions * (1 + full.job().blocking().size()) >= limits.largeRows();
    return following != null && folds ? Long.MAX_VALUE : versions;
  }

  private long largeRows(LayeredTable table) {
    return following == null ? Long.MAX_VALUE : FoldedLayers.leftFrom(table, limits.largeRows());
  }

  private Commit commit(
      FlowContext flow, FileLists lists, Next next, @Nullable FileRef common, Origin origin) {
    FileRef manifest = lists.add(next.head.save(flow.sink()), next.head);
    FileRef changes = next.changed.save(flow.sink(), lists);
    long bytes = manifest.size() + next.head.bytes();
    long others =
        FileRefs.bytesIn(next.analysisFile, changes, next.changed.pieces(), common)
            + next.analysis.ownBytes();
    LayeredTable keys = Objects.requireNonNull(next.analysis.tables()).keys();
    Upkeep upkeep =
        new Upkeep(
            FoldFlow.isDue(keys, limits.largeRows())
                || FoldFlow.isDue(next.head.gone().table(), limits.largeRows()),
            worn("the latest job", next.head, next.findings, bytes + others));
    return lists.commit(
        new MatchResult(
            manifest,
            bytes,
            next.heavyCopies,
            next.findings.storing(bytes),
            new MatchResult.Analysis(next.analysisFile, changes, common, others, upkeep),
            origin,
            JobInputs.of(full.job())));
  }

  private LiveVersions live() {
    return new StoredTables(Objects.requireNonNull(parent.result().analysis()).file());
  }

  private AnalysisReport found() {
    return parent.result().findings();
  }

  private Outcomes outcomes() {
    return new Outcomes(full.job().model());
  }

  private static String percent(double share) {
    return String.format(Locale.ROOT, "%.0f%%", 100 * share);
  }
}
