package org.evenmatch.dataset.compact;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.index.IndexFile;
import org.evenmatch.dataset.index.IndexMerge;
import org.evenmatch.dataset.index.IndexWriter;
import org.evenmatch.files.FileSink;
import org.jspecify.annotations.Nullable;

/**
 * Collects the deletions that a merge keeps: those that no later entry overrides. An unchecked one
 * stays even then, as the later entry may be of another id with its hash. But it would end a live
 * row of a batch that the merge moves it past. There it is <em>split</em> into a checked deletion
 * for each id that it ends, which the indexes must show.
 */
final class CarriedDeletions implements IndexMerge.Visitor {
  private final List<Boolean> merged;
  private final IndexWriter unchecked;
  private final IndexWriter checked;
  private final IndexWriter split;

  // What the entries of one hash have shown so far.
  private @Nullable IdHash hash;
  private @Nullable IdHash pending;
  private boolean passesLiveRow;

  /** The ids whose entries all precede an unchecked one, in ascending order. */
  private final List<IdHash> ended = new ArrayList<>();

  private boolean splitAny;
  private int count;

  /** {@code merged} tells for each index whether it is an input of the merge. */
  CarriedDeletions(List<Boolean> merged, FileSink spool) {
    this.merged = merged;
    unchecked = new IndexWriter(spool, 0);
    checked = new IndexWriter(spool, 0);
    split = new IndexWriter(spool, 0);
  }

  @Override
  public void entry(IdHash id, int index, int position, boolean latest) {
    if (hash != null && !hash.hasHashOf(id)) {
      endHash();
    }
    hash = id;
    boolean isRow = IndexFile.holdsRow(position);
    boolean isInput = merged.get(index);
    if (!id.isChecked()) {
      // An input's row gets a check, and then overrides the deletion only for its own id.
      pending = !isInput ? null : isRow ? pending : id;
      return;
    }
    if (!ended.isEmpty() && ended.getLast().equals(id)) {
      ended.removeLast();
    }
    if (!latest) {
      ended.add(id);
    } else if (isInput && !isRow) {
      keep(id, checked);
    } else if (!isInput && isRow) {
      passesLiveRow = true;
    }
  }

  /** Whether it has split a deletion. Call it after the last entry. */
  boolean splitAny() {
    endHash();
    return splitAny;
  }

  /** Sorted runs, the unchecked first. They must precede the merge's rows, or they end them. */
  List<List<IndexFile>> finish() {
    endHash();
    return List.of(unchecked.finish(), checked.finish(), split.finish());
  }

  int count() {
    return count;
  }

  private void endHash() {
    if (pending != null && passesLiveRow) {
      splitAny = true;
      ended.forEach(id -> keep(id, split));
    } else if (pending != null) {
      keep(pending, unchecked);
    }
    pending = null;
    passesLiveRow = false;
    ended.clear();
  }

  private void keep(IdHash id, IndexWriter run) {
    run.add(id, IndexFile.deletionPosition(0));
    count++;
  }
}
