package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.store.StoreFixture.bytes;
import static org.evenmatch.store.StoreFixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.reference.ListReferences;
import org.evenmatch.metadata.reference.SwapReferences;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReferencedFilesTest {
  @TempDir Path root;

  @Test
  void aSwapFirstReplacesTheCopiesThatHoldersCannotConfirm() throws IOException {
    try (StoreFixture fixture = new StoreFixture(root, 6, false)) {
      FileRef file = commit(fixture);
      Files.delete(fixture.path(file.holders().get(1), file));
      fixture.kill(file.holders().get(2));

      assertThat(fixture.store("n0").swap(keeping(file))).isTrue();
      assertThat(fixture.goodCopies(file)).hasSize(3);
    }
  }

  @Test
  void withTooFewNodesASwapIsRefused() {
    try (StoreFixture fixture = new StoreFixture(root, 3, false)) {
      FileRef file = commit(fixture);
      fixture.kill("n1");

      assertThatThrownBy(() -> fixture.store("n0").swap(keeping(file)))
          .hasMessageContaining("needs 3 copies");
      assertThat(fixture.cluster.query(new ListReferences("", false)).references()).isEmpty();
    }
  }

  @Test
  void aFileThatOnlyAReferenceKeepsIsHealedAlsoByANewLeader() {
    try (StoreFixture fixture = new StoreFixture(root, 6, true)) {
      FileRef file = commit(fixture);
      assertThat(fixture.store("n0").swap(keeping(file))).isTrue();
      fixture.change(table -> table.release("job"));
      String leader = fixture.outsider(file);
      fixture.cluster.setLeader(leader);

      for (String holder : file.holders().subList(1, 3)) {
        fixture.kill(holder);
        fixture.start(holder + "-2");
      }
      eventually("three copies", () -> fixture.goodCopies(file).size() == 3);
      eventually("the table knows them", () -> fixture.holders(file).size() >= 3);
      fixture.kill("n0");
      assertThat(fixture.store(leader).read(file)).isEqualTo(bytes(99));
    }
  }

  private static FileRef commit(StoreFixture fixture) {
    FileRef file = fixture.adopt(fixture.save("n0", bytes(99)));
    fixture.change(table -> table.close("job", List.of(file.name())));
    return file;
  }

  private static SwapReferences keeping(FileRef file) {
    Reference reference = new Reference("a", new byte[0], List.of(file.name()), null);
    return new SwapReferences("key", 0, List.of(reference), List.of());
  }
}
