package org.evenmatch.dataset.index;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileSource;

/** Merges a hash range of several indexes, which brings the entries of each id together. */
public final class IndexMerge {
  public static final int NONE = -1;

  private static final int BUFFER_BYTES = 4 << 20;
  private static final int READS_AT_ONCE = 16;
  private static final int FEW_INDEXES = 12;
  private static final int STEPS = 16;

  /**
   * Takes the ids in ascending order, and an id's entries from the oldest to the latest. Only an
   * unchecked entry that is not the latest may come early.
   */
  public interface Visitor {
    /** {@code latest} marks the last entry of its id, which is the one that counts. */
    void entry(IdHash id, int index, int position, boolean latest);
  }

  private record Entry(IdHash id, int rank, int position) {}

  private IndexMerge() {}

  /** Merges indexes that are listed from the oldest to the latest. */
  public static void run(
      FileSource files, List<List<IndexFile>> indexes, HashRange range, Visitor visitor) {
    run(files, indexes, NONE, range, visitor);
  }

  /**
   * The same, but it may pass over the ids that only one index has.
   *
   * @param skimmed the place of that index, or {@link #NONE}
   */
  public static void run(
      FileSource files,
      List<List<IndexFile>> indexes,
      int skimmed,
      HashRange range,
      Visitor visitor) {

    int bufferBytes = BUFFER_BYTES / Math.max(1, indexes.size());
    List<IndexCursor> cursors =
        IntStream.range(0, indexes.size())
            .mapToObj(rank -> new IndexCursor(files, indexes.get(rank), range, rank, bufferBytes))
            .toList();
    if (cursors.isEmpty()) {
      return;
    }
    // Look-ups of single hashes run side by side already.
    int atOnce = range.first() == range.last() && cursors.size() <= FEW_INDEXES ? 1 : READS_AT_ONCE;
    LoserTree tree = new LoserTree(Parallel.map(cursors, atOnce, IndexCursor::advance));
    for (long lastHash = Long.MIN_VALUE; !tree.winner().ended; ) {
      lastHash = mergeSome(tree, skimmed, lastHash, visitor);
    }
  }

  /**
   * Goes on after the entry with the given hash, and returns the hash of the last one taken. One
   * loop over all entries would end before the JVM had optimized it.
   */
  private static long mergeSome(LoserTree tree, int skimmed, long hash, Visitor visitor) {
    long lastHash = hash;
    for (int step = 0; step < STEPS && !tree.winner().ended; step++) {
      if (tree.winner().rank == skimmed && tree.winner().high > lastHash && tree.skipLead()) {
        continue;
      }
      Entry entry = take(tree);
      lastHash = entry.id().high();
      boolean lastOfId = !isAt(tree, entry.id());
      if (lastOfId && !entry.id().isChecked()) {
        mergeUnchecked(entry, tree, visitor);
      } else {
        give(entry, lastOfId, visitor);
      }
    }
    return lastHash;
  }

  /**
   * Gives the latest unchecked entry of a hash, and the checked ones that sort after it. It counts
   * as an entry of each of their ids.
   */
  private static void mergeUnchecked(Entry unchecked, LoserTree tree, Visitor visitor) {
    boolean overridden = false;
    while (!tree.winner().ended && tree.winner().id.hasHashOf(unchecked.id())) {
      Entry entry = take(tree);
      boolean isLater = entry.rank() >= unchecked.rank();
      if (isLater && !overridden) {
        give(unchecked, false, visitor);
        overridden = true;
      }
      give(entry, isLater && !isAt(tree, entry.id()), visitor);
    }
    if (!overridden) {
      give(unchecked, true, visitor);
    }
  }

  private static Entry take(LoserTree tree) {
    IndexCursor first = tree.winner();
    Entry entry = new Entry(first.id, first.rank, first.position);
    tree.advance();
    return entry;
  }

  private static boolean isAt(LoserTree tree, IdHash id) {
    return !tree.winner().ended && tree.winner().id.compareTo(id) == 0;
  }

  private static void give(Entry entry, boolean latest, Visitor visitor) {
    visitor.entry(entry.id(), entry.rank(), entry.position(), latest);
  }
}
