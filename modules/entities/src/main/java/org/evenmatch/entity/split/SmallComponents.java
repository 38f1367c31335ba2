package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2DoubleOpenHashMap;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Scores all pairs within small components, several components at a time, and splits those that
 * break a rule. A pair that shares a key has the score that the result stores for it. Of an older
 * result, the stored pairs are given instead of the keys.
 */
final class SmallComponents {
  private static final int BATCH_PAIRS = 1 << 13;
  private static final int BATCH_BYTES = 2 << 20;

  /** A component of this size repays the set-up of a tile, and is a batch by itself. */
  private static final int TILE_SIZE = 64;

  private final TaskContext context;
  private final EntityJob job;
  private final ComponentMembers members;
  private final SplitOutput splits;
  private final Scorer scorer;
  private final ComparedRecords records;

  /** A component whose records take more than this is scored in slices. */
  private final long sliceBytes;

  /** The records of the open component, until it is whole or proves too long. */
  private final ByteWriter waiting = new ByteWriter();

  private final IntArrayList waitingStarts = IntArrayList.of(0);
  private @Nullable SlicedComponent sliced;
  private int openRecords;

  /** The batch's pairs as rows of {@link #records}, each component's by left and then right id. */
  private final IntArrayList left = new IntArrayList();

  private final IntArrayList right = new IntArrayList();

  /** The given scores of the components that are not split yet, by both members. */
  private final Long2DoubleOpenHashMap stored = new Long2DoubleOpenHashMap();

  /** The components from the first up to the open one are in the batch. */
  private int firstComponent;

  private int openComponent;

  SmallComponents(TaskContext context, ComponentMembers members, SplitOutput splits) {
    this.context = context;
    this.job = EntityJob.of(context);
    this.members = members;
    this.splits = splits;
    this.scorer = Scorers.create(job.spec().model());
    this.records = new ComparedRecords(job.spec().model());
    this.sliceBytes = context.memory() / 12;
  }

  /** Takes a stored pair of an older result, before the last record of its component. */
  void addStored(int member, int later, long outcome) {
    stored.put(pairKey(member, later), job.outcomes().score(outcome));
  }

  private static long pairKey(int member, int later) {
    return (long) member << Integer.SIZE | later;
  }

  /** Takes the record of each member of the table in turn. */
  void add(ByteReader record) {
    int length = record.end() - record.position();
    int size = row(openComponent + 1) - row(openComponent);
    if (sliced == null && waiting.size() + length > sliceBytes) {
      sliced = slice(size);
    }
    if (sliced != null) {
      sliced.add(record.array(), record.position(), length);
    } else {
      waiting.write(record.array(), record.position(), length);
      waitingStarts.add(waiting.size());
    }
    if (++openRecords < size) {
      return;
    }
    if (sliced != null) {
      SlicedComponent.Scored scored = sliced.score(job, scorer);
      listPairs();
      split(openComponent++, scored.scores(), 0, left.size(), scored.shareKey()::get);
      endBatch();
    } else {
      addWaiting();
    }
    sliced = null;
    openRecords = 0;
    waiting.truncate(0);
    waitingStarts.size(1);
  }

  /** Ends the batch before the open component, which goes to scratch space. */
  private SlicedComponent slice(int size) {
    if (firstComponent < openComponent) {
      splitBatch();
    }
    SlicedComponent component = new SlicedComponent(context, size, sliceBytes);
    for (int i = 0; i < openRecords; i++) {
      int start = waitingStarts.getInt(i);
      component.add(waiting.array(), start, waitingStarts.getInt(i + 1) - start);
    }
    return component;
  }

  private void addWaiting() {
    ByteReader in = new ByteReader(waiting.array(), 0, waiting.size());
    for (int i = 0; i < openRecords; i++) {
      records.add(in);
    }
    listPairs();
    if (++openComponent == members.components()
        || isTile(openComponent - 1)
        || isTile(openComponent)
        || left.size() >= BATCH_PAIRS
        || records.heapBytes() >= BATCH_BYTES) {
      splitBatch();
    }
  }

  private void listPairs() {
    int end = row(openComponent + 1);
    for (int one = row(openComponent); one < end; one++) {
      for (int other = one + 1; other < end; other++) {
        left.add(one);
        right.add(other);
      }
    }
  }

  /** The row of a component's first member. */
  private int row(int component) {
    return members.starts()[component] - members.starts()[firstComponent];
  }

