package org.evenmatch.catalogue.export;

import java.util.List;
import java.util.function.Predicate;
import org.evenmatch.base.BloomFilter;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.files.FileRef;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * A Bloom filter of the ids that a flow must look at. A false hit costs only time.
 *
 * @param slices the files of its words; without any, it holds everything
 */
public record ChosenFilter(List<FileRef> slices) {
  public static final ChosenFilter EVERYTHING = new ChosenFilter(List.of());

  private static final int SLICE_WORDS = 32 << 10;

  /** Up to so many keys get a word each. Beyond, four share one, as every worker reads them all. */
  private static final long FEW_KEYS = 1 << 20;

  /** The words for so many keys, or zero if a filter in this memory would hold nearly anything. */
  private static int words(long keys, long memory) {
    long most = Math.min(memory / 8, 64 << 20) / Long.BYTES;
    return keys > 8 * most
        ? 0
        : Math.clamp(Math.max(Math.min(keys, FEW_KEYS), keys / 4), 1, (int) most);
  }

  /** Builds the filter of the sent keys, of which there are at most so many. */
  public static ChosenFilter of(PublishStages stages, PublishStages.Sent sent, long keys) {
    int words = words(keys, stages.memory());
    return words == 0
        ? EVERYTHING
        : new ChosenFilter(
            stages
                .receiveAll("filter", Boolean.class, sent, new Build(words, sent.shards()))
                .await()
                .getFirst()
                .files());
  }

  /** Saves the filter of the keys that were sent to some shards. */
  record Build(int words, ShardRange keys) implements Work<Boolean> {
    @Override
    public Boolean run(TaskContext context) {
      BloomFilter filter = new BloomFilter(words);
      for (int partition = keys.first(); partition < keys.end(); partition++) {
        RowSender.receive(
            context,
            0,
            partition,
            row ->
                filter.add(HashSpan.partOf(row.hash(), words), BloomFilter.fiveBits(row.hash())));
      }
      for (int from = 0; from < words; from += SLICE_WORDS) {
        int to = Math.min(words, from + SLICE_WORDS);
        ByteWriter slice = new ByteWriter((to - from) * Long.BYTES);
        filter.write(slice, from, to);
        context.spreadingSink().save(slice);
      }
      return true;
    }
  }

  public Predicate<ByteSlice> open(TaskContext context) {
    if (slices.isEmpty()) {
      return _ -> true;
    }
    int words = slices.stream().mapToInt(FileRef::size).sum() / Long.BYTES;
    BloomFilter filter =
        context.cached(
            "touched",
            BloomFilter.class,
            () -> BloomFilter.ofSlices(words, slices.stream().map(context.files()::read)),
            BloomFilter::heapBytes);
    return first -> {
      long hash = first.hash();
      return filter.mayHave(HashSpan.partOf(hash, filter.words()), BloomFilter.fiveBits(hash));
    };
  }
}
