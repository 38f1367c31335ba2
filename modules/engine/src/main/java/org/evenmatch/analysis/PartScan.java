package org.evenmatch.analysis;

import java.util.BitSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.analysis.change.KeyFilter;
import org.evenmatch.analysis.change.KeyHashes;
import org.evenmatch.analysis.change.NumberedKeys;
import org.evenmatch.analysis.change.SaveHashesWork;
import org.evenmatch.dataset.diff.Excerpts;
import org.evenmatch.dataset.segment.RowReader;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRange;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * One run of a {@link KeyWork}. It writes the entries of all changed records, which in a full job
 * are all records. Of the unchanged ones it reads only those whose key hashes pass the filter.
 */
final class PartScan {
  private static final BitSet NO_KEYS = new BitSet();

  private final TaskContext context;
  private final KeyWork work;
  private final JobSpec job;
  private final Set<String> fields;
  private final KeyLayout layout;
  private final Preparer preparer;
  private final BigKeys.Index big;
  private final RowReader reader;
  private final TaskContext.@Nullable Partitions excerpts;
  private final TaskContext.PartitionWriter output;
  private final EntryWriter writer;
  private final RecordStatistics.Counter statistics;
  private final BitSet keyedPieces = new BitSet();
  private long hashedRows;

  PartScan(TaskContext context, KeyWork work) {
    this.context = context;
    this.work = work;
    job = work.kind() == ChangeKind.WENT ? RunJob.ofParent(context) : RunJob.of(context);
    fields = job.loadedFields();
    layout = KeyLayout.of(context, work.layout());
    preparer = new Preparer(job);
    big = layout.big().new Index();
    reader =
        new RowReader(
            context,
            work.part(),
            work.unchanged().stream()
                .map(KeyWork.Unchanged::hashes)
                .filter(Objects::nonNull)
                .map(FileRange::file));
    excerpts =
        work.unchanged().stream().anyMatch(rows -> rows.excerpt() >= 0) ? context.input(0) : null;
    output = context.output(layout.partitions());
    writer =
        new EntryWriter(
            job,
            RunJob.sources(context),
            layout,
            EntryCode.tables(context),
            work.number(),
            work.kind(),
            output);
    statistics = new RecordStatistics.Counter(job);
  }

  KeyWork.Summary run() {
    for (int number = 0; number < work.part().pieces().size(); number++) {
      SnapshotPart.Piece piece = work.part().pieces().get(number);
      BitSet live = reader.rowsExcept(piece.segment(), piece.dead());
      if (work.kind() == ChangeKind.UNCHANGED) {
        scanUnchanged(number, piece.segment(), live);
      } else {
        scanChanged(number, piece.segment(), live);
      }
    }
    return writer.summary(statistics.result(), keyedPieces, hashedRows);
  }

  private void scanChanged(int piece, Segment segment, BitSet live) {
    KeyHashes.Extension added = KeyHashes.unknown(segment.rows()).new Extension(live);
    prepare(
        segment,
        fields,
        live,
        (ids, prepared) -> {
          addHashes(ids, prepared, added);
          write(ids, prepared, NO_KEYS);
        });
    KeyHashes hashes = added.finish();
    keyedPieces.set(piece, hashes.anyKeyed(live));
    // A change round reads its changed records from copies, which no later job sees.
    if (layout.withFields() && layout.filter() == null) {
      save(piece, segment, hashes);
    }
  }

  private void scanUnchanged(int piece, Segment segment, BitSet live) {
    KeyFilter.Stored stored = Objects.requireNonNull(layout.filter());
    KeyFilter filter = stored.open(context);
    KeyHashes hashes = hashesOf(piece, segment, live);
    keyedPieces.set(piece, hashes.anyKeyed(live));
    KeyWork.Unchanged unchanged = work.unchanged().get(piece);
    if (unchanged.rows() == 0) {
      return;
    }
    BitSet rows = reader.rowsExcept(segment, unchanged.others());
    BiConsumer<Column, PreparedChunk> write =
        (ids, prepared) ->
            write(ids, prepared, needless(prepared.keys(), ids.rows(), filter, stored.numbered()));
    RecordChunk excerpt =
        excerpts == null
            ? null
            : Excerpts.read(
                excerpts,
                unchanged.excerpt(),
                kept -> {
                  kept.and(rows);
                  return hashes.passingOfFew(filter, kept);
                });
    if (excerpt == null) {
      prepare(segment, fields, hashes.passing(filter, rows), write);
    } else if (excerpt.rows() > 0) {
      ChunkSlicer.prepare(context, preparer, excerpt, write);
    }
  }

  /** A segment's stored hashes. If they lack live rows, it adds those and has them stored again. */
  private KeyHashes hashesOf(int piece, Segment segment, BitSet live) {
    FileRange range = work.unchanged().get(piece).hashes();
    KeyHashes hashes = KeyHashes.read(reader.files(), range, segment.rows());

    BitSet unknown = hashes.unknownAmong(live);
    if (!unknown.isEmpty()) {
      KeyHashes.Extension added = hashes.new Extension(unknown);
      prepare(
          segment,
          job.keysOnly().loadedFields(),
          unknown,
          (ids, prepared) -> addHashes(ids, prepared, added));
      hashes = added.finish();
      save(piece, segment, hashes);
    }
    return hashes;
  }

  /**
   * The keys that unchanged records can do without. A key that owns a pair with a changed record
   * passes the filter or is that of a stored block, so each such pair keeps its owner.
   */
  private BitSet needless(Keys keys, int rows, KeyFilter filter, NumberedKeys numbered) {
    int[] hashes = big.hashes(keys, rows, numbered.size());
    int[] starts = keys.rowStarts();
    BitSet needless = new BitSet(hashes.length);
    for (int row = 0; row < rows; row++) {
      for (int key = starts[row]; key < starts[row + 1]; key++) {
        if (!numbered.isStored(hashes[key])
            && !filter.passes(hashes[key], hashes, starts[row], starts[row + 1])) {
          needless.set(key);
        }
      }
    }
    return needless;
  }

  private void prepare(
      Segment segment, Set<String> read, BitSet rows, BiConsumer<Column, PreparedChunk> listener) {
    if (rows.isEmpty()) {
      return;
    }
    RecordChunk chunk = reader.read(segment, read, rows);
    // What a small record's body leaves out depends on its place in its run.
    if (layout.code().hasLargeRecords()) {
      ChunkSlicer.prepareInLongRuns(context, preparer, chunk, listener);
    } else {
      ChunkSlicer.prepare(context, preparer, chunk, listener);
    }
  }

  private void addHashes(Column ids, PreparedChunk prepared, KeyHashes.Extension added) {
    Keys keys = prepared.keys();
    added.add(big.hashes(keys, ids.rows(), layout.numberedKeys()), keys.rowStarts(), ids.rows());
  }

  private void write(Column ids, PreparedChunk prepared, BitSet needlessKeys) {
    Column[] compared = prepared.compared();
    statistics.add(ids.rows(), compared, prepared);
    writer.write(ids, compared, prepared, needlessKeys);
  }

  private void save(int piece, Segment segment, KeyHashes hashes) {
    SaveHashesWork.send(hashes, work.number(), piece, layout.hashPartition(), output);
    hashedRows += segment.rows();
  }
}
