package org.evenmatch.files;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FileRefsTest {
  private record Nested(
      FileRange range,
      Map<FileRef, List<Object>> map,
      FileRef[][] array,
      Optional<FileRef> optional,
      FileRef absent,
      int[][] numbers)
      implements FileList {}

  private static class Base {
    final FileRef inherited = file(2);
  }

  private static final class Derived extends Base {}

  @Test
  void findsFilesAtAnyDepth() {
    Nested value =
        new Nested(
            new FileRange(file(0), 0, 1),
            Map.of(file(1), List.of("text", BigDecimal.ONE, TimeUnit.DAYS, true, new Derived())),
            new FileRef[][] {{file(3)}, {}},
            Optional.of(file(4)),
            null,
            new int[][] {{1}});

    assertThat(value.files())
        .isEqualTo(IntStream.range(0, 5).mapToObj(FileRefsTest::file).toList())
        .contains(new Derived().inherited);
  }

  @Test
  void aFileCountsOnceWhateverItsHolders() {
    assertThat(FileRefs.bytesIn(file(1), List.of(file(1).with("a"), file(2)), null)).isEqualTo(23);
  }

  @Test
  void aValueThatMayHideAFileIsRefused() {
    assertThatThrownBy(() -> FileRefs.in(new AtomicReference<>(file(1))))
        .hasMessageContaining("AtomicReference");
  }

  private static FileRef file(int number) {
    return new FileRef("f" + number, 10 + number, List.of());
  }
}
