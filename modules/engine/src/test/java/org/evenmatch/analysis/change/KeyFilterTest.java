package org.evenmatch.analysis.change;

import static org.assertj.core.api.Assertions.assertThat;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeyFilterTest {
  /** Big keys 1 and 2 are stored, and 0 and 3 are not. */
  private static final NumberedKeys NUMBERED =
      new NumberedKeys(new boolean[] {false, true, true, false});

  @ParameterizedTest
  @CsvSource({"1, 5000", "7, 701", "64, 77"})
  void passesEveryChangedKeyAndFewOthers(int slices, int words) {
    int[] changed = new Random(slices).ints(5000).toArray();
    KeyFilter filter = filter(slices, words, changed);
    assertThat(filter.hits(changed).cardinality()).isEqualTo(changed.length);
    assertThat(filter.hits(new Random(0).ints(100_000).toArray()).cardinality()).isLessThan(50);
  }

  @Test
  void aStoredBlockCoversOnlyTheKeysThatOwnPairsAfterIt() {
    KeyFilter filter = filter(2, 100, 0, 1, 3, 500);
    assertThat(passing(filter, 0, 1, 3, 500)).containsExactly(0);
    assertThat(passing(filter, 0, 2, 3, 500)).containsExactly(0, 3, 500);
  }

  @Test
  void noOtherKeyHasTheNumberOfABigOne() {
    assertThat(KeyHashes.of(7L << 32 | 2, -1, 4)).isGreaterThanOrEqualTo(4);
    assertThat(KeyHashes.of(2, 4, 4)).isGreaterThanOrEqualTo(4);
    assertThat(KeyHashes.of(99, 2, 4)).isEqualTo(2);
  }

  private static int[] passing(KeyFilter filter, int... keys) {
    return Arrays.stream(keys).filter(key -> filter.passes(key, keys, 0, keys.length)).toArray();
  }

  /** The filter of one changed record. */
  private static KeyFilter filter(int slices, int words, int... keys) {
    List<Int2IntOpenHashMap> sent = Stream.generate(Int2IntOpenHashMap::new).limit(slices).toList();
    FilterWork.send(
        keys,
        0,
        keys.length,
        NUMBERED,
        slices,
        (slice, bytes, offset, length) -> {
          ByteReader in = new ByteReader(bytes, offset, length);
          sent.get(slice).put(in.readInt(), in.readInt());
        });
    MemoryFiles files = new MemoryFiles();
    List<FileRef> saved =
        sent.stream().map(covers -> files.save(KeyFilter.slice(covers, slices, words))).toList();
    return new KeyFilter(new KeyFilter.Stored(NUMBERED, saved, true), files);
  }
}
