package org.evenmatch.service;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.KeyMaker;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.score.ReferenceScorer;
import org.evenmatch.score.Scorers;

/**
 * One record of a snapshot, with the fields that a job gives it. Its keys are made whenever they
 * are needed, as it may have a million.
 */
record KeyedRecord(JobSpec job, RecordChunk loaded, PreparedChunk prepared) {
  /** From this length on, the reference scorer's time, which grows with the square, shows. */
  private static final int LONG_BYTES = 4096;

  /** Prepares chunks of one row, on one thread. */
  static Function<RecordChunk, KeyedRecord> preparer(JobSpec job) {
    Preparer preparer = new Preparer(job);
    return row -> new KeyedRecord(job, row, preparer.prepare(row));
  }

  String id() {
    return loaded.ids().text(0);
  }

  long heapBytes() {
    return Stream.concat(
            loaded.fields().values().stream(), job.usedFields().stream().map(prepared::field))
        .mapToLong(field -> 200L + field.bytes().length + 4L * field.values())
        .sum();
  }

  /** The values that a field is derived from. */
  List<String> loadedValues(String field) {
    return job.loadedFields(List.of(field)).stream()
        .flatMap(name -> loaded.field(name).texts(0).stream())
        .toList();
  }

  KeyValues values(int rule, int combination) {
    return new KeyValues(
        rule + 1, job.blocking().get(rule), prepared.keyValues(0, rule, combination));
  }

  void forEachKey(KeyMaker.Visitor visitor) {
    prepared.forEachKey(0, visitor);
  }

  /** Visits the keys that the other record has too. */
  void forEachSharedKey(KeyedRecord other, KeyMaker.Visitor visitor) {
    long[] highs = new long[(int) other.prepared.keyCount()];
    long[] lows = new long[highs.length];
    AtomicInteger next = new AtomicInteger();
    other.forEachKey(
        (_, _, high, low) -> {
          highs[next.get()] = high;
          lows[next.getAndIncrement()] = low;
        });
    LongArrays.quickSort(highs, lows);
    forEachKey(
        (rule, combination, high, low) -> {
          int at = Arrays.binarySearch(highs, high);
          while (at > 0 && highs[at - 1] == high) {
            at--;
          }
          for (; at >= 0 && at < highs.length && highs[at] == high; at++) {
            if (lows[at] == low) {
              visitor.accept(rule, combination, high, low);
            }
          }
        });
  }

  /** Whether a job with these sources compares the two records. */
  boolean pairsWith(KeyedRecord other, LinkedSources sources) {
    return sources.allowsPair(id(), other.id()) && sharesKey(other);
  }

  boolean sharesKey(KeyedRecord other) {
    AtomicInteger shared = new AtomicInteger();
    forEachSharedKey(other, (_, _, _, _) -> shared.incrementAndGet());
    return shared.get() > 0;
  }

  /** The pair's outcome by the reference scorer. */
  long referenceOutcome(KeyedRecord other) {
    return new ReferenceScorer(job.model())
        .outcome(prepared.compared(), 0, other.prepared.compared(), 0);
  }

  /** The same, in about the time that the job took for it. */
  long outcome(KeyedRecord other) {

    Column[] left = prepared.compared();
    Column[] right = other.prepared.compared();
    if (Math.max(Column.bytes(left, 0), Column.bytes(right, 0)) < LONG_BYTES) {
      return referenceOutcome(other);
    }
    Column[] both =
        IntStream.range(0, left.length)
            .mapToObj(field -> Column.concatenate(List.of(left[field], right[field])))
            .toArray(Column[]::new);
    long[] outcome = new long[1];
    Scorers.create(job.model()).scorePairs(both, new int[] {0}, new int[] {1}, 1, outcome);
    return outcome[0];
  }
}
