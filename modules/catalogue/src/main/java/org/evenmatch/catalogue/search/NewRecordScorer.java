package org.evenmatch.catalogue.search;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.analysis.ChunkSlicer;
import org.evenmatch.analysis.Key;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;

/** Scores new records against the stored ones with which they share a key. It serves one thread. */
final class NewRecordScorer {
  private static final int MOST_KEYS = 250_000;
  private static final long MOST_PAIRS = 20_000_000;
  private static final int PAIRS_AT_ONCE = 1 << 14;

  /** Takes a pair: the number of the new record, and the row of the stored one. */
  interface Scored {
    void accept(int record, int row, double score);
  }

  private final LinkedSources sources;
  private final int[] sourceOf;
  private final Preparer preparer;
  private final Scorer scorer;
  private final Outcomes outcomes;
  private final Map<Key, IntArrayList> blocks = new HashMap<>();
  private final List<Column> compared;
  private int recordCount;
  private int undated;
  private long keyCount;
  private long pairCount;

  NewRecordScorer(JobSpec job, List<RecordChunk> records, List<String> ids, LinkedSources sources) {
    this.sources = sources;
    sourceOf = ids.stream().mapToInt(sources::numberOf).toArray();
    preparer = new Preparer(job);
    scorer = Scorers.create(job.model());
    outcomes = new Outcomes(job.model());
    List<Column[]> slices = new ArrayList<>();
    for (RecordChunk chunk : records) {
      ChunkSlicer.prepare(
          preparer,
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
      }
      recordCount++;
    }
  }

  /** How many new records lose a field because it fits no {@code date} format. */
  int undated() {
    return undated;
  }

  Set<Key> keys() {
    return blocks.keySet();
  }

  /** Gives each pair once, however many keys its records share. */
  void score(RecordChunk stored, Scored pairs) {
    UsableRows.prepare(
        preparer,
        stored,
        (first, count, prepared) -> {
          IntArrayList records = new IntArrayList();
          IntArrayList rows = new IntArrayList();
          for (int row = 0; row < count; row++) {
            int source = sources.numberOf(stored.ids(), first + row);
            partners(prepared.keys(), row, source).stream().forEach(records::add);
            while (rows.size() < records.size()) {
              rows.add(row);
            }
            if (rows.size() >= PAIRS_AT_ONCE || (row == count - 1 && !rows.isEmpty())) {
              long[] found = outcomesOf(records.toIntArray(), prepared.compared(), rows);
              for (int pair = 0; pair < found.length; pair++) {
                pairs.accept(
                    records.getInt(pair), first + rows.getInt(pair), outcomes.score(found[pair]));
              }
              records.clear();
              rows.clear();
            }
          }
        });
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

  private long[] outcomesOf(int[] records, Column[] stored, IntArrayList rows) {
    pairCount += records.length;
    if (pairCount > MOST_PAIRS) {
      throw NewRecords.tooMuch(MOST_PAIRS, "comparisons");
    }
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
    scorer.scorePairs(both, left, right, found.length, found);
    return found;
  }
}
