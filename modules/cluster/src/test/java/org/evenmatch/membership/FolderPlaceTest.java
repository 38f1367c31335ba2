package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.commons.io.file.PathUtils;
import org.evenmatch.base.KnownIssue;
import org.evenmatch.consensus.RestoredFolders;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FolderPlaceTest {
  @TempDir private Path dir;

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
  void aDiskThatWasPutBackAndAnOriginalWithOtherSettingsStart() {
    assertThatCode(() -> start("copy", "a", "c b a d", false)).doesNotThrowAnyException();
    assertThatCode(() -> start("original", "x", "x y", false)).doesNotThrowAnyException();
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

    assertThatThrownBy(() -> start("drill", "x", "x z", false)).hasMessageContaining("is a copy");
  }

  @Test
  @KnownIssue(
      value = "a copy from before format 7 is like an original with other seeds",
      failsAt = "the refusal")
  void aCopyWithoutANoteOfItsPlaceIsRefused() throws IOException {
    Files.delete(dir.resolve("copy/place"));

    assertThat(catchThrowable(() -> start("copy", "a", "a x y", false)))
        .as("the refusal")
        .isNotNull();
  }

  private void start(String name, String address, String seeds, boolean moved) {
    try (DataFolder folder = DataFolder.open(dir.resolve(name))) {
      FolderPlace.take(folder, address, List.of(seeds.split(" ")), moved);
      if (folder.hello().cluster().isEmpty()) {
        folder.adopt(Hello.of("abc"), "a seed");
      }
    }
  }
}