  private boolean isTile(int component) {
    return row(component + 1) - row(component) >= TILE_SIZE && records.fields().length > 0;
  }

  private double[] scoreAsPairs() {
    long[] outcomes = new long[left.size()];
    scorer.scorePairs(records.fields(), left.elements(), right.elements(), left.size(), outcomes);
    return LongStream.of(outcomes).mapToDouble(job.outcomes()::score).toArray();
  }

  private double[] scoreAsTile() {
    double[] scores = new double[left.size()];
    Scorer.Rows rows = scorer.prepare(records.fields());
    scorer.scoreTile(
        rows,
        rows,
        null,
        (firstRow, _, firstColumn, columns, codes) -> {
          double[] ofOutcome =
              LongStream.of(codes.outcomes())
                  .mapToDouble(o -> o == Scorer.SKIPPED ? 0 : job.outcomes().score(o))
                  .toArray();
          new ResultFile.Page(new PageShape.Rectangle(firstRow, firstColumn, columns), codes)
              .scan(
                  _ -> true,
                  (one, other, outcome) ->
                      scores[SlicedComponent.pair(rows.size(), one, other)] = ofOutcome[outcome]);
        });
    return scores;
  }

  private void splitBatch() {
    double[] scores = isTile(firstComponent) ? scoreAsTile() : scoreAsPairs();
    for (int component = firstComponent, pair = 0; component < openComponent; component++) {
      int size = row(component + 1) - row(component);
      int end = pair + size * (size - 1) / 2;
      split(
          component, scores, pair, end, at -> records.shareKey(left.getInt(at), right.getInt(at)));
      pair = end;
    }
    endBatch();
  }

  private void endBatch() {
    firstComponent = openComponent;
    records.clear();
    left.clear();
    right.clear();
  }

  /** Puts the stored scores in place of today's, and returns the pairs that have one. */
  private BitSet takeStored(double[] scores, int firstPair, int endPair) {
    int start = members.starts()[firstComponent];
    BitSet found = new BitSet();
    for (int pair = firstPair; pair < endPair; pair++) {
      long key = pairKey(start + left.getInt(pair), start + right.getInt(pair));
      if (stored.containsKey(key)) {
        scores[pair] = stored.remove(key);
        found.set(pair);
      }
    }
    return found;
  }

  private void split(
      int component, double[] scores, int firstPair, int endPair, IntPredicate shareKey) {
    IntPredicate isStored = job.older() ? takeStored(scores, firstPair, endPair)::get : shareKey;
    int start = members.starts()[component];
    int[] sources = Arrays.copyOfRange(members.sources(), start, members.starts()[component + 1]);
    int size = sources.length;
    int first = row(component);
    int[] classes = new int[size];
    Arrays.fill(classes, EntityJoiner.NO_CLASS);
    BitSet conflicts = new BitSet();
    for (int pair = firstPair; pair < endPair; pair++) {
      if (scores[pair] < job.rules().apartBelow()) {
        int one = left.getInt(pair) - first;
        int other = right.getInt(pair) - first;
        classes[one] = one;
        classes[other] = other;
        conflicts.set(one * size + other);
        conflicts.set(other * size + one);
      }
    }
    Int2ObjectMap<int[]> marks = members.marksIn(component);
    if (conflicts.isEmpty()
        && marks.isEmpty()
        && !ComponentMembers.repeatsSource(IntStream.of(sources))) {
      return;
    }
    int[] matches =
        IntStream.range(firstPair, endPair)
            .filter(pair -> scores[pair] >= job.minScore() && isStored.test(pair))
            .toArray();
    int[] ones = IntStream.of(matches).map(pair -> left.getInt(pair) - first).toArray();
    int[] later = IntStream.of(matches).map(pair -> right.getInt(pair) - first).toArray();
    EntityJoiner joiner =
        new EntityJoiner(
            sources,
            marks,
            classes,
            (one, others) ->
                IntStream.range(0, others.size())
                    .anyMatch(i -> conflicts.get(one * size + others.get(i))));
    joiner.offerBestFirst(
        ones, later, IntStream.of(matches).mapToDouble(pair -> scores[pair]).toArray());
    int[] firsts = joiner.firsts();
    IntUnaryOperator firstOf = member -> start + firsts[member - start];
    splits.send(component, firstOf);
    for (int match = 0; match < matches.length; match++) {
      splits.match(component, start + ones[match], start + later[match], firstOf);
    }
  }
}
