package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HuffmanTest {
  @Test
  void withoutALimitItCostsWhatMergingTheLightestTwoDoes() {
    Random random = new Random(1);
    for (int symbols = 2; symbols < 60; symbols++) {
      long[] weights = random.longs(symbols, 1, 1000).toArray();
      PriorityQueue<Long> trees = new PriorityQueue<>(Arrays.stream(weights).boxed().toList());
      long cost = 0;
      while (trees.size() > 1) {
        long merged = trees.remove() + trees.remove();
        cost += merged;
        trees.add(merged);
      }
      byte[] lengths = Huffman.lengths(weights, 24);
      assertThat(IntStream.range(0, symbols).mapToLong(s -> weights[s] * lengths[s]).sum())
          .isEqualTo(cost);
    }
  }

  @Test
  void limitedCodesBeginEveryStringOfBitsOnce() {
    long[] weights = IntStream.range(0, 30).mapToLong(s -> s % 7 == 0 ? 0 : 1L << s).toArray();
    byte[] lengths = Huffman.lengths(weights, 6);
    int[] codes = Huffman.codes(lengths);
    int[] begun = new int[1 << 6];
    for (int symbol = 0; symbol < weights.length; symbol++) {
      assertThat(lengths[symbol] == 0).isEqualTo(weights[symbol] == 0);
      for (int bits = codes[symbol];
          lengths[symbol] > 0 && bits < 64;
          bits += 1 << lengths[symbol]) {
        begun[bits]++;
      }
    }
    assertThat(begun).containsOnly(1);
  }

  @Test
  void aSoleSymbolTakesOneBit() {
    assertThat(Huffman.lengths(new long[] {0, 5}, 3)).containsExactly(0, 1);
    assertThat(Huffman.lengths(new long[2], 3)).containsExactly(0, 0);
  }
}
