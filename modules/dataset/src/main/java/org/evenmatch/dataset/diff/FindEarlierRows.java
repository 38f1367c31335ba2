package org.evenmatch.dataset.diff;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Gatherers;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.files.FileSource;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Finds the live rows of some ids through the indexes of their batches. Each read may be a call, so
 * many are under way at once.
 */
record FindEarlierRows(List<Part> parts) implements Work<FindEarlierRows.Found> {
  static final double NANOS_PER_PROBE = 300_000;

  /** A look-up costs about as much as passing so many entries. */
  private static final int ENTRIES_PER_PROBE = 2048;

  static final int PROBES_AT_ONCE = 32;

  /** The fences of a large index, or all of a small one, which the next round needs again. */
  private static final int SHARED_BYTES = 16 << 10;

  /**
   * Some ids of a group, in order.
   *
   * @param indexes for each batch that may have them, oldest first, the files that may
   */
  record Part(int group, List<IdHash> ids, List<List<IndexFile>> indexes) {
    static Part of(int group, List<IdHash> ids, List<Batch> batches) {
      long[] hashes = ids.stream().mapToLong(IdHash::high).toArray();
      return new Part(
          group,
          List.copyOf(ids),
          batches.stream()
              .map(batch -> batch.index().stream().filter(file -> meets(file, hashes)).toList())
              .toList());
    }

    private static boolean meets(IndexFile file, long[] hashes) {
      int at = Arrays.binarySearch(hashes, file.firstHash());
      return at >= 0 || (-at - 1 < hashes.length && hashes[-at - 1] <= file.lastHash());
    }
  }

  /** For each live row its group, its batch and its position. */
  record Found(int[] rows) implements Packed {}

  private record Probe(int part, int batch, HashRange range) {}

  /** About how many reads it takes to find so many ids in a batch. */
  static long probes(Batch batch, int ids) {
    return Math.min(ids, Math.ceilDiv(IndexFile.entriesOf(batch.index()), ENTRIES_PER_PROBE));
  }

  static FileSource sharingSmallReads(FileSource store) {
    return (file, offset, length) ->
        length <= SHARED_BYTES
            ? store.readShared(file, offset, length)
            : store.read(file, offset, length);
  }

  @Override
  public Found run(TaskContext context) {
    FileSource files = sharingSmallReads(context.files());
    List<Probe> probes = new ArrayList<>();
    for (int part = 0; part < parts.size(); part++) {
      for (int batch = 0; batch < parts.get(part).indexes.size(); batch++) {
        for (HashRange range : ranges(parts.get(part).ids, parts.get(part).indexes.get(batch))) {
          probes.add(new Probe(part, batch, range));
        }
      }
    }
    List<Map<IdHash, Integer>> found =
        Parallel.map(probes, PROBES_AT_ONCE, probe -> find(files, probe));
    context.progress(0);
    Set<IdHash> settled = new HashSet<>();
    IntArrayList rows = new IntArrayList();
    for (int at = probes.size() - 1; at >= 0; at--) {
      Probe probe = probes.get(at);
      found
          .get(at)
          .forEach(
              (id, position) -> {
                if (settled.add(id) && IndexFile.holdsRow(position)) {
                  rows.addAll(IntList.of(parts.get(probe.part).group, probe.batch, position));
                }
              });
    }
    return new Found(rows.toIntArray());
  }

  /** The ranges in which to read an index for some ascending ids. */
  static List<HashRange> ranges(List<IdHash> ids, List<IndexFile> index) {
    if (index.isEmpty()) {
      return List.of();
    }
    // A scan holds a few megabytes, and many run at once.
    long entries = IndexFile.entriesOf(index);
    double share = ((double) ids.getLast().high() - ids.getFirst().high()) / 0x1p64;
    int probes = (int) Math.ceil(Math.min(1, 2 * share) * entries / (4.0 * ENTRIES_PER_PROBE));
    int each = probes * 4L >= ids.size() ? 1 : Math.ceilDiv(ids.size(), Math.max(1, probes));
    return ids.stream()
        .map(IdHash::high)
        .distinct()
        .gather(Gatherers.windowFixed(each))
        .map(some -> new HashRange(some.getFirst(), some.getLast()))
        .toList();
  }

  /** The last entry that a batch has of each wanted id in a range. */
  private Map<IdHash, Integer> find(FileSource files, Probe probe) {
    Part part = parts.get(probe.part);
    Map<IdHash, Integer> found = new LinkedHashMap<>();
    IndexMerge.run(
        files,
        List.of(part.indexes.get(probe.batch)),
        probe.range,
        (id, _, position, latest) -> {
          if (latest && Collections.binarySearch(part.ids, id) >= 0) {
            found.put(id, position);
          }
        });
    return found;
  }
}
