package org.evenmatch.match;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.KeyFilter;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.diff.DiffPiece;
import org.evenmatch.dataset.diff.Excerpts;
import org.evenmatch.dataset.diff.SnapshotDiff;
import org.evenmatch.dataset.read.FileShares;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobSpec;
import org.evenmatch.plan.Bundles;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.jspecify.annotations.Nullable;

/**
 * Scores only the pairs that have a changed record. Those with a version that came become a new
 * layer, and those with a version that went are counted. The stages are a full job's, on the
 * changed records and on those unchanged ones that share a key with them.
 *
 * @param parent it must hold for the records that are {@code unchanged} or {@code went}
 * @param found the parent's findings
 * @param snapshot its records are those that are {@code unchanged} or {@code came}
 * @param unchanged the snapshot's segments with their unchanged rows
 * @param withCame those of its segments that have other live rows too, with all their live rows
 * @param excerpts what the diff has kept of some segments
 * @param knownFilter one that all keys of the changed records pass, if there is one already
 */
public record ChangeRound(
    String yaml,
    JobSpec job,
    StoredAnalysis parent,
    AnalysisReport found,
    Snapshot snapshot,
    List<SnapshotPart.Piece> unchanged,
    List<SnapshotPart.Piece> withCame,
    List<SnapshotParts.Placed> came,
    List<SnapshotParts.Placed> went,
    List<Excerpts> excerpts,
    KeyFilter.@Nullable Stored knownFilter) {
  private static final double LEAST_NANOS_PER_RECORD = 200;

  /** A changed record brings about so many records into the exchange. */
  private static final int NEIGHBOURS = 10;

  /** A row without key hashes weighs as much as so many others. */
  private static final int UNHASHED_WEIGHT = 4;

  private static final int SEGMENT_WEIGHT = 256;
  private static final FileShares.Limits PART_WEIGHT = new FileShares.Limits(1 << 15, 1 << 20);

  private record Scanned(SnapshotPart.Piece live, KeyWork.Unchanged unchanged) {
    /** The segment's file, with those of its holders that have the hashes too, if any has. */
    FileRef place() {
      FileRef file = live.segment().file();
      FileRange hashes = unchanged.hashes();
      List<String> both =
          file.holders().stream()
              .filter(holder -> hashes != null && hashes.file().holders().contains(holder))
              .toList();
      return both.isEmpty() ? file : file.heldBy(both);
    }

    long weight() {
      return SEGMENT_WEIGHT + live.rows() * (unchanged.hashes() == null ? UNHASHED_WEIGHT : 1L);
    }
  }

  /** For the changes from the parent's snapshot to this one. It may run stages. */
  public static ChangeRound of(
      String yaml,
      JobSpec job,
      StoredAnalysis parent,
      AnalysisReport found,
      Snapshot snapshot,
      SnapshotDiff diff) {
    return new ChangeRound(
        yaml,
        job,
        parent,
        found,
        snapshot,
        diff.unchangedPieces(),
        diff.piecesWithCame(),
        diff.came(),
        diff.went(),
        diff.excerpts(),
        null);
  }

  ChangeRound knowing(KeyFilter.@Nullable Stored filter) {
    return new ChangeRound(
        yaml, job, parent, found, snapshot, unchanged, withCame, came, went, excerpts, filter);
  }

  /**
   * The manifest is that of the new layer, and the findings count the whole snapshot.
   *
   * @throws FullJobNeeded before it scores any pair, if a full job is cheaper
   */
  public MatchPass run(FlowContext flow) {
    flow.phase("analysis");
    flow.expect(snapshot.rows() * LEAST_NANOS_PER_RECORD);
    RunJob.share(flow, yaml);
    PlanResources resources = PlanResources.decide(flow, PassInput.CHANGE_PREFIX + "workers");
    List<PassInput.Scan> parts = new ArrayList<>(PassInput.Scan.of(came, ChangeKind.CAME));
    parts.addAll(PassInput.Scan.of(went, ChangeKind.WENT));
    double share =
        parts.stream().mapToDouble(scan -> scan.part().rows()).sum() / Math.max(1, snapshot.rows());
    BreakEven breakEven = new BreakEven(found, LightCosts.of(job.model()));
    breakEven.forecast(parent.leastTiles(), share);
    List<DiffPiece> copies =
        parts.stream()
            .flatMap(scan -> scan.part().pieces().stream())
            .map(piece -> new DiffPiece(null, piece))
            .toList();
    KeyFilter.Stored filter =
        knownFilter != null
            ? knownFilter
            : FilterStages.run(
                flow, PassInput.CHANGE_PREFIX, resources, parent, copies, snapshot.rows());
    parts.addAll(scans(flow));
    PassInput input =
        new PassInput(
            parts,
            resources,
            parent.bigKeys(),
            parent.code().share(flow),
            (long) (Math.min(1, NEIGHBOURS * share) * PassInput.entryBytes(job, snapshot)),
            0,
            filter,
            parent.blocksByKey(),
            breakEven);
    return MatchPass.run(
        flow,
        job,
        input,
        plan -> new AnalysisReportBuilder(plan, snapshot).after(found),
        parent::after);
  }

  /** The parts that find the unchanged records for the round, and complete the key hashes. */
  private List<PassInput.Scan> scans(FlowContext flow) {
    Map<String, Scanned> all = new LinkedHashMap<>();
    for (SnapshotPart.Piece piece : withCame) {
      KeyWork.Unchanged none = new KeyWork.Unchanged(0, null, parent.hashesOf(piece.segment()), -1);
      all.put(RowReader.nameOf(piece.segment()), new Scanned(piece, none));
    }
    for (SnapshotPart.Piece piece : unchanged) {
      KeyWork.Unchanged rows =
          new KeyWork.Unchanged(piece.rows(), piece.dead(), parent.hashesOf(piece.segment()), -1);
      all.merge(
          RowReader.nameOf(piece.segment()),
          new Scanned(piece, rows),
          (known, _) -> new Scanned(known.live, rows));
    }
    List<PassInput.Scan> scans = new ArrayList<>();
    excerpts.forEach(task -> scans.addAll(takeScans(task, all)));
    FileShares.plan(
            flow,
            PassInput.CHANGE_PREFIX + "parts",
            List.copyOf(all.values()),
            Scanned::place,
            Scanned::weight,
            PART_WEIGHT)
        .forEach(share -> scans.add(scan(share.items(), share.worker(), List.of())));
    scans.sort(Comparator.comparing(PassInput.Scan::worker));
    return scans;
  }

  /** Takes the segments of one task's excerpts out of {@code left}, to be scanned on its worker. */
  private static List<PassInput.Scan> takeScans(Excerpts task, Map<String, Scanned> left) {
    List<Scanned> taken = new ArrayList<>();
    for (int slot = 0; slot < task.segments().size(); slot++) {
      Scanned piece = left.remove(RowReader.nameOf(task.segments().get(slot)));
      if (piece != null) {
        taken.add(
            new Scanned(piece.live, piece.unchanged.withExcerpt(task.firstPartition() + slot)));
      }
    }
    List<PassInput.Scan> scans = new ArrayList<>();
    for (List<Scanned> part : Bundles.of(taken, Scanned::weight, (double) PART_WEIGHT.most())) {
      Input input =
          task.input(part.getFirst().unchanged.excerpt(), part.getLast().unchanged.excerpt() + 1);
      scans.add(scan(part, task.worker(), List.of(input)));
    }
    return scans;
  }

  private static PassInput.Scan scan(List<Scanned> pieces, String worker, List<Input> inputs) {
    return new PassInput.Scan(
        new SnapshotPart(pieces.stream().map(Scanned::live).toList()),
        worker,
        ChangeKind.UNCHANGED,
        pieces.stream().map(Scanned::unchanged).toList(),
        inputs);
  }
}
