package org.evenmatch.match;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.frequency.RenewRebanded;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.CommonValues;
import org.evenmatch.job.JobFamily;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.match.layer.LayerBytes;
import org.evenmatch.match.layer.NextLayer;
import org.evenmatch.match.layer.Reweighing;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/**
 * A job that builds on an earlier one, and commits the answers of a full job:
 *
 * <pre>
 * result = parent - pairs with a version that went + pairs with a version that came</pre>
 *
 * @param full the same job in full, which runs wherever that is cheaper or safer
 */
public record IncrementalFlow(MatchFlow full, Parent parent, Limits limits) implements Flow {
  /** A committed job. */
  public record Parent(String id, String yaml, MatchResult result, Snapshot snapshot) {}

  /**
   * Past these, a full job is cheaper, at once or over the next nights. See journal/next-night.md.
   *
   * @param changed the changed records, as a share of the parent's
   * @param masked the masked versions or pairs, as a share of the live ones
   */
  public record Limits(double changed, int layers, double masked) {
    public static final Limits DEFAULT = new Limits(0.1, 30, 0.1);
  }

  public IncrementalFlow(MatchFlow full, Parent parent) {
    this(full, parent, Limits.DEFAULT);
  }

  @Override
  public Optional<Flow> fallback(String why) {
    return Optional.of(full.because("building on " + parent.id() + " failed: " + why));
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
    JobSpec older = JobFile.parse(parent.yaml());
    MatchResult.Analysis saved = parent.result().analysis();
    if (saved == null || !JobFamily.of(older).equals(JobFamily.of(full.job()))) {
      throw new FullJobNeeded(Origin.NO_PARENT);
    }
    Manifest manifest = Manifest.read(flow.files(), parent.result().manifest(), older);
    StoredAnalysis analysis = StoredAnalysis.read(flow.files(), saved.file()).orElse(null);
    boolean uncounted = found().undated() == null && !older.dateFormats().isEmpty();
    if (analysis == null || uncounted || !manifest.reproducible(full.job())) {
      throw new FullJobNeeded("another release ran " + parent.id());
    }
    if (!LinkedSources.agree(full.job(), parent.snapshot(), full.snapshot())) {
      throw new FullJobNeeded(
          "records that were loaded without a source may have changed their source");
    }

    RunJob.shareSources(flow, full.job(), parent.snapshot(), full.snapshot());
    RunJob.shareParentsCommonValues(flow, saved.commonValues());
    ReadAhead ahead = new ReadAhead(flow, full.yaml(), analysis, full.snapshot().rows());
    SnapshotDiff diff =
        findChanges(flow, manifest, ahead, bandsDiffer(flow.files(), saved.commonValues(), common));

    // A warning that names keyless batches depends on how the records lie in batches.
    boolean same = diff.isEmpty() && (diff.hasSameBatches() || found().keyless().count() == 0);
    MatchPass whole =
        same
            ? reuse(flow, manifest, analysis)
            : applyChanges(flow, manifest, analysis, diff, ahead);
    FileRef analysisFile = same ? saved.file() : whole.analysis().save(flow.sink());
    return MatchResult.commit(
        flow,
        whole,
        analysisFile,
        common,
        new Origin(parent.id(), diff.changedRecords(), null),
        ChangedVersions.of(diff));
  }

  private SnapshotDiff findChanges(
      FlowContext flow, Manifest manifest, ReadAhead ahead, boolean rebanded) {
    long most = (long) Math.ceil(limits.changed() * found().records());
    String tooMany =
        "more than %s of the records have changed since %s"
            .formatted(percent(limits.changed()), parent.id());
    Optional<String> worn = worn(manifest);
    SnapshotDiff diff =
        SnapshotDiff.upTo(
                flow,
                "diff",
                parent.snapshot(),
                full.snapshot(),
                full.job().loadedFields(),
                most,
                // Excerpts would lack the neighbours of the renewed records, or serve no round.
                rebanded || worn.isPresent() ? _ -> null : ahead)
            .orElseThrow(() -> new FullJobNeeded(tooMany));
    if (worn.isPresent() && !diff.isEmpty()) {
      throw new FullJobNeeded(worn.get());
    }
    if (rebanded && diff.changedRecords() + diff.renew(RenewRebanded::new) > most) {
      throw new FullJobNeeded(tooMany + ", or have a value that crossed a 'rarer_than'");
    }
    return diff;
  }

  /** Jobs of one family both have a table, or both have none. */
  private static boolean bandsDiffer(
      FileSource files, @Nullable FileRef before, @Nullable FileRef now) {
    return now != null
        && !CommonValues.read(files, now)
            .agrees(CommonValues.read(files, Objects.requireNonNull(before)));
  }

  /** Why the parent's layers are due to be folded into one, if they are. */
  private Optional<String> worn(Manifest manifest) {
    if (manifest.layers().size() >= limits.layers()) {
      return Optional.of("%s has %s layers".formatted(parent.id(), manifest.layers().size()));
    }
    if (LayerBytes.of(manifest, parent.result().keptBytes()).areDueToFold()) {
      return Optional.of("the layers of %s take too much disk".formatted(parent.id()));
    }
    long stored = manifest.parts().stream().mapToLong(Manifest.Part::pairs).sum();
    if (manifest.maskedRecords() > limits.masked() * found().records()
        || stored - found().pairs() > limits.masked() * found().pairs()) {
      return Optional.of(
          "more than %s of what %s stores is outdated"
              .formatted(percent(limits.masked()), parent.id()));
    }
    return Optional.empty();
  }

  private MatchPass reuse(FlowContext flow, Manifest manifest, StoredAnalysis analysis) {
    Stage<Boolean> intact = check(flow, manifest, analysis, false);
    Manifest weighed = Reweighing.run(flow, full.yaml(), manifest);
    intact.await();
    return new MatchPass(
        weighed,
        new Histogram(outcomes()),
        0,
        found().withoutWork(OlderMarc.lacking(full.job(), full.snapshot().marcSources())),
        analysis);
  }

  private MatchPass applyChanges(
      FlowContext flow,
      Manifest below,
      StoredAnalysis analysis,
      SnapshotDiff diff,
      ReadAhead ahead) {
    NextLayer next = NextLayer.start(flow, full.yaml(), below, diff.went(), found().records());
    Stage<Boolean> intact = check(flow, below, analysis, next.readsParts());
    MatchPass round =
        ChangeRound.of(full.yaml(), full.job(), analysis, found(), full.snapshot(), diff)
            .knowing(ahead.filterFor(diff))
            .run(flow);
    List<Manifest.Part> added = round.manifest().parts();
    Manifest manifest = next.finish(added.isEmpty() ? null : round.manifest(), round.gone());
    CoverageCheck.requireEqual(
        "records of the snapshot", diff.records(), round.findings().records());
    CoverageCheck.requireEqual(
        "pairs of all layers", round.findings().pairs(), manifest.histogram(outcomes()).pairs());
    intact.await();
    return new MatchPass(
        manifest, round.gone(), round.heavyCopies(), round.findings(), round.analysis());
  }

  /** Starts to read the inherited files that no other stage reads through. */
  private static Stage<Boolean> check(
      FlowContext flow, Manifest manifest, StoredAnalysis analysis, boolean partsAreRead) {
    Set<FileRef> files = new LinkedHashSet<>(manifest.files());
    if (partsAreRead) {
      manifest.parts().forEach(part -> files.remove(part.file()));
    }
    files.addAll(analysis.files());
    return CheckFilesWork.submit(flow, List.copyOf(files));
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
