package org.evenmatch.format;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.read.RecordFiles;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TemporaryFilesTest {
  /** A folder that is gone has no free space, while its open files could still be written. */
  @ParameterizedTest
  @ValueSource(strings = {"PAR1", "PK\3\4"})
  void anUploadThatRunsOutOfRoomIsRefusedAsSuchAndNotAsBadInput(String magic, @TempDir Path root) {
    Path temp = root.resolve("uploads");
    byte[] file = Arrays.copyOf(magic.getBytes(StandardCharsets.US_ASCII), 1 << 20);
    InputStream in =
        new ProxyInputStream(new ByteArrayInputStream(file)) {
          @Override
          protected void afterRead(int count) throws IOException {
            if (available() < file.length / 2 && Files.exists(temp)) {
              Files.move(temp, root.resolve("moved"));
            }
          }
        };

    assertThatThrownBy(
            () -> RecordFiles.read("a.parquet", in, ReadOptions.DEFAULT, temp, new Loaded(false)))
        .hasMessageContaining("must stay free")
        .extracting("kind")
        .isEqualTo(Failure.Kind.DISK_FULL);
  }
}
