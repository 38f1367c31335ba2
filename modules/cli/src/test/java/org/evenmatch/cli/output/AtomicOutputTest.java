package org.evenmatch.cli.output;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AtomicOutputTest {
  @ParameterizedTest
  @CsvSource({"true, rwx------", "true, rwxrwx---", "false, rw-------", "false, rw-rw----"})
  void keepsThePermissionsOfWhatItReplaces(boolean folder, String mode, @TempDir Path parent)
      throws IOException {
    Path target = parent.resolve("out");
    Set<PosixFilePermission> permissions = PosixFilePermissions.fromString(mode);
    Files.setPosixFilePermissions(
        folder ? Files.createDirectory(target) : Files.createFile(target), permissions);
    try (AtomicOutput output = folder ? AtomicOutput.folder(target) : AtomicOutput.file(target)) {
      assertThat(Files.getPosixFilePermissions(output.path())).isEqualTo(permissions);
      output.publish();
    }
    assertThat(Files.getPosixFilePermissions(target)).isEqualTo(permissions);
  }

  @Test
  void aSharedFolderStillGivesItsFilesItsGroup(@TempDir Path parent) throws IOException {
    Path target = Files.createDirectory(parent.resolve("out"));
    Files.setAttribute(target, "unix:mode", 02770);
    Object mode = Files.getAttribute(target, "unix:mode");
    try (AtomicOutput output = AtomicOutput.folder(target)) {
      assertThat(Files.getAttribute(output.path(), "unix:mode")).isEqualTo(mode);
    }
  }
}
