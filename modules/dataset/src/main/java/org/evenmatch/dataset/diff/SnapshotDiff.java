package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import java.util.stream.Stream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.read.DeadRowResolver;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.DeadRows;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PrefixedFlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Compares two snapshots by content. A version of a record <em>went</em> if only the earlier
 * snapshot has it, <em>came</em> if only the later has it, and is otherwise <em>unchanged</em>.
 *
 * <p>A row that is live in the same stored segment on both sides is unchanged, and is not read. All
 * other live rows are compared by a digest of their ids and fields. So dumps, deletions, undo and
 * compaction need no cases of their own.
 */
public final class SnapshotDiff {
  private static final double RENEWAL_NANOS_PER_ROW = 300;

  private final FlowContext flow;
  private final Snapshot after;
  private final Set<String> weighed;
  private final ChangedBatches batches;
  private final List<SnapshotPart.Piece> went = new ArrayList<>();
  private final List<SnapshotPart.Piece> came = new ArrayList<>();

  /** The unchanged rows outside the shared batches. */
  private final List<SnapshotPart.Piece> stayed = new ArrayList<>();

  private @Nullable List<SnapshotPart.Piece> unchanged;

  private long changedRecords;

  private SnapshotDiff(
      FlowContext flow, Snapshot after, Set<String> weighed, ChangedBatches batches) {
    this.flow = flow;
    this.after = after;
    this.weighed = weighed;
    this.batches = batches;
  }

  /**
   * Runs the stages that compare two snapshots.
   *
   * @param name the prefix of its stages and decisions
   * @param fields those that count, and that the copies have; null for every column
   */
  public static SnapshotDiff of(
      FlowContext flow,
      String name,
      Snapshot before,
      Snapshot after,
      @Nullable Set<String> fields) {
    return upTo(flow, name, before, after, fields, Long.MAX_VALUE).orElseThrow();
  }

  /** The same, but empty as soon as counts or a sample show that more records have changed. */
  public static Optional<SnapshotDiff> upTo(
      FlowContext flow,
      String name,
      Snapshot before,
      Snapshot after,
      @Nullable Set<String> fields,
      long mostRecords) {
    FlowContext own = new PrefixedFlowContext(flow, name);
    ChangedBatches batches = ChangedBatches.of(before, after);
    List<List<SnapshotPart.Piece>> sides =
        DeadRowResolver.settleEach(own, List.of(batches.before(), batches.after()));
    List<SnapshotPart.Piece> earlier = sides.getFirst();
    List<SnapshotPart.Piece> later = sides.getLast();

    long growth = rows(later) - rows(earlier);
    if (Math.abs(growth) > mostRecords) {
      return Optional.empty();
    }
    SnapshotDiff diff =
        new SnapshotDiff(own, after, fields == null ? after.fields() : fields, batches);
    List<DiffPiece> pieces = new ArrayList<>();
    for (DiffPiece piece : DiffPiece.pair(earlier, later)) {
      if (piece.isWholeInBoth()) {
        diff.stayed.add(Objects.requireNonNull(piece.after()));
      } else {
        pieces.add(piece);
      }
    }
    if (!pieces.isEmpty() && !diff.compare(pieces, DiffFields.of(fields), mostRecords)) {
      return Optional.empty();
    }
    requireEqual("growth", growth, diff.cameRecords() - diff.wentRecords());
    return Optional.of(diff);
  }

  /** The later snapshot's batches outside those that the two share. It takes no file to tell. */
  public static Snapshot mayDiffer(Snapshot before, Snapshot after) {
    return ChangedBatches.of(before, after).after();
  }

  /**
   * Writes the digest by which a row of a chunk is compared when every column counts. For a row
   * with an original, the digest that format 6 stored follows. See {@link #sameContent}.
   */
  public static ObjIntConsumer<ByteWriter> digests(RecordChunk chunk) {
    DiffFields.Digests digests = DiffFields.Digests.ofContent(DiffFields.of(null), chunk);
    DiffFields.Digests exact = new DiffFields.Digests(DiffFields.of(null), chunk);
    return (out, row) -> {
      digests.write(row, out);
      if (chunk.originals().get(row) != null) {
        exact.write(row, out);
      }
    };
  }

