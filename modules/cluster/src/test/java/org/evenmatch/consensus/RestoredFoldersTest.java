package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Ids;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class RestoredFoldersTest {
  private final String original = Ids.next();

  @TempDir private Path dir;

  @Test
  void aRepeatFinishesARestoreThatWasCutOffTwice() throws IOException {
    Path first = folder("a", original);
    Path second = folder("b", original);
    Path third = folder("c", original);
    Files.createDirectories(first.resolve("raft/17-a.1"));
    restore(Ids.next(), first, second);
    String cluster = Ids.next();
    // The first folder has had a second id when the next attempt is cut off.
    try (DataFolder data = DataFolder.open(first)) {
      data.restore(Ids.next(), original, 17);
    }

    restore(cluster, first, second, third);
    restore(cluster, first, second, third);

    assertThat(List.of(first, second, third)).map(this::cluster).containsOnly(cluster);
    try (DataFolder data = DataFolder.open(first)) {
      assertThat(data.restored()).isEqualTo(new DataFolder.Restored(original, 17));
    }
  }

  @Test
  void nothingChangesUnlessAllFoldersAreFit() {
    Path own = folder("a", original);
    Path foreign = folder("b", Ids.next());

    assertThatThrownBy(() -> restore(Ids.next(), own, foreign))
        .hasMessageContaining("different clusters");
    assertThatThrownBy(() -> restore(Ids.next(), own, dir.resolve("typo")))
        .hasMessageContaining("not the data folder");
    assertThatThrownBy(() -> restore(original, own)).hasMessageContaining("needs a new id");
    try (DataFolder _ = DataFolder.open(foreign)) {
      assertThatThrownBy(() -> restore(Ids.next(), foreign)).hasMessageContaining("is using");
    }

    assertThat(cluster(own)).isEqualTo(original);
    assertThat(dir.resolve("typo")).doesNotExist();
  }

  private static void restore(String cluster, Path... folders) throws IOException {
    RestoredFolders.restore(List.of(folders), cluster, () -> {});
  }

  private Path folder(String name, String cluster) {
    try (DataFolder folder = DataFolder.open(dir.resolve(name))) {
      folder.adopt(Hello.of(cluster), "the test");
      return folder.path();
    }
  }

  private String cluster(Path path) {
    try (DataFolder folder = DataFolder.open(path)) {
      return folder.hello().cluster();
    }
  }

  @Test
  void aRestoreLeavesAnOlderFolderToItsRelease(@TempDir Path older) throws IOException {
    Path identity = older.resolve("identity");
    Files.writeString(identity, "format=6\nscoring=1\ncluster=abc\nnode=def\n");

    RestoredFolders.restore(List.of(older), "0123456789abcdef", () -> {});

    assertThat(identity).content().startsWith("format=6\nscoring=1\ncluster=0123456789abcdef\n");
  }
}
