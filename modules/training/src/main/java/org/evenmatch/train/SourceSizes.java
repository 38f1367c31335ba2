package org.evenmatch.train;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * The sources in the order of their sizes. Training knows a source by that rank, so its name
 * changes nothing. A pair across sources belongs to its record from the smaller one, whose one
 * partner is the more contested.
 *
 * @param records the live ones, by the source's number, from {@link TrainingSample#NO_SOURCE} on
 * @param ranks likewise. The largest has 0, and equally large ones are ranked by their contents.
 */
public record SourceSizes(LinkedSources sources, long[] records, int[] ranks) {
  static final String NAMES = "sources";
  static final String DECISION = "source sizes";

  /** Some records of one source, and the sum of their hashes. */
  record Tally(long records, long contents) {
    Tally plus(Tally other) {
      return new Tally(records + other.records, contents + other.contents);
    }
  }

  /** Those of the sources that a part has, by their numbers. */
  record OfPart(Map<Integer, Tally> tallies) {}

  record Count(SnapshotPart part) implements Work<OfPart> {
    @Override
    public OfPart run(TaskContext context) {
      LinkedSources sources = context.decision(NAMES, LinkedSources.class);
      Set<String> fields = RunJob.of(context).loadedFields();
      Map<Integer, Tally> tallies = new TreeMap<>();
      ByteWriter record = new ByteWriter();
      part.read(
          context,
          fields,
          chunk -> {
            List<Column> columns = fields.stream().sorted().map(chunk::field).toList();
            for (int row = 0; row < chunk.rows(); row++) {
              int source = sources.numberOf(chunk.ids(), row);
              record.truncate(0);
              record.writeLong(hash(chunk.ids(), row, source, 0));
              for (Column column : columns) {
                column.writeRow(row, record);
              }
              long contents = Hashing.xxh3_64().hashBytesToLong(record.array(), 0, record.size());
              tallies.merge(source, new Tally(1, contents), Tally::plus);
            }
          });
      return new OfPart(tallies);
    }
  }

  static SourceSizes of(TaskContext context) {
    return context.decision(DECISION, SourceSizes.class);
  }

  /** For records that all have the same source, or all have none. They need no counting. */
  static SourceSizes uncounted(LinkedSources sources) {
    int places = place(sources.count());
    return new SourceSizes(sources, new long[places], new int[places]);
  }

  static SourceSizes of(LinkedSources sources, List<OfPart> parts) {
    Tally[] all = new Tally[place(sources.count())];
    Arrays.fill(all, new Tally(0, 0));
    for (OfPart part : parts) {
      part.tallies().forEach((source, some) -> all[place(source)] = all[place(source)].plus(some));
    }
    Comparator<Tally> rising =
        Comparator.comparingLong(Tally::records).thenComparingLong(Tally::contents);
    List<Integer> falling =
        IntStream.range(0, all.length)
            .boxed()
            .sorted(Comparator.comparing(place -> all[place], rising.reversed()))
            .toList();
    int[] ranks = new int[all.length];
    IntStream.range(0, all.length).forEach(rank -> ranks[falling.get(rank)] = rank);
    return new SourceSizes(sources, Arrays.stream(all).mapToLong(Tally::records).toArray(), ranks);
  }

  /** Of a record's id, in which the rank stands for the source. It orders a sample. */
  long hash(Column ids, int row) {
    int source = sources.numberOf(ids, row);
    return hash(ids, row, source, ranks[place(source)]);
  }

  private static long hash(Column ids, int row, int source, int rank) {
    int start = ids.start(row);
    if (source != TrainingSample.NO_SOURCE) {
      do {
        start++;
      } while (ids.bytes()[start - 1] != ':');
    }
    int length = ids.start(row) + ids.length(row) - start;
    long own = Hashing.xxh3_64().hashBytesToLong(ids.bytes(), start, length);
    // Sources often number their records alike, and equal numbers must not be drawn together.
    return rank == 0 ? own : Hashing.xxh3_64().hashLongLongToLong(own, rank);
  }

  boolean isSmaller(int source, int other) {
    return ranks[place(source)] > ranks[place(other)];
  }

  /** Whether a source's records may own pairs. Those without one own theirs with each other. */
  boolean ownsPairs(int source) {
    return source == TrainingSample.NO_SOURCE || ranks[place(source)] > 0;
  }

  /** The records that may own pairs. */
  long owners() {
    return IntStream.range(TrainingSample.NO_SOURCE, sources.count())
        .filter(this::ownsPairs)
        .mapToLong(source -> records[place(source)])
        .sum();
  }

  private static int place(int source) {
    return source - TrainingSample.NO_SOURCE;
  }
}
