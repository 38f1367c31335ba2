package org.evenmatch.analysis;

/** Classes of block sizes: one for each small size, and then four for each doubling. */
public final class SizeClass {
  /** For a block up to this size, a long can hold a bit for each member. */
  public static final int SMALL = Long.SIZE;

  public static final int COUNT = of(Integer.MAX_VALUE) + 1;

  private SizeClass() {}

  public static int of(int size) {
    if (size <= SMALL) {
      return size;
    }
    int doublings = 31 - Integer.numberOfLeadingZeros(size);
    int quarter = (size >>> (doublings - 2)) & 3;
    return SMALL + 1 + (doublings - 6) * 4 + quarter;
  }
}
