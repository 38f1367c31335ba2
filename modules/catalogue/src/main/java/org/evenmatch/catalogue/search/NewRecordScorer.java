package org.evenmatch.catalogue.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.analysis.JobTools;
import org.evenmatch.analysis.Key;
import org.evenmatch.job.Keys;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;

/** Scores new records against the stored ones with which they share a key. It serves one thread. */
final class NewRecordScorer {
  private static final int MOST_KEYS = 250_000;
  private static final long MOST_PAIRS = 20_000_000;

  /** So many comparisons in tiles count as one. */
  private static final int CHEAPER_IN_TILES = 10;

  private static final int PAIRS_AT_ONCE = 1 << 14;

  /** Takes a pair: the number of the new record, and the row of the stored one. */
  interface Scored {
    void accept(int record, int row, double score);
  }

  private final LinkedSources sources;
  private final ScoreModel model;
  private final int[] sourceOf;
  private final BitSet keyed = new BitSet();
  private final JobTools tools;
  private final Map<Key, IntArrayList> blocks = new HashMap<>();
  private final List<Column> compared;
  private int recordCount;
  private int undated;
  private long keyCount;
  private long pairCount;

  NewRecordScorer(
      JobTools tools, List<RecordChunk> records, List<String> ids, LinkedSources sources) {
    this.tools = tools;
    this.sources = sources;
    model = tools.job().model();
    sourceOf = ids.stream().mapToInt(sources::numberOf).toArray();
    List<Column[]> slices = new ArrayList<>();
    for (RecordChunk chunk : records) {
      tools.prepare(
          chunk,
          (some, prepared) -> {
            index(some, prepared);
            slices.add(prepared.compared());
          });
    }
    compared =
        IntStream.range(0, slices.isEmpty() ? 0 : slices.getFirst().length)
            .mapToObj(
                field -> Column.concatenate(slices.stream().map(slice -> slice[field]).toList()))
            .toList();
  }

  private void index(Column some, PreparedChunk prepared) {
    keyCount += prepared.keyCount();
    if (keyCount > MOST_KEYS) {
      throw NewRecords.tooMuch(MOST_KEYS, "blocking keys");
    }
    undated += prepared.undatedRows();
    Keys keys = prepared.keys();
    for (int row = 0; row < some.rows(); row++) {
      for (int key = keys.rowStarts()[row]; key < keys.rowStarts()[row + 1]; key++) {
        blocks
            .computeIfAbsent(new Key(keys.high()[key], keys.low()[key]), _ -> new IntArrayList(1))
            .add(recordCount);
        keyed.set(recordCount);
      }
      recordCount++;
    }
  }

  /** How many new records lose a field because it fits no {@code date} format. */
  int undated() {
    return undated;
  }

  /** The new records that have a key, and fields enough to reach this score. */
  BitSet canReach(double score) {
    List<String> fields = tools.comparedFields();
    BitSet able = new BitSet();
    for (int record : keyed.stream().toArray()) {
      able.set(
          record,
          model.ceiling(field -> compared.get(fields.indexOf(field)).count(record) > 0) >= score);
    }
    return able;
  }

  /** The new records that have each key. */
  Map<Key, ? extends IntList> blocks() {
    return blocks;
  }

  /** Some new records as a scorer takes them. Any thread may call it. */
  Column[] compared(int[] records) {
    return compared.isEmpty()
        ? new Column[] {Column.missing(records.length)}
        : compared.stream()
            .map(field -> field.select(records, 0, records.length))
            .toArray(Column[]::new);
  }

  /** Whether the job compares a new record with a stored one, if they share a key. */
  boolean allowsPair(int record, String stored) {
    return sourceOf[record] < 0 || sourceOf[record] != sources.numberOf(stored);
  }

  void countInTiles(long pairs) {
    count(pairs / CHEAPER_IN_TILES);
  }

  /** Gives each pair once, however many keys its records share. */
  void score(RecordChunk stored, Scored pairs) {
    AtomicInteger next = new AtomicInteger();
    tools.prepare(
        stored, (ids, prepared) -> score(next.getAndAdd(ids.rows()), ids, prepared, pairs));
  }

  private void score(int first, Column ids, PreparedChunk prepared, Scored pairs) {
    IntArrayList records = new IntArrayList();
    IntArrayList rows = new IntArrayList();
    for (int row = 0; row < ids.rows(); row++) {
      partners(prepared.keys(), row, sources.numberOf(ids, row)).stream().forEach(records::add);
      while (rows.size() < records.size()) {
        rows.add(row);
      }
      if (rows.size() >= PAIRS_AT_ONCE || (row == ids.rows() - 1 && !rows.isEmpty())) {
        long[] found = outcomesOf(records.toIntArray(), prepared.compared(), rows);
        for (int pair = 0; pair < found.length; pair++) {
          pairs.accept(
              records.getInt(pair), first + rows.getInt(pair), tools.outcomes().score(found[pair]));
        }
        records.clear();
        rows.clear();
      }
    }
  }

  private BitSet partners(Keys keys, int row, int source) {
    BitSet partners = new BitSet();
    for (int key = keys.rowStarts()[row]; key < keys.rowStarts()[row + 1]; key++) {
      IntArrayList block = blocks.get(new Key(keys.high()[key], keys.low()[key]));
      for (int at = 0; block != null && at < block.size(); at++) {
        int record = block.getInt(at);
        partners.set(record, source < 0 || sourceOf[record] != source);
      }
    }
    return partners;
  }

  private void count(long pairs) {
    pairCount += pairs;
    if (pairCount > MOST_PAIRS) {
      throw NewRecords.tooMuch(MOST_PAIRS, "comparisons");
    }
  }

  private long[] outcomesOf(int[] records, Column[] stored, IntArrayList rows) {
    count(records.length);
    int[] used = new IntOpenHashSet(records).intStream().sorted().toArray();
    int[] left = Arrays.stream(records).map(record -> Arrays.binarySearch(used, record)).toArray();
    int[] right = rows.intStream().map(row -> used.length + row).toArray();
    Column[] both =
        stored.length == 0
            ? new Column[] {Column.missing(right[right.length - 1] + 1)}
            : IntStream.range(0, stored.length)
                .mapToObj(
                    field ->
                        Column.concatenate(
                            List.of(
                                compared.get(field).select(used, 0, used.length), stored[field])))
                .toArray(Column[]::new);
    long[] found = new long[records.length];
    return tools.withScorer(
        scorer -> {
          scorer.scorePairs(both, left, right, found.length, found);
          return found;
        });
  }
}
