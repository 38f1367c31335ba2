package org.evenmatch.table;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Sorts any number of rows in an eighth of a task's memory. Runs that do not fit are spilled. */
public final class RowSorter implements AutoCloseable {
  /** A row is sorted as the upper bits of its hash, followed by its offset in these bits. */
  private static final int OFFSET_BITS = 26;

  private static final int OFFSET_MASK = (1 << OFFSET_BITS) - 1;

  /** A spilled run is read back in so many blocks, each a partition of its own. */
  private static final int BLOCKS = 64;

  private static final int RUNS_PER_SCRATCH = 128;

  private final TaskContext context;
  private final long runBytes;
  private final List<TaskContext.Scratch> scratches = new ArrayList<>();
  private final List<RowCursor> runs = new ArrayList<>();
  private final ByteWriter bytes = new ByteWriter();
  private final LongArrayList places = new LongArrayList();

  public RowSorter(TaskContext context) {
    this.context = context;
    runBytes = Math.min(OFFSET_MASK, context.memory() / 8);
  }

  /** Adds a copy of a row. */
  public void add(KeyedRow row) {
    places.add((row.hash() & ~OFFSET_MASK) | bytes.size());
    row.write(bytes);
    if (bytes.size() + (long) places.size() * Long.BYTES > runBytes) {
      spill();
    }
  }

  /** Adds what {@link RowSender senders} wrote to a partition of one of the task's inputs. */
  public RowSorter addInput(int input, int partition) {
    RowSender.receive(context, input, partition, this::add);
    return this;
  }

  /** Ends the adding. The cursor works until this sorter is closed. */
  public RowCursor sorted() {
    runs.add(sortRun());
    return runs.size() == 1 ? runs.getFirst() : new MergedRows(runs, Comparator.naturalOrder());
  }

  private RowCursor sortRun() {
    context.progress(0);
    long[] order = places.elements();
    int count = places.size();
    Arrays.sort(order, 0, count);
    for (int first = 0, end = 1; first < count; first = end++) {
      while (end < count && (order[first] ^ order[end]) >>> OFFSET_BITS == 0) {
        end++;
      }
      if (end - first > 1) {
        LongArrays.quickSort(order, first, end, (a, b) -> rowAt(a).compareTo(rowAt(b)));
      }
    }
    return new RowCursor() {
      private int at;

      @Override
      protected @Nullable KeyedRow fetch() {
        return at < count ? rowAt(order[at++]) : null;
      }
    };
  }

  private KeyedRow rowAt(long place) {
    int offset = (int) place & OFFSET_MASK;
    return KeyedRow.read(new ByteReader(bytes.array(), offset, bytes.size() - offset));
  }

  private void spill() {
    int firstBlock = runs.size() % RUNS_PER_SCRATCH * BLOCKS;
    if (firstBlock == 0) {
      scratches.add(context.scratch(RUNS_PER_SCRATCH * BLOCKS));
    }
    TaskContext.Scratch scratch = scratches.getLast();
    int blockBytes = bytes.size() / BLOCKS + 1;
    RowCursor rows = sortRun();
    ByteWriter one = new ByteWriter();
    int written = 0;
    for (KeyedRow row = rows.take(); row != null; row = rows.take()) {
      one.truncate(0);
      row.write(one);
      scratch.write(firstBlock + written / blockBytes, one.array(), 0, one.size());
      written += one.size();
    }
    bytes.truncate(0);
    places.clear();
    runs.add(new SpilledRun(scratch, firstBlock));
  }

  @Override
  public void close() {
    scratches.forEach(TaskContext.Scratch::close);
  }

  private static final class SpilledRun extends RowCursor {
    private final TaskContext.Partitions blocks;
    private final int end;
    private final ArrayDeque<ByteReader> chunks = new ArrayDeque<>();
    private int block;

    SpilledRun(TaskContext.Partitions blocks, int first) {
      this.blocks = blocks;
      block = first;
      end = first + BLOCKS;
    }

    @Override
    protected @Nullable KeyedRow fetch() {
      while (!chunks.isEmpty() || block < end) {
        if (chunks.isEmpty()) {
          blocks.read(block++, chunks::add);
        } else if (chunks.getFirst().hasMore()) {
          return KeyedRow.read(chunks.getFirst());
        } else {
          chunks.removeFirst();
        }
      }
      return null;
    }
  }
}
