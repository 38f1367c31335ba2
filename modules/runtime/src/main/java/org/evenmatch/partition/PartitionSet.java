package org.evenmatch.partition;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.evenmatch.base.ByteReader;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * One task's output or input: blocks in the order of writing. It is filled once and then only read.
 * Its heap and its file are freed when its last user has closed it.
 *
 * <p>An output's partition that is read only once lies apart. It is <em>spent</em> when its reader
 * has finished, and is then evicted before any other output spills.
 */
public final class PartitionSet implements TaskContext.Partitions, AutoCloseable {
  public static final int NO_PARTITION = -1;

  private final String node;
  private final PartitionSpace space;
  private final List<BlockRef> blocks = new ArrayList<>();
  private final List<PartitionSet> borrowed = new ArrayList<>();
  private @Nullable SpillFile file;
  private long heap;
  private int users = 1;
  private final int readOnce;
  private volatile @Nullable PartitionSet apart;

  PartitionSet(String node, PartitionSpace space) {
    this(node, space, NO_PARTITION);
  }

  PartitionSet(String node, PartitionSpace space, int readOnce) {
    this.node = node;
    this.space = space;
    this.readOnce = readOnce;
    apart = readOnce == NO_PARTITION ? null : new PartitionSet(node, space);
  }

  int readOnce() {
    return readOnce;
  }

  @Override
  public void read(int partition, Consumer<ByteReader> chunks) {
    read(blocks, partition, chunks);
  }

  /** Reads from this set's blocks, or from those that {@link #load} has made of them. */
  void read(List<? extends BlockRef> from, int partition, Consumer<ByteReader> chunks) {
    try {
      for (PartitionBlock block : between(from, partition, partition + 1)) {
        chunks.accept(block.read(partition));
      }
    } catch (IOException e) {
      throw new PartitionsLost(node, e);
    }
  }

  /** Puts some partitions on the heap, with one read for each spilled block. */
  List<PartitionBlock> load(int from, int to) {
    try {
      List<PartitionBlock> loaded = new ArrayList<>();
      for (PartitionBlock block : between(from, to)) {
        loaded.add(block.load(from, to));
      }
      return loaded;
    } catch (IOException e) {
      throw new PartitionsLost(node, e);
    }
  }

  /** The bytes of an input's partition that lie in files. */
  long spilledBytes(int partition) {
    long bytes = 0;
    for (BlockRef block : blocks) {
      if (block instanceof PartitionBlock.Spilled spilled) {
        bytes += spilled.length(partition, partition + 1);
      }
    }
    return bytes;
  }

  /** The blocks that have records in these partitions. */
  List<PartitionBlock> between(int from, int to) throws IOException {
    List<PartitionBlock> found = between(blocks, from, to);
    if (readOnce >= from && readOnce < to) {
      PartitionSet held = apart;
      if (held == null) {
        throw new IOException("a partition was read once, and has made room for others");
      }
      found.addAll(held.between(from, to));
    }
    return found;
  }

  private static List<PartitionBlock> between(List<? extends BlockRef> blocks, int from, int to)
      throws IOException {
    List<PartitionBlock> found = new ArrayList<>();
    for (BlockRef stored : blocks) {
      PartitionBlock block = stored.open(from, to);
      if (block.length(from, to) > 0) {
        found.add(block);
      }
    }
    return found;
  }

  public void addAll(List<PartitionBlock> fetched) {
    blocks.addAll(fetched);
  }

  /** Stores a new output block, which may keep the array if it {@code owns} it. */
  void append(int first, int[] offsets, byte[] bytes, int start, boolean owns) {
    int size = offsets[offsets.length - 1];
    if (take(size, true) || (space.evict() && take(size, true))) {
      byte[] kept = owns ? bytes : Arrays.copyOfRange(bytes, start, start + size);
      blocks.add(new PartitionBlock.Held(first, offsets, kept));
      return;
    }
    try {
      InputStream in = new ByteArrayInputStream(bytes, start, size);
      blocks.add(BlockOnDisk.write(first, offsets, in, file()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Stores a copy of some records of one partition as a new output block. */
  void append(int partition, byte[] bytes, int start, int length) {
    PartitionSet target = partition == readOnce ? Objects.requireNonNull(apart) : this;
    target.append(partition, new int[] {0, length}, bytes, start, false);
  }

  /** Stores a fetched block, which the caller puts in order. Several threads may call this. */
  PartitionBlock receive(int first, int[] offsets, DataInputStream in) throws IOException {
    int size = offsets[offsets.length - 1];
    if (!take(size, false)) {
      return PartitionBlock.Spilled.write(first, offsets, in, file());
    }
    byte[] bytes = new byte[size];
    in.readFully(bytes);
    return new PartitionBlock.Held(first, offsets, bytes);
  }

  /** Takes over one use of another set, whose blocks this one reads. */
  synchronized void borrow(PartitionSet other) {
    borrowed.add(other);
  }

  /** Notes that this input's task has finished with these partitions of the borrowed sets. */
  synchronized void spend(int from, int to) {
    borrowed.stream()
        .filter(set -> set.readOnce >= from && set.readOnce < to)
        .forEach(space::spend);
  }

  /** Frees the spent partition and returns true, unless someone may be reading it. */
  synchronized boolean evict() {
    if (users <= 1) {
      closeApart();
    }
    return users <= 1;
  }

  private void closeApart() {
    space.forget(this);
    PartitionSet held = apart;
    apart = null;
    if (held != null) {
      held.close();
    }
  }

  /** Adds a user, unless the last one has left. */
  synchronized boolean retain() {
    if (users == 0) {
      return false;
    }
    users++;
    return true;
  }

  @Override
  public synchronized void close() {
    if (--users == 0) {
      space.giveBack(heap);
      blocks.clear();
      closeApart();
      borrowed.forEach(PartitionSet::close);
      if (file != null) {
        file.delete();
      }
    }
  }

  private synchronized boolean take(int bytes, boolean output) {
    boolean taken = space.take(bytes, output);
    heap += taken ? bytes : 0;
    return taken;
  }

  private synchronized SpillFile file() {
    if (file == null) {
      file = space.newFile();
    }
    return file;
  }
}