  /** Whether two results of {@link #digests}, of any release, have a digest in common. */
  public static boolean sameContent(byte[] one, byte[] other) {
    int size = DiffFields.DIGEST_BYTES;
    for (int left = 0; left + size <= one.length; left += size) {
      for (int right = 0; right + size <= other.length; right += size) {
        if (Arrays.equals(one, left, left + size, other, right, right + size)) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Has some unchanged records go and come again, because they no longer mean the same. Returns
   * their number, which {@link #changedRecords} leaves out. Call it at most once, before any parts
   * are placed.
   *
   * @param work makes a task that picks and stores a part's {@link RenewedVersions}
   */
  public long renew(Function<SnapshotPart, Work<StoreVersions.Stored>> work) {

    List<SnapshotParts.Placed> parts =
        SnapshotParts.place(flow, "renewed", unchangedPieces(), after, weighed);
    List<Task<StoreVersions.Stored>> tasks = new ArrayList<>();
    for (SnapshotParts.Placed placed : parts) {
      SnapshotPart part = placed.part();
      double nanos = RENEWAL_NANOS_PER_ROW * part.rows();
      tasks.add(
          new Task<>(work.apply(part), List.of(), placed.worker(), 0, nanos)
              .withLocalBytes(part.bytes()));
    }
    List<Stage.Accepted<StoreVersions.Stored>> stored =
        flow.submit("renew", StoreVersions.Stored.class, tasks).await();

    long cameBefore = cameRecords();
    stayed.clear();
    for (int task = 0; task < parts.size(); task++) {
      add(
          parts.get(task).part().pieces().stream().map(one -> new DiffPiece(null, one)).toList(),
          stored.get(task));
    }
    unchanged = List.copyOf(stayed);
    return cameRecords() - cameBefore;
  }

  public long wentRecords() {
    return rows(went);
  }

  public long cameRecords() {
    return rows(came);
  }

  /** The records that were added, changed or deleted, each once. */
  public long changedRecords() {
    return changedRecords;
  }

  public boolean isEmpty() {
    return changedRecords == 0;
  }

  /** What it has found. */
  public ChangedRecords changes() {
    return new ChangedRecords(
        List.copyOf(went),
        List.copyOf(came),
        changedRecords,
        SnapshotChanges.between(batches.before(), batches.after()));
  }

  /** Copies of the versions that went. */
  public List<SnapshotParts.Placed> went() {
    return SnapshotParts.place(flow, "went", went, after, weighed);
  }

  /** Copies of the versions that came. */
  public List<SnapshotParts.Placed> came() {
    return SnapshotParts.place(flow, "came", came, after, weighed);
  }

  /** The later snapshot's own segments, in which the versions that came count as dead. */
  public List<SnapshotParts.Placed> unchanged() {
    return SnapshotParts.place(flow, "unchanged", unchangedPieces(), after, weighed);
  }

  /** The first call may run stages. */
  private List<SnapshotPart.Piece> unchangedPieces() {
    if (unchanged == null) {
      List<SnapshotPart.Piece> settled =
          DeadRowResolver.settle(new PrefixedFlowContext(flow, "shared"), batches.shared());
      unchanged = Stream.concat(settled.stream(), stayed.stream()).toList();
    }
    return unchanged;
  }

  private boolean compare(List<DiffPiece> pieces, DiffFields fields, long mostRecords) {
    DiffStages stages = new DiffStages(flow, pieces, fields);
    if (stages.sampleExceeds(mostRecords)) {
      return false;
    }
    DiffStages.Joined joined = stages.join();
    changedRecords = joined.counts().changed();
    if (changedRecords > mostRecords) {
      joined.release(flow);
      return false;
    }
    if (changedRecords == 0) {
      pieces.stream().map(DiffPiece::after).filter(Objects::nonNull).forEach(stayed::add);
    } else {
      stages.store(joined, this::add);
    }
    joined.release(flow);
    requireEqual("versions that went", joined.counts().went(), wentRecords());
    requireEqual("versions that came", joined.counts().came(), cameRecords());
    return true;
  }

  private void add(List<DiffPiece> pieces, Stage.Accepted<StoreVersions.Stored> task) {
    int[] cameByPiece = task.summary().cameByPiece();
    for (int slot = 0; slot < pieces.size(); slot++) {
      SnapshotPart.Piece piece = pieces.get(slot).after();
      if (piece != null && cameByPiece[slot] == 0) {
        stayed.add(piece);
      } else if (piece != null && cameByPiece[slot] < piece.rows()) {
        DeadRows dead = new DeadRows(task.files().getFirst(), slot);
        stayed.add(new SnapshotPart.Piece(piece.segment(), piece.rows() - cameByPiece[slot], dead));
      }
    }
    int first = Arrays.stream(cameByPiece).anyMatch(rows -> rows > 0) ? 1 : 0;
    List<FileRef> copies = task.files().subList(first, task.files().size());
    task.summary().went().forEach(copy -> went.add(located(copy, copies)));
    task.summary().came().forEach(copy -> came.add(located(copy, copies)));
  }

  static SnapshotPart.Piece located(Segment copy, List<FileRef> files) {
    return new SnapshotPart.Piece(copy.at(Packer.locate(copy.file(), files)), copy.rows(), null);
  }

  private static long rows(List<SnapshotPart.Piece> pieces) {
    return pieces.stream().mapToLong(SnapshotPart.Piece::rows).sum();
  }

  static void requireEqual(String what, long expected, long found) {
    if (expected != found) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "comparing two snapshots gave %d for the %s, not %d".formatted(found, what, expected));
    }
  }
}
