package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DiskSpaceTest {
  @ParameterizedTest
  @CsvSource({"200000000, 10000000", "1000000000000, 536870912"})
  void aWriteMustLeaveTheReserve(long total, long reserve) {
    DiskSpace space = new DiskSpace(total, reserve + 100);
    space.require(100);
    assertThatThrownBy(() -> space.require(101))
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.DISK_FULL))
        .hasMessageContaining("101 more are needed and %,d must stay free".formatted(reserve));
  }

  @Test
  void blocksThatDoNotCountAsFreeAreRoomIfTheyCanBeWritten(@TempDir Path folder)
      throws IOException {
    DiskSpace onlyReserved = new DiskSpace(1 << 30, 0);

    assertThat(onlyReserved.takes(folder, 64 << 10)).isTrue();
    assertThat(folder).isEmptyDirectory();
    Files.createDirectory(folder.resolve("trial"));
    assertThat(onlyReserved.takes(folder, 64 << 10)).isFalse();
  }
}
