package org.evenmatch.entity.component;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evenmatch.base.BloomFilter;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of record ids that every worker can read. About one other id in 30,000 passes too.
 * It is stored in slices, each for an equal range of the ids' hashes.
 */
public record IdFilter(List<FileRef> slices, int wordsEach) {
  /** What the filter takes for each id. */
  public static final int ID_BYTES = 4;

  /** A producer writes its hashes to so many partitions, of which each slice reads some. */
  public static final int PARTITIONS = 64;

  private static final int WORDS_PER_SLICE = 1 << 18;
  private static final int LEAST_WORDS = 1 << 10;
  private static final int MOST_WORDS = 1 << 21;

  /** Stores one slice. */
  record Build(int slice, int slices, int wordsEach) implements Work<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      BloomFilter words = new BloomFilter(wordsEach);
      TaskContext.Partitions input = context.input(0);
      for (int i = 0; i < PARTITIONS / slices; i++) {
        RecordWriter.readEach(
            input,
            slice * (PARTITIONS / slices) + i,
            in -> {
              long hash = in.readLong();
              long other = HashCommon.murmurHash3(hash);
              words.add(word(hash, wordsEach), BloomFilter.sixBits(hash));
              words.add(word(other, wordsEach), BloomFilter.sixBits(other));
            });
      }
      ByteWriter out = new ByteWriter(Long.BYTES * wordsEach);
      words.write(out, 0, wordsEach);
      context.spreadingSink().save(out);
      return true;
    }
  }

  /** Adds an id, in a task whose partitions for the filter begin at {@code firstPartition}. */
  public static void send(IdView id, int firstPartition, RecordWriter out) {
    long hash = id.hash();
    out.bytes.writeLong(hash);
    out.send(firstPartition + IdView.partition(hash, PARTITIONS));
  }

  /** Runs the stage that makes a filter of so many ids, which another stage has sent. */
  public static IdFilter build(FlowContext flow, Stage<?> producer, int firstPartition, long ids) {
    long words = ids * ID_BYTES / Long.BYTES;
    int slices = Integer.highestOneBit(Math.clamp(words / WORDS_PER_SLICE, 1, PARTITIONS));
    int wordsEach = Math.clamp(words / slices, LEAST_WORDS, MOST_WORDS);
    List<FlowContext.Worker> workers = flow.workers();
    List<String> builders =
        IntStream.range(0, slices)
            .mapToObj(slice -> workers.get(slice % workers.size()).id())
            .toList();
    List<Task<Boolean>> tasks = new ArrayList<>();
    for (FlowContext.Route route :
        flow.exchange(producer, firstPartition, PARTITIONS / slices, builders)) {
      tasks.add(
          Components.task(
              new Build(tasks.size(), slices, wordsEach), List.of(route.input()), route.worker()));
    }
    return new IdFilter(
        flow.submit(producer.name() + "-filter", Boolean.class, tasks).await().stream()
            .map(task -> task.files().getFirst())
            .toList(),
        wordsEach);
  }

  /**
   * The test of a filter, whose words a worker's tasks share. Without a filter, every id passes.
   */
  public static Predicate<IdView> open(TaskContext context, @Nullable IdFilter filter) {
    if (filter == null) {
      return _ -> true;
    }
    BloomFilter words =
        context.cached(
            filter.slices.getFirst().name(),
            BloomFilter.class,
            () ->
                BloomFilter.ofSlices(
                    filter.slices.size() * filter.wordsEach,
                    filter.slices.stream().map(context.files()::read)),
            BloomFilter::heapBytes);
    int slices = filter.slices.size();
    int wordsEach = filter.wordsEach;
    return id -> {
      long hash = id.hash();
      int first = IdView.partition(hash, slices) * wordsEach;
      if (!words.mayHave(first + word(hash, wordsEach), BloomFilter.sixBits(hash))) {
        return false;
      }
      long other = HashCommon.murmurHash3(hash);
      return words.mayHave(first + word(other, wordsEach), BloomFilter.sixBits(other));
    };
  }

  /** A hash's upper six bits choose the slice, the next ones the word, and the lowest its bits. */
  private static int word(long hash, int words) {
    return IdView.partition(hash * PARTITIONS, words);
  }
}
