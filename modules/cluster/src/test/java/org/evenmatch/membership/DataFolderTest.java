package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class DataFolderTest {
  @TempDir private Path dir;

  @Test
  void onlyItsOwnerCanOpenANewFolder(@TempDir Path parent) throws IOException {
    try (DataFolder folder = DataFolder.open(parent.resolve("a/b"))) {
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.path())))
          .isEqualTo("rwx------");
    }
  }

  @Test
  void theRecordsArePrivateInAFolderThatWasLeftOpen() throws IOException {
    Path store = Files.createDirectory(dir.resolve("store"));
    for (Path open : List.of(dir, store)) {
      Files.setPosixFilePermissions(open, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    try (DataFolder folder = DataFolder.open(dir)) {
      for (String part : List.of("store", "raft")) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder.part(part))))
            .isEqualTo("rwx------");
      }
    }
  }

  @Test
  void aFailingDiskIsWorthAnotherStartButAWrongPathIsNot() throws IOException {
    // Reading this gives EIO.
    Files.createSymbolicLink(dir.resolve("identity"), Path.of("/proc/self/mem"));

    assertThatThrownBy(() -> DataFolder.open(dir))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    assertThatThrownBy(() -> DataFolder.open(dir.resolve("lock/data")))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.BAD_INPUT);
  }

  @Test
  void keepsItsNodeAndItsFirstCluster() {
    String id;
    try (DataFolder folder = DataFolder.open(dir)) {
      id = folder.nodeId();
      folder.adopt(Hello.of("abc"), "a seed");
      assertThatThrownBy(() -> DataFolder.open(dir)).hasMessageContaining("another node");
    }
    try (DataFolder folder = DataFolder.open(dir)) {
      assertThat(folder.nodeId()).isEqualTo(id);
      assertThatThrownBy(() -> folder.adopt(Hello.of("def"), "a seed"))
          .hasMessageContainingAll("a seed belongs to cluster def", "cluster abc");
    }
  }

  @Test
  void takesOverAFolderOfTheFirstRelease() throws IOException {
    Files.writeString(dir.resolve("identity"), "format=1\nscoring=1\ncluster=abc\nnode=def\n");
    try (DataFolder folder = DataFolder.open(dir)) {
      assertThat(folder.nodeId()).isEqualTo("def");
      assertThatThrownBy(() -> folder.check(new Hello("abc", 1, 1), "an old node"))
          .hasMessageContaining("an old node has format version 1");
      assertThat(dir.resolve("identity")).content().startsWith("format=1\n");
      folder.raiseFormat(Hello.FORMAT);
    }
    assertThat(dir.resolve("identity"))
        .hasContent("format=" + Hello.FORMAT + "\nscoring=1\ncluster=abc\nnode=def\n");
  }

  @Test
  void takesOverAnOlderFolderWhereNoFileCanBeMade() throws IOException {
    Files.writeString(dir.resolve("identity"), "format=4\nscoring=1\ncluster=abc\nnode=def\n");
    Files.createDirectories(dir.resolve("partial-identity/in-the-way"));
    try (DataFolder folder = DataFolder.open(dir)) {
      folder.raiseFormat(Hello.FORMAT);
    }
    assertThat(dir.resolve("identity"))
        .hasContent("format=" + Hello.FORMAT + "\nscoring=1\ncluster=abc\nnode=def\n");
  }

  @Test
  void refusesOtherVersionsAndDamage() throws IOException {
    Files.writeString(dir.resolve("identity"), "format=99\nscoring=1\ncluster=abc\nnode=def\n");
    assertThatThrownBy(() -> DataFolder.open(dir)).hasMessageContaining("format version 99");

    Files.writeString(dir.resolve("identity"), "format=1\nscor");
    assertThatThrownBy(() -> DataFolder.open(dir)).hasMessageContaining("is damaged");
  }

  @Test
  void theFilesBesideThePartsArePrivateToo() throws IOException {
    Path older = Files.createFile(dir.resolve("checkpoint"));
    Files.setPosixFilePermissions(older, PosixFilePermissions.fromString("rw-r--r--"));
    try (DataFolder folder = DataFolder.open(dir)) {
      folder.disk().step();
      SyncedFiles.write(dir.resolve("newer"), new byte[1]);
      for (String name : List.of("checkpoint", "newer", "probe")) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.resolve(name))))
            .isEqualTo("rw-------");
      }
    }
  }
}
