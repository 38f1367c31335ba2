package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Looks one shard of the changed records' keys and ids up in {@link JobTables#keys}, in sorted
 * order. It sends each hit to the {@link PartnerWork} of its version number.
 *
 * <pre>
 * question := KEY (cover + 1) | ID id       under a table key
 * hit      := KEY tableKey    | ID id       under a version number
 * </pre>
 *
 * @param versionsEach a partition takes the hits of so many version numbers
 */
public record LookUpWork(int shard, LiveVersions parent, int partitions, long versionsEach)
    implements Work<LookUpWork.Summary> {
  /** See {@link ChangedKeyWork}. */
  static final int NO_COVER = -1;

  private static final int KEY = 0;
  private static final int ID = 1;
  private static final int KEYS_AT_ONCE = 4096;
  private static final int READ_BYTES = 512 << 10;

  /** A {@link RowSorter} is quick only if its rows' upper bits differ. */
  private static final int VERSION_SHIFT = 26;

  /** Fewer hits are cheaper to follow than a cover's members are to read. */
  private static final int LEAST_COVERED_HITS = 32;

  /** The questions that it got, the hits in each partition, and the most pairs that they give. */
  public record Summary(long questions, long[] hits, long pairs) implements Packed {}

  /** What the changed records ask of one table key. */
  private static final class Question {
    final List<ByteSlice> ids = new ArrayList<>(0);
    long askers;
    int cover = NO_COVER;

    void add(ByteSlice value) {
      ByteReader in = value.reader();
      if (in.readByte() == ID) {
        ids.add(value);
      } else {
        int named = in.readVarInt() - 1;
        cover = askers == 0 || named == cover ? named : NO_COVER;
        askers++;
      }
    }
  }

  static KeyedRow forKey(long tableKey, int cover) {
    ByteWriter value = new ByteWriter(Long.BYTES);
    value.writeByte(KEY);
    value.writeVar(cover + 1L);
    return KeyedRow.ofHash(tableKey, ByteSlice.of(value));
  }

  static KeyedRow forId(long tableKey, ByteSlice id) {
    ByteWriter value = new ByteWriter(id.length() + Long.BYTES);
    value.writeByte(ID);
    id.write(value);
    return KeyedRow.ofHash(tableKey, ByteSlice.of(value));
  }

  static long versionOf(KeyedRow hit) {
    return hit.hash() >>> VERSION_SHIFT;
  }

  /** Gives a hit to one of two listeners. */
  static void readHit(KeyedRow hit, LongConsumer tableKeys, Consumer<ByteSlice> ids) {
    ByteReader in = hit.value().reader();
    if (in.readByte() == ID) {
      ids.accept(ByteSlice.read(in));
    } else {
      tableKeys.accept(in.readLong());
    }
  }

  @Override
  public Summary run(TaskContext context) {
    Hits hits = new Hits(context);
    Long2ObjectLinkedOpenHashMap<Question> batch = new Long2ObjectLinkedOpenHashMap<>();
    long questions = 0;
    try (RowSorter sorter = new RowSorter(context)) {
      RowCursor asked = sorter.addInput(0, shard).sorted();
      for (KeyedRow row = asked.take(); row != null; row = asked.take(), questions++) {
        batch.computeIfAbsent(row.hash(), _ -> new Question()).add(row.value());
        if (asked.peek() == null || (batch.size() == KEYS_AT_ONCE && !asked.isAt(row))) {
          hits.find(batch);
          batch.clear();
        }
      }
    }
    return new Summary(questions, hits.counts, hits.pairs);
  }

  private final class Hits {
    private final TaskContext context;
    private final LayeredTable keys;
    private final RowSender output;
    private final long[] counts = new long[partitions];
    private long pairs;

    Hits(TaskContext context) {
      this.context = context;
      keys = parent.tables(context).keys();
      output = new RowSender(context, partitions);
    }

    void find(Long2ObjectLinkedOpenHashMap<Question> batch) {
      batch.values().forEach(question -> pairs += BlockTotals.pairsOf(question.askers));
      RowCursor found = keys.probe(context.files(), batch.keySet().toLongArray());
      for (KeyedRow first = found.peek(); first != null; first = found.peek()) {
        context.progress(0);
        Question question = batch.get(first.hash());
        ByteWriter key = new ByteWriter(1 + Long.BYTES);
        key.writeByte(KEY);
        key.writeLong(first.hash());
        List<long[]> covered = List.of();
        long seen = 0;
        for (KeyedRow row = found.takeAt(first); row != null; row = found.takeAt(first)) {
          long version = row.value().number();
          if (++seen == LEAST_COVERED_HITS && question.cover != NO_COVER) {
            covered = membersOf(question.cover);
          }
          if (question.askers > 0 && !isAmong(covered, version)) {
            pairs += question.askers;
            send(version, ByteSlice.of(key));
          }
          question.ids.forEach(id -> send(version, id));
        }
      }
    }

    private void send(long version, ByteSlice value) {
      int partition = (int) (version / versionsEach);
      output.send(new ShardRange(partition, 1), KeyedRow.ofNumber(version << VERSION_SHIFT, value));
      counts[partition]++;
    }

    private static boolean isAmong(List<long[]> lists, long version) {
      for (long[] sorted : lists) {
        if (Arrays.binarySearch(sorted, version) >= 0) {
          return true;
        }
      }
      return false;
    }

    /**
     * The versions that each layer has for a block. A layer never changes, so the node keeps its
     * list for later rounds. Those that went since are listed too, but are never hit.
     */
    private List<long[]> membersOf(int number) {
      HashSpan key = new HashSpan(TableKeys.ofBig(number), TableKeys.ofBig(number));
      return keys.within(key).layers().stream()
          .filter(layer -> !layer.pieces().isEmpty())
          .map(
              layer ->
                  context
                      .kept()
                      .get(
                          "cover " + number + " " + layer.name(),
                          long[].class,
                          () -> versions(layer.read(context.files(), key, READ_BYTES)),
                          members -> Long.BYTES * (members.length + 32L)))
          .toList();
    }

    private static long[] versions(RowCursor rows) {
      LongArrayList versions = new LongArrayList();
      rows.forEach(
          row -> {
            if (!row.cancels()) {
              versions.add(row.value().number());
            }
          });
      return versions.toLongArray();
    }
  }
}
