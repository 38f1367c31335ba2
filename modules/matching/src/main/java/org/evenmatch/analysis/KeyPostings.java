package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongLongBiConsumer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.MergedRows;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTableWriter;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * The rows of {@link JobTables#keys} on their way from the keys stage to a {@link SaveTablesWork}.
 *
 * <pre>
 * posting := low (step high)                               the version lies step - 1 after the last
 *          | low (0 high) (2 * version + cancels)
 * </pre>
 *
 * The last version is that of the task's posting before in the same shard. The shard tells a key's
 * first bits. Of the others, the whole bytes are {@code low}, and {@code high} shares a number with
 * the step.
 */
final class KeyPostings {
  private static final int KEY_BITS = 48;
  private static final int ZERO_BITS = Long.SIZE - KEY_BITS;
  private static final long MOST_STEP = 1 << 14;

  private KeyPostings() {}

  /** So many of its last bits tell a key from all others of its shard. */
  private static int sentBits(ShardRange shards) {
    return KEY_BITS
        - Integer.numberOfTrailingZeros(Integer.highestOneBit(Math.max(1, shards.count())));
  }

  /** Sends each to the shard of its key. */
  static final class Sender {
    private final TaskContext.PartitionWriter output;
    private final ShardRange shards;
    private final int bits;
    private final long[] lastVersions;
    private final ByteWriter posting = new ByteWriter();
    private final Checksum.Builder sent = new Checksum.Builder();

    Sender(TaskContext.PartitionWriter output, ShardRange shards) {
      this.output = output;
      this.shards = shards;
      bits = sentBits(shards);
      lastVersions = new long[shards.count()];
      Arrays.fill(lastVersions, -MOST_STEP);
    }

    void send(long key, long version, boolean cancels) {
      int shard = HashSpan.partOf(key, shards.count());
      long value = 2 * version + (cancels ? 1 : 0);
      long step = version - lastVersions[shard] + 1;
      boolean near = !cancels && step > 0 && step < MOST_STEP;
      long word = (near ? step << bits : 0) | ((key >>> ZERO_BITS) & ((1L << bits) - 1));
      lastVersions[shard] = version;
      posting.truncate(0);
      posting.writeLong(word);
      posting.truncate(bits / Byte.SIZE);
      posting.writeVar(word >>> (bits - bits % Byte.SIZE));
      if (!near) {
        posting.writeVar(value);
      }
      output.write(shards.first() + shard, posting.array(), 0, posting.size());
      sent.add(digest(key, value));
    }

    Checksum sent() {
      return sent.build();
    }
  }

  /** Takes a shard's chunks in order, and gives each key with {@code 2 * version + cancels}. */
  static Consumer<ByteReader> reader(ShardRange shards, int shard, LongLongBiConsumer postings) {
    int bits = sentBits(shards);
    int lowBits = bits - bits % Byte.SIZE;
    long firstKey = Math.ceilDiv(shards.span(shard).first(), 1L << ZERO_BITS);
    long[] lastVersion = {0};
    return in -> {
      while (in.hasMore()) {
        long word = ByteReader.paddedLongAt(in.array(), in.position()) & ((1L << lowBits) - 1);
        in.skip(bits / Byte.SIZE);
        word |= in.readVar() << lowBits;
        long step = word >>> bits;
        long value = step == 0 ? in.readVar() : 2 * (lastVersion[0] + step - 1);
        lastVersion[0] = value / 2;
        postings.accept((firstKey + ((word - firstKey) & ((1L << bits) - 1))) << ZERO_BITS, value);
      }
    };
  }

  /** Sorts those of a shard as plain numbers, or through a sorter if they are too many. */
  static final class Receiver implements AutoCloseable {
    private static final int MEMORY_SHARE = 3;

    private final PostingSorter held;
    private final RowSorter overflow;
    private final Checksum.Builder received = new Checksum.Builder();
    private boolean cancels;

    Receiver(TaskContext context, ShardRange shards, int shard) {
      held = new PostingSorter(shards.span(shard));
      overflow = new RowSorter(context);
      long most = context.memory() / MEMORY_SHARE;
      LongLongBiConsumer add =
          (key, value) -> {
            received.add(digest(key, value));
            cancels |= value % 2 == 1;
            if (held.heapBytes() < most) {
              held.add(key, value);
            } else {
              overflow.add(row(key, value));
            }
          };
      context.input(0).read(shards.first() + shard, reader(shards, shard, add));
    }

    Checksum received() {
      return received.build();
    }

    /** Whether any of them cancels another. */
    boolean cancels() {
      return cancels;
    }

    RowCursor sorted() {
      RowCursor rows =
          new RowCursor() {
            @Override
            protected @Nullable KeyedRow fetch() {
              return held.next() ? row(held.key(), held.value()) : null;
            }
          };
      return spilled()
          ? new MergedRows(List.of(rows, overflow.sorted()), Comparator.naturalOrder())
          : rows;
    }

    /** Writes them all as they are, so none may cancel. */
    void writeTo(SortedTableWriter table) {
      if (spilled()) {
        sorted().forEach(table::add);
        return;
      }
      while (held.next()) {
        table.add(held.key(), held.value() / 2);
      }
    }

    private boolean spilled() {
      return held.size() < received().count();
    }

    @Override
    public void close() {
      overflow.close();
    }
  }

  private static KeyedRow row(long key, long value) {
    return new KeyedRow(key, ByteSlice.EMPTY, ByteSlice.ofNumber(value / 2), value % 2 == 1);
  }

  private static long digest(long key, long value) {
    return HashCommon.murmurHash3(key + HashCommon.mix(value));
  }
}
