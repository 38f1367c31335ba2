package org.evenmatch.table;

import java.util.List;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;

/**
 * Tells an update whether {@link LayerFold}s run beside it, and what the last one has written.
 *
 * @param largeRows layers of so many rows are left to them
 */
public record FoldedLayers(long largeRows, List<Merged> merged) {
  /** A layer of so many rows takes too long for a round to merge. */
  public static final long LARGE_ROWS = 1 << 17;

  /** No folds run, so an update merges all that is due. */
  public static final FoldedLayers NEVER = new FoldedLayers(Long.MAX_VALUE, List.of());

  /** Folds run, but none has anything new. */
  public static final FoldedLayers NOT_YET = new FoldedLayers(LARGE_ROWS, List.of());

  /** If no fold is adopted, an update merges a table itself once it has so many layers. */
  private static final int MOST_LAYERS = 24;

  /** Some layers, and the one that takes their place. */
  public record Merged(LayerMerge merge, SortedTable written) {
    /** A table that does not have those layers stays as it is. */
    public LayeredTable applyTo(LayeredTable table) {
      return merge.appliesTo(table) ? merge.applyTo(table, written) : table;
    }
  }

  /** Reads what a fold has committed. The run that adopts it has that fold as an input. */
  public static FoldedLayers read(FileSource files, FileRef file) {
    return Wire.decode(files.read(file), FoldedLayers.class);
  }

  public LayeredTable applyTo(LayeredTable table) {
    LayeredTable next = table;
    for (Merged each : merged) {
      next = each.applyTo(next);
    }
    return next;
  }

  /** The layers that an update writes together with about so many new rows. */
  public LayerMerge forUpdate(LayeredTable table, long newRows) {
    return LayerMerge.forUpdate(table, newRows, leftFrom(table, largeRows));
  }

  /** The rows from which an update leaves a layer of a table to a fold. */
  public static long leftFrom(LayeredTable table, long largeRows) {
    return table.overlays().size() < MOST_LAYERS ? largeRows : Long.MAX_VALUE;
  }
}
