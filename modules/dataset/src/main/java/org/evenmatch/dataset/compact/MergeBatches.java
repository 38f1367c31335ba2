package org.evenmatch.dataset.compact;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.FileEnds;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.segment.ChunkJoiner;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SharedFiles;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/** Writes live rows, with every column that they have, and deletions that count as new batches. */
record MergeBatches(List<Output> outputs) implements Work<MergeBatches.Written> {
  /** The most rows and deletions of one new batch, whose index is sorted in memory. */
  static final int MAX_ENTRIES = 1 << 20;

  /**
   * One batch to write.
   *
   * @param like gives the source, the fields, the reader, the dump's note, and in {@code ids} the
   *     range of the deletions
   * @param dumpPieces how many of the first pieces of {@code rows} came with a dump
   * @param entries about how many rows and deletions it gets
   * @param ends those whose union it gets
   */
  record Output(
      Batch like,
      SnapshotPart rows,
      int dumpPieces,
      @Nullable Deletions deletions,
      int entries,
      List<FileEnds> ends,
      List<Integer> binaryIds) {}

  /**
   * The deletions in a slice of the hash range that still count.
   *
   * @param earlier see {@link Compaction.Merge#earlier}
   * @param merged for each of {@code indexes}, whether its deletions are wanted; the others only
   *     override
   */
  record Deletions(
      List<List<IndexFile>> earlier,
      List<List<IndexFile>> indexes,
      List<Boolean> merged,
      HashRange range) {}

  /** The batches, with the {@link Packer}'s stand-ins for their files. */
  record Written(List<Batch> batches) implements Packed {}

  @Override
  public Written run(TaskContext context) {
    long entries = outputs.stream().mapToLong(Output::entries).max().orElse(0);
    context.needs(
        entries * IndexFile.MOST_ENTRY_BYTES + Math.min(ChunkJoiner.CHUNK_MEMORY, entries << 10));
    FileSource files =
        new SharedFiles(context.files(), outputs.stream().flatMap(output -> output.rows().files()));
    Packer packer = new Packer(context.spreadingSink());
    List<Batch> batches = new ArrayList<>();
    for (Output output : outputs) {
      try (RunSpool spool = RunSpool.inMemory()) {
        batches.add(new Writer(output.like(), packer, spool).write(output, context, files));
      }
    }
    packer.finish();
    return new Written(batches);
  }

  private static final class Writer implements Consumer<RecordChunk> {
    private final Batch like;
    private final FileSink sink;
    private final RunSpool spool;
    private final List<Segment> segments = new ArrayList<>();
    private final List<List<IndexFile>> runs = new ArrayList<>();
    private final Map<String, Long> fieldBytes;
    private @Nullable IdRange ids;
    private long idBytes;
    private int rows;
    private int deletions;

    Writer(Batch like, FileSink sink, RunSpool spool) {
      this.like = like;
      this.sink = sink;
      this.spool = spool;
      this.fieldBytes = new LinkedHashMap<>(like.fieldBytes());
    }

    Batch write(Output output, TaskContext context, FileSource files) {
      ChunkJoiner joiner = new ChunkJoiner(this);
      List<SnapshotPart.Piece> pieces = output.rows().pieces();
      new SnapshotPart(pieces.subList(0, output.dumpPieces()))
          .read(context, files, _ -> true, joiner::add);
      joiner.flush();
      int dumpSegments = segments.size();
      new SnapshotPart(pieces.subList(output.dumpPieces(), pieces.size()))
          .read(context, files, _ -> true, joiner::add);
      joiner.flush();
      if (output.deletions() != null) {
        carry(output.deletions(), files);
      }
      IndexWriter index = new IndexWriter(sink, (long) rows + deletions);
      IndexMerge.run(spool, runs, HashRange.ALL, (id, _, at, _) -> index.add(id, at));
      FileEnds.Builder ends = new FileEnds.Builder();
      output.ends().forEach(each -> ends.addAll(each, context.files()));
      FileEnds stored = ends.store(sink);
      return new Batch(
              like.source(),
              like.replaces(),
              segments,
              index.finish(),
              ids,
              idBytes,
              fieldBytes,
              rows,
              deletions,
              0,
              like.marcReader(),
              null,
              like.replaces() || dumpSegments > 0 ? stored.withDumpSegments(dumpSegments) : stored,
              like.dump(),
              null)
          .withBinaryIds(output.binaryIds());
    }

    @Override
    public void accept(RecordChunk chunk) {
      runs.add(IndexWriter.write(chunk, rows, spool));
      segments.add(Segment.write(chunk, sink));
      widen(IdRange.of(chunk.ids()));
      idBytes += Chunks.rawBytes(chunk.ids());
      Chunks.countBytes(chunk, fieldBytes);
      rows += chunk.rows();
    }

    private void carry(Deletions wanted, FileSource files) {
      CarriedDeletions carried = collect(wanted, List.of(), files);
      if (carried.splitAny() && !wanted.earlier().isEmpty()) {
        carried = collect(wanted, wanted.earlier(), files);
      }
      runs.addAll(0, carried.finish());
      deletions = carried.count();
      if (deletions > 0 && like.ids() != null) {
        widen(like.ids());
      }
    }

    private CarriedDeletions collect(
        Deletions wanted, List<List<IndexFile>> earlier, FileSource files) {
      List<Boolean> merged = new ArrayList<>(Collections.nCopies(earlier.size(), false));
      merged.addAll(wanted.merged());
      CarriedDeletions carried = new CarriedDeletions(merged, spool);
      List<List<IndexFile>> indexes =
          Stream.concat(earlier.stream(), wanted.indexes().stream()).toList();
      IndexMerge.run(files, indexes, wanted.range(), carried);
      return carried;
    }

    private void widen(IdRange range) {
      ids = ids == null ? range : ids.span(range);
    }
  }
}
