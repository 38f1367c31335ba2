package org.evenmatch.score;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The places with high scores in a page that is fresh from the scorer, so that a scan for only
 * those decodes nothing. They are never stored.
 */
public final class KeptPlaces {
  /** The bytes of a place. */
  private static final int BYTES = 2 * Integer.BYTES;

  /** Kept places take at most so many times the bytes of their page. */
  private static final int MOST_GROWTH = 3;

  /** For each of the page's outcomes, whether all its places are kept. */
  private final boolean[] isKept;

  private final int[] places;
  private final int[] indexes;

  private KeptPlaces(boolean[] isKept, int[] places, int[] indexes) {
    this.isKept = isKept;
    this.places = places;
    this.indexes = indexes;
  }

  /** Scans the kept places, unless others are wanted too. Tells whether it did. */
  boolean scan(boolean[] wanted, CodePage.RunVisitor visitor) {
    for (int index = 0; index < isKept.length; index++) {
      if (wanted[index] && !isKept[index]) {
        return false;
      }
    }
    for (int i = 0; i < places.length; i++) {
      if (wanted[indexes[i]]) {
        visitor.accept(places[i], places[i] + 1, indexes[i]);
      }
    }
    return true;
  }

  /** Collects one page's places, and gives up when they are too many. */
  static final class Builder {
    private final long mostPlaces;
    private final IntArrayList places = new IntArrayList();
    private final IntArrayList labels = new IntArrayList();

    Builder(long mostBytes) {
      mostPlaces = mostBytes / BYTES;
    }

    boolean hasRoom() {
      return places.size() <= mostPlaces;
    }

    /** The label stands for the place's outcome, which has no index yet. */
    void add(int place, int label) {
      places.add(place);
      labels.add(label);
    }

    void clear() {
      places.clear();
      labels.clear();
    }

    @Nullable KeptPlaces build(int[] indexOfLabel, boolean[] isKept, int pageBytes) {
      if (places.size() > Math.min(mostPlaces, (long) MOST_GROWTH * pageBytes / BYTES)) {
        return null;
      }
      int[] indexes = labels.toIntArray();
      for (int i = 0; i < indexes.length; i++) {
        indexes[i] = indexOfLabel[indexes[i]];
      }
      return new KeptPlaces(isKept, places.toIntArray(), indexes);
    }
  }
}
