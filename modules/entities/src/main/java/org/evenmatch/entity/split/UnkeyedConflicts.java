package org.evenmatch.entity.split;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.PageStack;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultFile;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Finds the conflicts that the result does not store: those of connected records that share no key.
 * It scores two bands of slices, its two inputs, and answers as {@link FindConflicts} does.
 */
record UnkeyedConflicts(int owner, int owners, Band left, Band right) implements Work<long[]> {
  /** Each band is read once for every other, so there are few. */
  private static final int MOST_BANDS = 16;

  private static final int LEAST_BAND = 2;

  /** Two slices, in builders that have grown, as the scorer decodes them, and by key. */
  private static final int HEAP_FACTOR = 8;

  /** Consecutive slices, from the one with this number. */
  record Band(int first, SliceMembers.Slices slices) {
    int end() {
      return first + slices.count();
    }
  }

  /** One slice's records, with their members' numbers. */
  private record Slice(int[] members, ComparedRecords records, Scorer.Rows rows) {}

  /** The pairs of an owner's bands that have anything to score. */
  static List<UnkeyedConflicts> plan(int owner, int owners, SliceMembers.Slices slices) {
    int size = Math.max(LEAST_BAND, Math.ceilDiv(slices.count(), MOST_BANDS));
    List<Band> bands = new ArrayList<>();
    for (int first = 0; first < slices.count(); first += size) {
      bands.add(new Band(first, slices.between(first, Math.min(slices.count(), first + size))));
    }
    List<UnkeyedConflicts> works = new ArrayList<>();
    for (int i = 0; i < bands.size(); i++) {
      for (Band right : bands.subList(i, bands.size())) {
        UnkeyedConflicts work = new UnkeyedConflicts(owner, owners, bands.get(i), right);
        if (work.slicePairs() > 0) {
          works.add(work);
        }
      }
    }
    return works;
  }

  long slicePairs() {
    return IntStream.range(left.first(), left.end()).mapToLong(one -> partners(one).length).sum();
  }

  /** The slices of the right band that a left one is scored against. */
  private int[] partners(int one) {
    return IntStream.range(Math.max(one, right.first()), right.end())
        .filter(
            other ->
                left.slices()
                    .needScoring(one - left.first(), right.slices(), other - right.first()))
        .toArray();
  }

  @Override
  public long[] run(TaskContext context) {
    EntityJob job = EntityJob.of(context);
    Scorer scorer = Scorers.create(job.spec().model());
    TaskContext.Partitions lefts = context.input(0);
    TaskContext.Partitions rights = context.input(1);
    Int2LongOpenHashMap sums = new Int2LongOpenHashMap();
    LongSet broken = new LongOpenHashSet();
    for (int one = left.first(); one < left.end(); one++) {
      int[] partners = partners(one);
      if (partners.length == 0) {
        continue;
      }
      Slice slice = read(context, lefts, one, scorer);
      for (int other : partners) {
        context.progress(0);
        Slice partner = other == one ? slice : read(context, rights, other, scorer);
        if (addSums(job, scorer, slice, partner, sums)) {
          broken.add(LargeMembers.key(owner, left.slices().components()[one - left.first()]));
        }
      }
    }
    RecordWriter out = new RecordWriter(context.output(owners));
    sums.keySet()
        .intStream()
        .sorted()
        .forEach(
            member ->
                FindConflicts.sendSum(LargeMembers.key(owner, member), sums.get(member), out));
    return broken.longStream().sorted().toArray();
  }

  private static Slice read(
      TaskContext context, TaskContext.Partitions band, int slice, Scorer scorer) {
    IntArrayList members = new IntArrayList();
    ComparedRecords records = new ComparedRecords(EntityJob.of(context).spec().model());
    RecordWriter.readEach(
        band,
        slice,
        in -> {
          members.add(in.readVarInt());
          records.add(in);
        });
    context.needs(HEAP_FACTOR * records.heapBytes());
    return new Slice(members.toIntArray(), records, scorer.prepare(records.fields()));
  }

  /** Returns whether there was a conflict. */
  private boolean addSums(
      EntityJob job, Scorer scorer, Slice one, Slice other, Int2LongOpenHashMap sums) {
    int[] members =
        IntStream.concat(IntStream.of(one.members()), IntStream.of(other.members())).toArray();
    LargeMembers.InSection section =
        new LargeMembers.InSection(
            new long[members.length],
            IntStream.of(members).mapToLong(member -> LargeMembers.key(owner, member)).toArray());
    ConflictSums.Totals totals = new ConflictSums.Totals(section, job::isConflict);
    scorer.scoreTile(
        one.rows(),
        other.rows(),
        sharingKeys(one.records(), other.records()),
        (firstRow, rows, firstColumn, columns, codes) -> {
          int column = one.members().length + firstColumn;
          ResultFile.Page page =
              new ResultFile.Page(new PageShape.Rectangle(firstRow, column, columns), codes);
          totals.add(new PageStack(firstRow, rows, column, columns, List.of(page)));
        });
    boolean any = false;
    for (int i = 0; i < members.length; i++) {
      if (totals.sums()[i] != 0) {
        sums.addTo(members[i], totals.sums()[i]);
        any = true;
      }
    }
    return any;
  }

  /**
   * The result stores those pairs, and counting one twice would part members with equal conflicts.
   */
  private static Scorer.Exclusions sharingKeys(ComparedRecords one, ComparedRecords other) {
    Long2ObjectOpenHashMap<IntArrayList> rowsOfKey = new Long2ObjectOpenHashMap<>();
    for (int row = 0; row < other.size(); row++) {
      for (long key : other.keys(row)) {
        rowsOfKey.computeIfAbsent(key, _ -> new IntArrayList(1)).add(row);
      }
    }
    return (row, columns) -> {
      for (long key : one.keys(row)) {
        IntArrayList rows = rowsOfKey.get(key);
        for (int i = 0; rows != null && i < rows.size(); i++) {
          if (one.mayPair(row, other, rows.getInt(i))) {
            columns[rows.getInt(i) >>> 6] |= 1L << rows.getInt(i);
          }
        }
      }
    };
  }
}
