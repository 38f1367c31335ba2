package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.List;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        .content()
        .matches("format=" + Hello.FORMAT + "\nscoring=1\ncluster=abc\nnode=def\ncheck=.{8}\n");
    DataFolder.open(dir).close();
  }

  @Test
  void takesOverAnOlderFolderWhereNoFileCanBeMade() throws IOException {
    Files.writeString(dir.resolve("identity"), "format=4\nscoring=1\ncluster=abc\nnode=def\n");
    Files.createDirectories(dir.resolve("partial-identity/in-the-way"));
    try (DataFolder folder = DataFolder.open(dir)) {
      folder.raiseFormat(Hello.FORMAT);
    }
    assertThat(dir.resolve("identity"))
        .content()
        .matches("format=" + Hello.FORMAT + "\nscoring=1\ncluster=abc\nnode=def\ncheck=.{8}\n");
    DataFolder.open(dir).close();
  }

  @Test
  void refusesOtherVersionsAndDamage() throws IOException {
    Files.writeString(dir.resolve("identity"), "format=99\nscoring=1\ncluster=abc\nnode=def\n");
    assertThatThrownBy(() -> DataFolder.open(dir)).hasMessageContaining("format version 99");

    Files.writeString(dir.resolve("identity"), "format=1\nscor");
    assertThatThrownBy(() -> DataFolder.open(dir)).hasMessageContaining("is damaged");
  }

  @Test
  void everyFlippedBitAndEveryCutInTheIdentityIsRefused() throws IOException {
    try (DataFolder folder = DataFolder.open(dir)) {
      folder.assume(Member.Role.COMPUTE);
      folder.restore("abc", "def", 7);
    }
    Path identity = dir.resolve("identity");
    byte[] whole = Files.readAllBytes(identity);
    for (int bit = 0; bit < Byte.SIZE * whole.length; bit++) {
      byte[] flipped = whole.clone();
      flipped[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      for (byte[] damaged : List.of(flipped, Arrays.copyOf(whole, bit / Byte.SIZE))) {
        Files.write(identity, damaged);
        assertThatThrownBy(() -> DataFolder.open(dir)).hasMessageContaining("identity is damaged");
      }
    }
  }

  @Test
  void aDamagedLastLineOfAnOlderIdentityIsRefused() throws IOException {
    Files.writeString(
        dir.resolve("identity"), "format=7\nscoring=1\ncluster=abc\nnode=def\nrole=compuue\n");

    assertThatThrownBy(() -> DataFolder.open(dir)).hasMessageContaining("is damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ancestry", "seen", "place"})
  void aFileThatCannotBeReadIsNotTakenForNone(String name) throws IOException {
    try (DataFolder folder = DataFolder.open(dir)) {
      folder.ancestry().follow(Ancestry.NONE.reaching(new Ancestry.Position(1, 50)));
    }
    Files.deleteIfExists(dir.resolve(name));
    Files.createSymbolicLink(dir.resolve(name), Path.of("/proc/self/mem"));

    assertThatThrownBy(
            () -> {
              try (DataFolder folder = DataFolder.open(dir)) {
                FolderPlace.take(folder, "a", List.of("a"), "", false);
              }
            })
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW)
        .hasMessageContaining(name);
  }

  @Test
  void aFailedListingIsNotTakenForNoFiles() throws IOException {
    try (DataFolder folder = DataFolder.open(dir)) {
      Path files = folder.part("store").resolve("files");
      assertThat(folder.storedFiles()).isEmpty();
      Files.createSymbolicLink(files, files);

      assertThatThrownBy(folder::storedFiles)
          .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
    }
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
