package org.evenmatch.match;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.match.RoundNights.Shape;
import org.evenmatch.match.RoundNights.Version;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Later jobs on a source that is smaller than the count of all keyless records. */
class KeyWitnessesTest {
  private static final Optional<Version> KEYLESS = Optional.of(new Version(Map.of()));
  private static final Optional<Version> KEYED =
      Optional.of(new Version(Map.of("work", List.of("w"))));
  private static final String NAME = KeylessSources.nameOf("s");

  private final MemoryFiles files = new MemoryFiles();
  private final LocalFlows flows = new LocalFlows(2, files);
  @TempDir Path scratch;

  @Test
  void aDeletionFromASourceWithFewKeylessRecordsReadsNothing() {
    RoundNights nights = begin(row -> row % 4 == 1 ? KEYLESS : KEYED);
    nights.load("s", rows("s", IntStream.of(0, 7), _ -> Optional.empty()));
    assertThat(nights.next(flows).findings().keyless().names()).doesNotContain(NAME);
    assertThat(nights.stages).doesNotContain("change-witnesses", "keyless-settle");
  }

  /** A batch without a source may have ended any of its rows, as far as their counts tell. */
  @Test
  void aDeletionDoesNotReadTheIdsOfItsSource() {
    RoundNights nights = new RoundNights(Shape.PLAIN, new Random(3), 20, files, scratch);
    nights.load(null, rows("r", IntStream.range(0, 60), _ -> KEYED));
    nights.load("s", rows("s", IntStream.range(0, 40), row -> row == 39 ? KEYLESS : KEYED));
    nights.first(flows, keys -> keys);
    nights.load("s", rows("s", IntStream.of(0, 7), _ -> Optional.empty()));

    assertThat(nights.next(flows).findings().keyless().names()).doesNotContain(NAME);
    assertThat(nights.stages).contains("change-witnesses").doesNotContain("keyless-settle");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void aSourceIsNamedExactlyWhileNoLiveRecordHasAKey(int keyed) {
    RoundNights nights = begin(row -> row < keyed ? KEYED : KEYLESS);
    Random random = new Random(keyed);

    for (int row = 0; row < keyed; row++) {
      Optional<Version> end = random.nextBoolean() ? KEYLESS : Optional.empty();
      nights.load(random.nextInt(3) == 0 ? null : "s", rows("s", IntStream.of(row), _ -> end));

      assertThat(nights.next(flows).findings().keyless().names().contains(NAME))
          .isEqualTo(row == keyed - 1);
    }
  }

  private RoundNights begin(IntFunction<Optional<Version>> versions) {
    RoundNights nights = new RoundNights(Shape.PLAIN, new Random(3), 20, files, scratch);
    nights.load("s", rows("s", IntStream.range(0, 40), versions));
    nights.load("t", rows("t", IntStream.range(0, 60), _ -> KEYLESS));
    nights.first(flows, keys -> keys);
    return nights;
  }

  private static Map<String, Optional<Version>> rows(
      String source, IntStream numbers, IntFunction<Optional<Version>> versions) {
    Map<String, Optional<Version>> rows = new TreeMap<>();
    numbers.forEach(row -> rows.put("%s:%02d".formatted(source, row), versions.apply(row)));
    return rows;
  }
}
