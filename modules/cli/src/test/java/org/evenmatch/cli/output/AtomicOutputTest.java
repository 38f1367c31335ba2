package org.evenmatch.cli.output;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import jdk.jfr.Recording;
import jdk.jfr.consumer.RecordingFile;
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

  @ParameterizedTest
  @CsvSource({"out, u:12345:rw", "., d:u:12345:rw"})
  void keepsTheAccessControlListOfWhatItReplaces(String listed, String entry, @TempDir Path parent)
      throws IOException {
    assumeThat(Path.of("/usr/bin/setfacl")).exists();
    Path target = Files.createFile(parent.resolve("out"));
    Files.setPosixFilePermissions(target, PosixFilePermissions.fromString("rw-r-----"));
    assumeThat(output("setfacl", "-m", entry, parent.resolve(listed).toString())).isEmpty();
    String before = output("getfacl", "-p", target.toString());
    try (AtomicOutput output = AtomicOutput.file(target)) {
      output.publish();
    }
    assertThat(output("getfacl", "-p", target.toString())).isEqualTo(before);
  }

  private static String output(String... command) throws IOException {
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .start()
        .inputReader(UTF_8)
        .readAllAsString();
  }

  @Test
  void whatReplacesAReadOnlyFileCanBeWrittenFirst(@TempDir Path parent) throws IOException {
    Set<PosixFilePermission> readOnly = PosixFilePermissions.fromString("r--r--r--");
    Path target = Files.setPosixFilePermissions(Files.createFile(parent.resolve("out")), readOnly);
    try (AtomicOutput output = AtomicOutput.file(target)) {
      assertThat(Files.getPosixFilePermissions(output.path()))
          .contains(PosixFilePermission.OWNER_WRITE);
      output.publish();
    }
    assertThat(Files.getPosixFilePermissions(target)).isEqualTo(readOnly);
  }

  @Test
  void aNameThatWasNotUtf8IsRefused(@TempDir Path parent) {
    assertThatThrownBy(() -> AtomicOutput.file(parent.resolve("M\uFFFDnchen.csv")).close())
        .hasMessageContaining("not UTF-8");
  }

  @Test
  void theNewNameOutlastsAPowerCut(@TempDir Path parent) throws IOException {
    Path events = parent.resolve("events.jfr");
    try (Recording recording = new Recording();
        AtomicOutput output = AtomicOutput.file(parent.resolve("out"))) {
      recording.enable("jdk.FileForce").withoutThreshold();
      recording.start();
      output.publish();
      recording.dump(events);
    }

    assertThat(RecordingFile.readAllEvents(events))
        .map(event -> event.getString("path"))
        .contains(parent.toString());
  }
}
