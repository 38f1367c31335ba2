package org.evenmatch.train;

import it.unimi.dsi.fastutil.longs.Long2IntMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.LongToIntFunction;
import org.evenmatch.analysis.ChunkSlicer;
import org.evenmatch.analysis.RunJob;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.PreparedChunk;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Records that are drawn with all their blocks, so that the sample has every candidate for their
 * partner. Their range is cut into slices, and a block is in the first slice of any of its anchors.
 */
final class Anchors {
  /** At most so many are drawn. The sample may have room for fewer. */
  static final double MOST = 50_000;

  private static final int MOST_KEYS = 500_000;
  private static final int HEAP_PER_KEY = 30;

  private Anchors() {}

  /** Whether training without labels needs them, as a record's pairs compete. */
  static boolean suit(JobSpec job, List<String> sources) {
    return job.entities().onePerSource() && sources.size() > 1;
  }

  /** It rises with the signed hash of the id, so anchors lead a sample and stay in a cut block. */
  static long hash(SourceSizes sizes, Column ids, int row) {
    return sizes.hash(ids, row) ^ Long.MIN_VALUE;
  }

  /** The slice of each key, by the file that {@link SaveKeys} stored. */
  static LongToIntFunction slices(TaskContext context, FileRef file) {
    Long2IntMap slices =
        context.cached(
            file.name(),
            Long2IntMap.class,
            () -> read(new ByteReader(context.files().read(file))),
            keys -> (long) HEAP_PER_KEY * keys.size());
    return key -> slices.getOrDefault(key, SampleDesign.SLICES);
  }

  private static Long2IntMap read(ByteReader in) {
    int count = in.readVarInt();
    Long2IntMap slices = new Long2IntOpenHashMap(count);
    for (int key = 0; key < count; key++) {
      slices.put(in.readLong(), in.readVarInt());
    }
    return slices;
  }

  /**
   * Sends the keys of a part's anchors to their slices. They are this share of the records outside
   * the largest source.
   */
  record SendKeys(SnapshotPart part, double share) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      JobSpec job = RunJob.of(context).keysOnly();
      Preparer preparer = new Preparer(job);
      TaskContext.PartitionWriter output = context.output(SampleDesign.PARTITIONS);
      ByteWriter entry = new ByteWriter();
      SourceSizes sizes = SourceSizes.of(context);
      BiConsumer<Column, PreparedChunk> send =
          (ids, prepared) -> {
            for (int row = 0; row < ids.rows(); row++) {
              int slice = SampleDesign.slice(hash(sizes, ids, row), share);
              if (slice < SampleDesign.SLICES
                  && sizes.ownsPairs(sizes.sources().numberOf(ids, row))) {
                Keys keys = prepared.keys();
                entry.truncate(0);
                SampleDesign.forEachKey(keys, row, key -> entry.writeLong(keys.high()[key]));
                if (entry.size() > 0) {
                  output.write(slice, entry.array(), 0, entry.size());
                }
              }
            }
          };
      part.read(
          context,
          job.loadedFields(),
          chunk -> ChunkSlicer.prepare(context, preparer, chunk, send));
      return (long) part.rows();
    }
  }

  /** Stores each key's first slice in one file. Its summary is the number of slices with room. */
  record SaveKeys() implements Work<Integer> {
    @Override
    public Integer run(TaskContext context) {
      context.needs((long) HEAP_PER_KEY * MOST_KEYS);
      TaskContext.Partitions input = context.input(0);
      Long2IntMap slices = new Long2IntOpenHashMap();
      int taken = 0;
      while (taken < SampleDesign.SLICES && slices.size() < MOST_KEYS) {
        int slice = taken++;
        input.read(
            slice,
            in -> {
              while (in.hasMore()) {
                slices.putIfAbsent(in.readLong(), slice);
              }
            });
      }
      ByteWriter file = new ByteWriter();
      file.writeVar(slices.size());
      slices
          .keySet()
          .longStream()
          .sorted()
          .forEach(
              key -> {
                file.writeLong(key);
                file.writeVar(slices.get(key));
              });
      context.sink().save(file.array(), file.size());
      return taken;
    }
  }
}
