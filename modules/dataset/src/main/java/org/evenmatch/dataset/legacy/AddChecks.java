package org.evenmatch.dataset.legacy;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexCursor;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.dataset.index.LoserTree;
import org.evenmatch.dataset.index.RunSpool;
import org.evenmatch.dataset.segment.ChunkJoiner;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.segment.Part;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.dataset.segment.SharedFiles;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Writes indexes of version 1 again, with checks that it makes from the ids in their segments.
 *
 * <p>Within a batch, every row stays as live or as dead as it was: all rows with one hash get the
 * check of the last. A deletion stays unchecked, since its id was never stored, and so do the rows
 * that it ends.
 */
public record AddChecks(List<Slice> slices) implements Work<AddChecks.Written> {
  /** The entries of a batch in one of so many equal ranges of hashes. */
  public record Slice(Batch batch, int number, int of) {
    public long entries() {
      return ((long) batch.rows() + batch.deletions()) / of;
    }
  }

  /** Each slice's index files, with the {@link Packer}'s stand-ins. */
  public record Written(List<List<IndexFile>> indexes) implements Packed {}

  @Override
  public Written run(TaskContext context) {
    long entries = slices.stream().mapToLong(Slice::entries).max().orElse(0);
    context.needs(
        entries * IndexFile.MOST_ENTRY_BYTES + Math.min(ChunkJoiner.CHUNK_MEMORY, entries << 10));
    FileSource files =
        new SharedFiles(
            context.files(),
            slices.stream().flatMap(slice -> slice.batch().parts().stream()).map(Part::file));
    Packer packer = new Packer(context.spreadingSink());
    List<List<IndexFile>> indexes = new ArrayList<>();
    for (Slice slice : slices) {
      HashRange range = HashRange.slice(slice.number(), slice.of());
      try (RunSpool spool = RunSpool.inMemory()) {
        List<IndexCursor> rows = new ArrayList<>();
        int firstRow = 0;
        for (Segment segment : slice.batch().segments()) {
          context.progress(0);
          RecordChunk ids = segment.read(files, _ -> false);
          List<IndexFile> run = IndexWriter.write(ids, firstRow, range, spool);
          rows.add(new IndexCursor(spool, run, range, rows.size(), 0).advance());
          firstRow += segment.rows();
        }
        Checker checker = new Checker(rows, packer, slice.entries());
        IndexMerge.run(files, List.of(slice.batch().index()), range, checker);
        indexes.add(checker.index.finish());
      }
    }
    packer.finish();
    return new Written(indexes);
  }

  /** Copies the old entries, a hash at a time. */
  private static final class Checker implements IndexMerge.Visitor {
    private final LoserTree rows;
    private final IndexWriter index;
    private final IntArrayList positions = new IntArrayList();

    /** The cursors give the batch's rows with their checks. */
    Checker(List<IndexCursor> rows, FileSink sink, long entries) {
      this.rows = new LoserTree(rows);
      index = new IndexWriter(sink, entries);
    }

    @Override
    public void entry(IdHash id, int unused, int position, boolean latest) {
      positions.add(position);
      if (!latest) {
        return;
      }
      if (IndexFile.holdsRow(position)) {
        IdHash checked = rowAt(position, id);
        positions
            .intStream()
            .filter(at -> !IndexFile.holdsRow(at))
            .forEach(at -> index.add(id, at));
        positions.intStream().filter(IndexFile::holdsRow).forEach(at -> index.add(checked, at));
      } else {
        positions.intStream().forEach(at -> index.add(id, at));
      }
      positions.clear();
    }

    private IdHash rowAt(int position, IdHash unchecked) {
      while (!rows.winner().ended && rows.winner().position != position) {
        rows.advance();
      }
      if (rows.winner().ended || !rows.winner().id.hasHashOf(unchecked)) {
        throw Failure.damaged("the index of a batch disagrees with its records");
      }
      return rows.winner().id;
    }
  }
}
