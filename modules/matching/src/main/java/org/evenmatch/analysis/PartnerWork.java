package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.analysis.change.ChangeKind;
import org.evenmatch.base.Failure;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * A change round's task of the keys stage for a range of version numbers. It fetches the rows that
 * the {@link LookUpWork}s have hit. It writes the entries of those that stay, and cancels those
 * that went in the table of keys.
 *
 * @param layout the name of that decision
 */
public record PartnerWork(
    LiveVersions parent, int firstPartition, int endPartition, int number, String layout)
    implements Work<KeyWork.Summary> {
  /** The entries depend on these, so they may not follow a node's memory. */
  private static final int HITS_AT_ONCE = 8192;

  private static final int CHUNK_BYTES = 1 << 20;

  /** The table keys under which a version was found, and the ids that it may have. */
  private record Hit(LongArrayList keys, List<ByteSlice> ids) {}

  @Override
  public KeyWork.Summary run(TaskContext context) {
    KeyOutput writer = new KeyOutput(context, ChangeKind.UNCHANGED, number, layout);
    try (RowSorter sorter = new RowSorter(context)) {
      IntStream.range(firstPartition, endPartition).forEach(each -> sorter.addInput(0, each));
      RowCursor hits = sorter.sorted();
      while (hits.peek() != null) {
        fetch(context, take(hits), writer);
      }
    }
    return writer.summary(new BitSet());
  }

  /** Takes all hits of the next versions. */
  private static Long2ObjectLinkedOpenHashMap<Hit> take(RowCursor hits) {
    Long2ObjectLinkedOpenHashMap<Hit> batch = new Long2ObjectLinkedOpenHashMap<>();
    int taken = 0;
    for (KeyedRow first = hits.peek(); first != null && taken < HITS_AT_ONCE; first = hits.peek()) {
      Hit hit = new Hit(new LongArrayList(2), new ArrayList<>(0));
      hits.forEachAt(first, row -> LookUpWork.readHit(row, hit.keys::add, hit.ids::add));
      batch.put(LookUpWork.versionOf(first), hit);
      taken += hit.keys.size() + hit.ids.size();
    }
    return batch;
  }

  private void fetch(
      TaskContext context, Long2ObjectLinkedOpenHashMap<Hit> batch, KeyOutput writer) {
    VersionRows chunk = new VersionRows(writer.job());
    List<KeyOutput.Found> found = new ArrayList<>();
    RowCursor fetched =
        parent.tables(context).rowsOf(context.files(), batch.keySet().toLongArray());
    for (KeyedRow row = fetched.take(); row != null; row = fetched.take()) {
      Hit hit = batch.remove(row.hash());
      long[] keys = hit.keys.toLongArray();
      Arrays.sort(keys);
      found.add(
          new KeyOutput.Found(row.hash(), hit.ids.contains(VersionRows.idOf(row.value())), keys));
      chunk.add(row.value().reader());
      if (chunk.bytes() >= CHUNK_BYTES || fetched.peek() == null) {
        writer.writeFound(chunk.take(), found);
        found.clear();
      }
    }
    if (!batch.isEmpty()) {
      throw new Failure(
          Failure.Kind.INTERNAL, "the table of rows lacks version " + batch.firstLongKey());
    }
  }
}
