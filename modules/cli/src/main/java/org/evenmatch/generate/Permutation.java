package org.evenmatch.generate;

/** A keyed shuffle of the numbers below a size, in constant memory: a Feistel network. */
final class Permutation {
  private static final int ROUNDS = 4;

  private final long size;
  private final long side;
  private final long key;

  Permutation(long size, long key) {
    this.size = size;
    this.side = (long) Math.ceil(Math.sqrt((double) size));
    this.key = key;
  }

  long forward(long value) {
    long left = value / side;
    long right = value % side;
    // The square is a little larger than the size, so go round again until the result is inside.
    do {
      for (int round = 0; round < ROUNDS; round++) {
        long sum = left + offset(round, right);
        left = right;
        right = sum < side ? sum : sum - side;
      }
    } while (left * side + right >= size);
    return left * side + right;
  }

  long backward(long value) {
    long left = value / side;
    long right = value % side;
    do {
      for (int round = ROUNDS - 1; round >= 0; round--) {
        long difference = right - offset(round, left);
        right = left;
        left = difference >= 0 ? difference : difference + side;
      }
    } while (left * side + right >= size);
    return left * side + right;
  }

  private long offset(int round, long half) {
    return Math.unsignedMultiplyHigh(SplitMix64.mix(key + half * ROUNDS + round), side);
  }
}
