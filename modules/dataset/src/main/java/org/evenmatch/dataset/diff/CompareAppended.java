package org.evenmatch.dataset.diff;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.segment.ChunkJoiner;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Compares the ids that some new batches name with their earlier records, and copies the versions
 * that went and came. It takes one slice of the ids' hashes.
 */
record CompareAppended(List<Group> groups, int slice, int slices, DiffFields fields)
    implements Work<CompareAppended.Found> {
  /** New records are read once if they take no more than this, and otherwise twice. */
  private static final int HELD_BYTES = 1 << 20;

  /**
   * New batches in their order, and where the earlier records of their ids are.
   *
   * @param replaced the batches whose place they take, or null if they were appended
   */
  record Group(List<Batch> batches, EarlierRows earlier, @Nullable List<Batch> replaced) {
    Group(List<Batch> batches, EarlierRows earlier) {
      this(batches, earlier, null);
    }

    @Nullable RewrittenRange rewritten() {
      return replaced == null ? null : new RewrittenRange(replaced, batches);
    }
  }

  /** The copies, with the {@link Packer}'s stand-ins, and the ids that have one. */
  record Found(List<Segment> went, List<Segment> came, long changed) implements Packed {}

  @Override
  public Found run(TaskContext context) {
    Packer packer = new Packer(context.sink());
    List<Segment> wentCopies = new ArrayList<>();
    List<Segment> cameCopies = new ArrayList<>();
    ChunkJoiner went = new ChunkJoiner(chunk -> wentCopies.add(Segment.write(chunk, packer)));
    ChunkJoiner came = new ChunkJoiner(chunk -> cameCopies.add(Segment.write(chunk, packer)));
    long changed = 0;
    for (Group group : groups) {
      changed += compare(context, group, went, came);
    }
    went.flush();
    came.flush();
    packer.finish();
    return new Found(wentCopies, cameCopies, changed);
  }

  private long compare(TaskContext context, Group group, ChunkJoiner went, ChunkJoiner came) {
    // An empty digest stands for a deletion, and an id leaves once it is found unchanged.
    SortedMap<IdHash, byte[]> named = new TreeMap<>();
    RowSelection latest = new RowSelection(group.batches);
    FileSource files =
        group.replaced != null
            ? context.files()
            : new FetchedParts(
                context.files(),
                group.batches.stream().flatMap(batch -> batch.parts().stream()).toList());
    readEntries(files, group, id -> named.put(id, new byte[0]), latest);
    if (named.isEmpty()) {
      return 0;
    }
    List<RecordChunk> held = new ArrayList<>();
    long[] bytes = {0};
    latest.read(
        context,
        files,
        fields,
        chunk -> {
          DiffFields.Digests digests = DiffFields.Digests.ofContent(fields, chunk);
          for (int row = 0; row < chunk.rows(); row++) {
            named.put(idOf(chunk, row), digest(digests, row));
          }
          bytes[0] += Chunks.rawBytes(chunk) + chunk.originals().heldBytes();
          if (bytes[0] <= HELD_BYTES) {
            held.add(chunk);
          }
        });
    context.needs(Math.min(ChunkJoiner.CHUNK_MEMORY, 4 * bytes[0] + 1024L * named.size()));
    Set<IdHash> changed = new HashSet<>();
    group.earlier.read(
        context,
        List.copyOf(named.keySet()),
        fields,
        chunk -> {
          DiffFields.Digests digests = DiffFields.Digests.ofContent(fields, chunk);
          went.add(
              select(
                  chunk,
                  row -> {
                    IdHash id = idOf(chunk, row);
                    byte[] now = named.get(id);
                    if (now != null && Arrays.equals(now, digest(digests, row))) {
                      named.remove(id);
                      return false;
                    }
                    return now != null && changed.add(id);
                  }));
        });
    named.entrySet().stream()
        .filter(entry -> entry.getValue().length > 0)
        .forEach(entry -> changed.add(entry.getKey()));
    Consumer<RecordChunk> copy =
        chunk -> came.add(select(chunk, row -> named.containsKey(idOf(chunk, row))));
    if (bytes[0] <= HELD_BYTES) {
      held.forEach(copy);
    } else {
      latest.read(context, files, fields, copy);
    }
    return changed.size();
  }

  /** Gives the ids that may have changed, and selects the rows that they have now. */
  private void readEntries(
      FileSource files, Group group, Consumer<IdHash> named, RowSelection latest) {
    RewrittenRange range = group.rewritten();
    if (range != null) {
      for (MovedRows.Move move : MovedRows.find(files, range, slice, slices)) {
        named.accept(move.id());
        if (move.came() != null) {
          latest.add(move.came().batch(), move.came().position());
        }
      }
      return;
    }
    IndexMerge.run(
        files,
        group.batches.stream().map(Batch::index).toList(),
        HashRange.slice(slice, slices),
        (id, batch, position, isLatest) -> {
          named.accept(id);
          if (isLatest && IndexFile.holdsRow(position)) {
            latest.add(batch, position);
          }
        });
  }

  private static RecordChunk select(RecordChunk chunk, IntPredicate wanted) {
    return Chunks.select(chunk, IntStream.range(0, chunk.rows()).filter(wanted).toArray());
  }

  private static IdHash idOf(RecordChunk chunk, int row) {
    return IdHash.of(chunk.ids().bytes(), chunk.ids().start(row), chunk.ids().length(row));
  }

  private static byte[] digest(DiffFields.Digests digests, int row) {
    ByteWriter out = new ByteWriter(DiffFields.DIGEST_BYTES);
    digests.write(row, out);
    return out.toArray();
  }
}
