package org.evenmatch.dataset.legacy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.HashRange;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.jspecify.annotations.Nullable;

/** Compares a batch's ids with those of the older rows that it would end by their hashes alone. */
public final class UncheckedRows implements IndexMerge.Visitor {
  private record Ending(int row, IdHash by) {}

  private final int[] starts;
  private final Map<Integer, List<Ending>> bySegment = new TreeMap<>();
  private @Nullable IdHash oldHash;
  private int oldPosition;

  private UncheckedRows(Batch old) {
    starts = old.segmentStarts();
  }

  /** Whether the batch would end a row of {@code old}, whose index lacks checks, by another id. */
  public static boolean mistakes(FileSource files, Batch old, Batch batch) {
    int slices = 1 + Math.min(old.rows(), batch.rows() + batch.deletions()) / IndexFile.MAX_ENTRIES;
    for (int slice = 0; slice < slices; slice++) {
      UncheckedRows rows = new UncheckedRows(old);
      IndexMerge.run(
          files, List.of(old.index(), batch.index()), 0, HashRange.slice(slice, slices), rows);
      for (Map.Entry<Integer, List<Ending>> segment : rows.bySegment.entrySet()) {
        Column ids = old.segments().get(segment.getKey()).read(files, _ -> false).ids();
        for (Ending ending : segment.getValue()) {
          int row = ending.row();
          if (!IdHash.of(ids.bytes(), ids.start(row), ids.length(row)).equals(ending.by())) {
            return true;
          }
        }
      }
    }
    return false;
  }

  @Override
  public void entry(IdHash id, int index, int position, boolean latest) {
    if (index == 0) {
      oldHash = id;
      oldPosition = position;
    } else if (latest
        && oldHash != null
        && oldHash.hasHashOf(id)
        && IndexFile.holdsRow(oldPosition)) {
      int row = IndexFile.row(oldPosition);
      int segment = Batch.segmentOf(starts, row);
      bySegment
          .computeIfAbsent(segment, _ -> new ArrayList<>())
          .add(new Ending(row - starts[segment], id));
    }
  }
}
