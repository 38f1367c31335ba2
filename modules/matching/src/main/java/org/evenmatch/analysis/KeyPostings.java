package org.evenmatch.analysis;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.List;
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
 * posting := tableKey (2 * version + cancels)      the key has six bytes
 * </pre>
 */
final class KeyPostings {
  private static final int KEY_BYTES = 6;
  private static final int ZERO_BITS = Long.SIZE - Byte.SIZE * KEY_BYTES;

  private KeyPostings() {}

  /** Sends each to the shard of its key. */
  static final class Sender {
    private final TaskContext.PartitionWriter output;
    private final ShardRange shards;
    private final ByteWriter posting = new ByteWriter();
    private final Checksum.Builder sent = new Checksum.Builder();

    Sender(TaskContext.PartitionWriter output, ShardRange shards) {
      this.output = output;
      this.shards = shards;
    }

    void send(long key, long version, boolean cancels) {
      long value = 2 * version + (cancels ? 1 : 0);
      posting.truncate(0);
      posting.writeLong(key >>> ZERO_BITS);
      posting.truncate(KEY_BYTES);
      posting.writeVar(value);
      int partition = shards.first() + HashSpan.partOf(key, shards.count());
      output.write(partition, posting.array(), 0, posting.size());
      sent.add(digest(key, value));
    }

    Checksum sent() {
      return sent.build();
    }
  }

  /** Sorts those of a partition as plain numbers, or through a sorter if they are too many. */
  static final class Receiver implements AutoCloseable {
    private static final int MEMORY_SHARE = 3;

    private final PostingSorter held;
    private final RowSorter overflow;
    private final Checksum.Builder received = new Checksum.Builder();
    private boolean cancels;

    Receiver(TaskContext context, int partition, HashSpan span) {
      held = new PostingSorter(span);
      overflow = new RowSorter(context);
      long most = context.memory() / MEMORY_SHARE;
      context
          .input(0)
          .read(
              partition,
              in -> {
                while (in.hasMore()) {
                  long key = ByteReader.paddedLongAt(in.array(), in.position()) << ZERO_BITS;
                  in.skip(KEY_BYTES);
                  long value = in.readVar();
                  received.add(digest(key, value));
                  cancels |= value % 2 == 1;
                  if (held.heapBytes() < most) {
                    held.add(key, value);
                  } else {
                    overflow.add(row(key, value));
                  }
                }
              });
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
