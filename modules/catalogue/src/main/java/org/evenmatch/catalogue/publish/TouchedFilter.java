package org.evenmatch.catalogue.publish;

import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.table.ByteSlice;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.catalogue.table.RowSender;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * A Bloom filter of the ids that a flow must look at. A false hit costs only time.
 *
 * @param slices the files of its words; without any, it holds everything
 */
public record TouchedFilter(List<FileRef> slices) {
  public static final TouchedFilter EVERYTHING = new TouchedFilter(List.of());

  private static final int SLICE_BYTES = 256 << 10;
  private static final int BITS_PER_KEY = 5;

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
  public static TouchedFilter of(PublishStages stages, PublishStages.Sent sent, long keys) {
    int words = words(keys, stages.memory());
    return words == 0
        ? EVERYTHING
        : new TouchedFilter(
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
      byte[] bits = new byte[words * Long.BYTES];
      for (int partition = keys.first(); partition < keys.end(); partition++) {
        RowSender.receive(
            context,
            0,
            partition,
            row -> {
              int at = offset(row.hash(), bits);
              ByteWriter.setLong(bits, at, ByteReader.longAt(bits, at) | mask(row.hash()));
            });
      }
      for (int from = 0; from < bits.length; from += SLICE_BYTES) {
        byte[] slice = Arrays.copyOfRange(bits, from, Math.min(bits.length, from + SLICE_BYTES));
        context.spreadingSink().save(slice, slice.length);
      }
      return true;
    }
  }

  public Predicate<ByteSlice> open(TaskContext context) {
    if (slices.isEmpty()) {
      return _ -> true;
    }
    byte[] bits =
        context.cached("touched", byte[].class, () -> read(context.files()), all -> all.length);
    return first -> {
      long hash = first.hash();
      return (~ByteReader.longAt(bits, offset(hash, bits)) & mask(hash)) == 0;
    };
  }

  private byte[] read(FileSource files) {
    ByteWriter all = new ByteWriter(slices.stream().mapToInt(FileRef::size).sum());
    slices.forEach(slice -> all.write(files.read(slice)));
    return all.array();
  }

  private static int offset(long hash, byte[] bits) {
    return HashSpan.partOf(hash, bits.length / Long.BYTES) * Long.BYTES;
  }

  private static long mask(long hash) {
    long mask = 0;
    for (int bit = 0; bit < BITS_PER_KEY; bit++) {
      mask |= 1L << (hash >>> (6 * bit));
    }
    return mask;
  }
}
