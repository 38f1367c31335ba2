package org.evenmatch.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

class OwnedPairsTest {
  static IntStream seeds() {
    return IntStream.range(0, 100);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void countsEachTileLikeALoopOverItsPairs(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int size = 2 + random.nextInt(400);
    int keyRange = 1 + random.nextInt(size);
    List<Set<Integer>> keys = new ArrayList<>();
    EarlierKeysBuilder builder = new EarlierKeysBuilder();
    for (int row = 0; row < size; row++) {
      keys.add(
          random
              .doubles(random.nextInt(4))
              .mapToObj(x -> (int) (x * x * x * keyRange))
              .collect(Collectors.toSet()));
      keys.getLast().stream().sorted().forEach(builder::add);
      builder.endRow();
    }
    int subBlock = 1 + random.nextInt(size);
    long[] expected = new long[OwnedPairs.tileIndex(0, Math.ceilDiv(size, subBlock))];
    for (int left = 0; left < size; left++) {
      for (int right = left + 1; right < size; right++) {
        if (Collections.disjoint(keys.get(left), keys.get(right))) {
          expected[OwnedPairs.tileIndex(left / subBlock, right / subBlock)]++;
        }
      }
    }

    EarlierKeys all = builder.build();
    int[] order = IntStream.range(0, size).toArray();
    IntFunction<EarlierKeys> part =
        number -> all.select(order, number * subBlock, Math.min(size, (number + 1) * subBlock));
    for (int column = 0; column * subBlock < size; column++) {
      EarlierKeys right = part.apply(column);
      for (int row = 0; row <= column; row++) {
        EarlierKeys left = part.apply(row);
        long pairs = expected[OwnedPairs.tileIndex(row, column)];
        assertThat(row == column ? OwnedPairs.within(right) : OwnedPairs.between(left, right))
            .isEqualTo(pairs);
        if (left.sets() != null && right.sets() != null) {
          assertThat(
                  row == column ? right.sets().pairsWithin() : left.sets().pairsWith(right.sets()))
              .isEqualTo(pairs);
        }
      }
    }
    assertThat(OwnedPairs.within(all)).isEqualTo(Arrays.stream(expected).sum());
  }

  @ParameterizedTest
  @CsvSource({"46342, 1073767311", "65537, 2147516416", "400000, 79999800000"})
  void totalsDoNotOverflow(int size, long pairs) {
    EarlierKeys none = new EarlierKeys(size, new int[size + 1], new int[0]);
    assertThat(OwnedPairs.within(none)).isEqualTo(pairs);
    assertThat(none.sets().pairsWithin()).isEqualTo(pairs);
  }
}
