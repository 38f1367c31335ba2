package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.store.StoreFixture.bytes;
import static org.evenmatch.store.StoreFixture.eventually;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.LeaderFiles;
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

  @Test
  void listedFilesAreEndangeredForARunThatBeginsRightAfterAHoldersDeath() {
    try (StoreFixture fixture = new StoreFixture(root, 6, false)) {
      FileRef list = fixture.adopt(fixture.save("n0", bytes(9)));
      FileRef other = fixture.adopt(fixture.save("n5", bytes(9)));
      FileRef listed = fixture.adopt(fixture.save("n5", bytes(9)));
      fixture.change(
          table -> table.close("job", StoreOperations.names(List.of(list, other, listed))));
      fixture.change(table -> table.list(Map.of(list.name(), List.of(listed.name()))));
      fixture.auditAll();
      FileStore store = fixture.store("n0");
      List<String> kept = List.of(list.name());
      assertThat(store.endangered(kept, List.of(), List.of())).isEmpty();

      // The failure detector has yet to notice.
      fixture.network.cutOff("n5");
      store.callRoll("next");

      assertThat(store.endangered(kept, List.of(), List.of("next")))
          .contains(listed)
          .doesNotContain(other);
    }
  }

  @Test
  void aLostFileHoldsUpOnlyASwapThatNamesIt() throws IOException {
    try (StoreFixture fixture = new StoreFixture(root, 6, false)) {
      FileRef list = fixture.adopt(fixture.save("n0", bytes(9)));
      FileRef lost = fixture.adopt(fixture.save("n5", bytes(9)));
      fixture.change(table -> table.close("job", StoreOperations.names(List.of(list, lost))));
      fixture.change(table -> table.list(Map.of(list.name(), List.of(lost.name()))));
      for (String holder : lost.holders()) {
        Files.delete(fixture.path(holder, lost));
      }

      assertThatThrownBy(() -> fixture.store("n0").swap(keeping(lost)))
          .hasMessageContaining("no copy");
      assertThat(fixture.store("n0").swap(keeping(list))).isTrue();
    }
  }

  @Test
  void draftsAreSyncedOnAllHoldersWithOneCallEachOrElseFindOtherNodes() throws IOException {
    try (StoreFixture fixture = new StoreFixture(root, 6, false)) {
      LeaderFiles.Drafts drafts = fixture.store("n0").drafts("job");
      Map<FileRef, byte[]> contents = new LinkedHashMap<>();
      IntStream.range(0, 9)
          .forEach(size -> contents.put(drafts.name(size * 7000), bytes(size * 7000)));
      List<FileRef> saved = new ArrayList<>(drafts.save(contents));
      assertThat(saved).containsExactlyElementsOf(contents.keySet());
      assertThat(fixture.calls).hasSize(2);

      FileRef late = drafts.name(5);
      fixture.full.add(late.holders().getLast());
      saved.addAll(drafts.save(Map.of(late, bytes(5))));
      fixture.full.clear();
      fixture.losePower();

      assertThat(saved)
          .allMatch(
              file ->
                  file.holders().size() == 3
                      && fixture.goodCopies(file).containsAll(file.holders()));
    }
  }

  @Test
  void aDraftIsFoundByItsFirstHintsAlthoughOneOfThoseHoldersHasGone() {
    try (StoreFixture fixture = new StoreFixture(root, 9, false)) {
      LeaderFiles.Drafts drafts = fixture.store("n0").drafts("job");
      Map<FileRef, byte[]> contents = new LinkedHashMap<>();
      IntStream.range(1, 20).forEach(size -> contents.put(drafts.name(size), bytes(size)));
      fixture.kill(contents.keySet().iterator().next().holders().getLast());

      var _ = drafts.save(contents);

      contents.forEach(
          (draft, content) -> assertThat(fixture.store("n0").read(draft)).isEqualTo(content));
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
