package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;

/**
 * Fetches the sub-blocks that one task will read side by side, so that it waits once and not once
 * for each. Whatever was not planned is read as usual.
 */
public final class SubBlockReads implements FileSource {
  private static final int MOST_RANGES = 128;
  private static final int MOST_BYTES = 8 << 20;
  private static final int MEMORY_SHARE = 16;

  private final FileSource files;
  private final long mostBytes;

  /** Each sub-block's slices. */
  private final SequencedSet<List<FileRange>> planned = new LinkedHashSet<>();

  private final Map<List<FileRange>, List<byte[]>> fetched = new HashMap<>();

  public SubBlockReads(TaskContext context) {
    this(context.files(), Math.min(MOST_BYTES, context.memory() / MEMORY_SHARE));
  }

  SubBlockReads(FileSource files, long mostBytes) {
    this.files = files;
    this.mostBytes = mostBytes;
  }

  /** Sub-blocks are planned in the order of their first use. */
  public void plan(SubBlockFiles subBlocks, int subBlock, boolean withFields) {
    planned.add(subBlocks.ranges(subBlock, withFields));
  }

  @Override
  public byte[] read(FileRef file, int offset, int length) {
    return files.read(file, offset, length);
  }

  @Override
  public List<byte[]> readAll(List<FileRange> slices) {
    if (planned.contains(slices)) {
      fetchFrom(slices);
    }
    List<byte[]> contents = fetched.remove(slices);
    return contents == null ? files.readAll(slices) : contents;
  }

  /** Those that were passed over are dropped, as another task has loaded them meanwhile. */
  private void fetchFrom(List<FileRange> first) {
    fetched.clear();
    while (!planned.getFirst().equals(first)) {
      planned.removeFirst();
    }
    List<List<FileRange>> taken = new ArrayList<>();
    List<FileRange> ranges = new ArrayList<>();
    long bytes = 0;
    while (!planned.isEmpty() && ranges.size() < MOST_RANGES) {
      bytes += planned.getFirst().stream().mapToLong(FileRange::length).sum();
      if (bytes > mostBytes && !taken.isEmpty()) {
        break;
      }
      taken.add(planned.removeFirst());
      ranges.addAll(taken.getLast());
    }
    Iterator<byte[]> contents = files.readAll(ranges).iterator();
    taken.forEach(
        slices -> fetched.put(slices, slices.stream().map(_ -> contents.next()).toList()));
  }
}
