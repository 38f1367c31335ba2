package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.file.PathUtils;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.RestoredFolders;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FolderPlaceTest {
  @TempDir private Path dir;
  private String zone = "";

  @BeforeEach
  void copyAFolderThatHasRun() throws IOException {
    start("original", "a", "a b c", false);
    PathUtils.copyDirectory(dir.resolve("original"), dir.resolve("copy"));
  }

  @Test
  void aCopyWithOtherSettingsIsRefused() {
    assertThatThrownBy(() -> start("copy", "a", "a x y", false))
        .hasMessageContaining("cluster restore");
    assertThatThrownBy(() -> start("copy", "x", "a b c", false)).hasMessageContaining("--moved");
  }

  @Test
  void aDiskThatWasPutBackStarts() {
    assertThatCode(() -> start("copy", "a", "c b a d", false)).doesNotThrowAnyException();
  }

  /** An image has the original's inodes and times. */
  @Test
  void aDiskImageWithOtherSettingsIsRefused() {
    assertThatThrownBy(() -> start("original", "x", "a b c", false))
        .hasMessageContaining("--moved");
    assertThatThrownBy(() -> start("original", "a", "a x y", false))
        .hasMessageContaining("--moved");
  }

  @Test
  void theNoteOfFormat7Counts() throws IOException {
    Map<String, Object> note = Map.of("lock", "1 2", "address", "a", "seeds", List.of("a"));
    Files.write(dir.resolve("copy/place"), Wire.encode(note));

    assertThatThrownBy(() -> start("copy", "x", "a", false)).hasMessageContaining("last ran at a");
  }

  @Test
  void aDamagedNoteIsNotTakenForAnotherPlace() throws IOException {
    Path place = dir.resolve("original/place");
    byte[] whole = Files.readAllBytes(place);
    for (int at = 0; at < whole.length; at++) {
      byte[] damaged = whole.clone();
      damaged[at] ^= 1;
      Files.write(place, damaged);
      assertThatCode(() -> start("original", "a", "a b c", false)).doesNotThrowAnyException();
    }
  }

  @Test
  void aZoneIsNotLeftByAMissingOption() {
    zone = "east";
    start("original", "a", "a b c", false);
    zone = "west";
    start("original", "a", "a b c", false);
    zone = "";
    assertThatThrownBy(() -> start("original", "a", "a b c", false))
        .hasMessageContainingAll("west", "--zone");
    start("original", "a", "a b c", true);
    assertThatCode(() -> start("original", "a", "a b c", false)).doesNotThrowAnyException();
  }

  @Test
  void aMoveIsStatedOnce() {
    start("copy", "x", "x y", true);

    assertThatCode(() -> start("copy", "x", "x y", false)).doesNotThrowAnyException();
  }

  @Test
  void aMovedFolderIsAnotherNodeThanTheOneLeftBehind() {
    start("copy", "x", "a b c", true);

    try (DataFolder moved = DataFolder.open(dir.resolve("copy"));
        DataFolder left = DataFolder.open(dir.resolve("original"))) {
      assertThat(moved.nodeId()).isNotEqualTo(left.nodeId());
    }
  }

  @Test
  void aRestoredCopyStartsAnywhere() throws IOException {
    RestoredFolders.restore(List.of(dir.resolve("copy")), "0123456789abcdef", () -> {});

    assertThatCode(() -> start("copy", "x", "x y", false)).doesNotThrowAnyException();
  }

  @Test
  void aRestoreUnderItsOwnIdLeavesACopyACopy() throws IOException {
    RestoredFolders.restore(List.of(dir.resolve("copy")), "0123456789abcdef", () -> {});
    start("copy", "x", "x y", false);
    PathUtils.copyDirectory(dir.resolve("copy"), dir.resolve("drill"));

    RestoredFolders.restore(List.of(dir.resolve("drill")), "0123456789abcdef", () -> {});

    assertThatThrownBy(() -> start("drill", "x", "x z", false))
        .hasMessageContaining("last ran at x");
  }

  @Test
  void aFolderFromBeforeFormat7NeedsTheOperatorsWord() throws IOException {
    Path old = Files.createDirectory(dir.resolve("old"));
    // An earlier release's restore says nothing about this copy.
    Files.writeString(
        old.resolve("identity"), "format=6\nscoring=1\ncluster=abc\nnode=def\nrestored=aa 1\n");
    assertThatThrownBy(() -> start("old", "a", "a x y", false))
        .hasMessageContainingAll("before 0.7.0", "--moved", "cluster restore");
    assertThatCode(() -> start("old", "a", "a b c", true)).doesNotThrowAnyException();

    RestoredFolders.restore(List.of(old), "0123456789abcdef", () -> {});
    start("old", "x", "x y", false);
    assertThat(old.resolve("identity")).content().contains("format=6", "node=def");
  }

  @Test
  void aFolderThatHasLostItsNoteIsBoundToItsNextPlace() throws IOException {
    Files.delete(dir.resolve("copy/place"));

    start("copy", "a", "a x y", false);

    assertThatThrownBy(() -> start("copy", "a", "a b c", false)).hasMessageContaining("--moved");
  }

  private void start(String name, String address, String seeds, boolean moved) {
    try (DataFolder folder = DataFolder.open(dir.resolve(name))) {
      FolderPlace.take(folder, address, List.of(seeds.split(" ")), zone, moved);
      if (folder.hello().cluster().isEmpty()) {
        folder.adopt(Hello.of("abc"), "a seed");
      }
    }
  }

  @Test
  void aFolderOfFormat7StaysAsItWasUntilItsNodeTakesPart() throws IOException {
    Path identity =
        Files.writeString(dir.resolve("identity"), "format=7\nscoring=1\ncluster=abc\nnode=def\n");
    byte[] old =
        Wire.encode(Map.of("address", "a:1", "seeds", List.of("a:1"), "cluster", "", "lock", "7"));
    Path place = Files.write(dir.resolve("place"), old);
    try (DataFolder folder = DataFolder.open(dir)) {
      FolderPlace.take(folder, "a:1", List.of("a:1"), "", false);
      assertThat(identity).content().startsWith("format=7");
      assertThat(place).hasBinaryContent(old);

      folder.raiseFormat(Hello.FORMAT);

      byte[] note = StateFile.read(place, _ -> false).orElseThrow();
      assertThat(Wire.decode(note, FolderPlace.class).cluster()).isEqualTo("abc");
    }
  }
}
