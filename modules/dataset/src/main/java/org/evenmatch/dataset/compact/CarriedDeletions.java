package org.evenmatch.dataset.compact;

import java.util.List;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.files.FileSink;
import org.jspecify.annotations.Nullable;

/**
 * Collects the deletions that a merge keeps: those that no later entry overrides. An unchecked one
 * stays even then, as the later entry may be of another id with its hash. It goes only if it would
 * end a live row of a batch that the merge moves it past.
 */
final class CarriedDeletions implements IndexMerge.Visitor {
  private final List<Boolean> merged;
  private final IndexWriter unchecked;
  private final IndexWriter checked;

  /** An unchecked deletion whose hash may have more entries. */
  private @Nullable IdHash pending;

  private int count;

  /** {@code merged} tells for each index whether it is an input of the merge. */
  CarriedDeletions(List<Boolean> merged, FileSink spool) {
    this.merged = merged;
    unchecked = new IndexWriter(spool, 0);
    checked = new IndexWriter(spool, 0);
  }

  @Override
  public void entry(IdHash id, int index, int position, boolean latest) {
    if (pending != null && !pending.hasHashOf(id)) {
      keepPending();
    }
    boolean isRow = IndexFile.holdsRow(position);
    boolean isInput = merged.get(index);
    if (!id.isChecked()) {
      pending = isInput && !isRow ? id : null;
    } else if (latest && isInput && !isRow) {
      keep(id, checked);
    } else if (latest && !isInput && isRow) {
      pending = null;
    }
  }

  /** Sorted runs, the unchecked first. They must precede the merge's rows, or they end them. */
  List<List<IndexFile>> finish() {
    keepPending();
    return List.of(unchecked.finish(), checked.finish());
  }

  int count() {
    return count;
  }

  private void keepPending() {
    if (pending != null) {
      keep(pending, unchecked);
      pending = null;
    }
  }

  private void keep(IdHash id, IndexWriter run) {
    run.add(id, IndexFile.deletionPosition(0));
    count++;
  }
}
