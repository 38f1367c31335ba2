package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.store.StoreFixture.bytes;

import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.reference.SwapReferences;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A holder answers for its copy, and dies before the confirmation ends. */
class LateDeathsTest {
  private StoreFixture fixture;
  private FileRef file;

  @BeforeEach
  void start(@TempDir Path root) {
    fixture = new StoreFixture(root, 6, false);
    file = fixture.adopt(fixture.save("n0", bytes(99)));
    fixture.change(table -> table.close("job", List.of(file.name())));
  }

  @AfterEach
  void stop() {
    fixture.close();
  }

  @Test
  void aCopyIsMadeForAHolderThatDiesWhileAnotherIsReplaced() {
    loseOneNowAndOneDuringTheCopying();

    FileRef restored = fixture.store("n0").restore(List.of(file)).getFirst();

    assertThat(restored.holders()).hasSize(3).isSubsetOf(fixture.goodCopies(file));
  }

  @Test
  void soItIsForAFileThatASwapInherits() {
    assertThat(fixture.store("n0").swap(swap())).isTrue();
    fixture.auditAll();
    loseOneNowAndOneDuringTheCopying();

    fixture.store("n0").confirmCopies(swap());

    assertThat(fixture.goodCopies(file)).hasSizeGreaterThan(2);
  }

  @Test
  void aSwapThatIsSentAgainIsConfirmedAgain() {
    FileStore store = fixture.store("n0");
    store.confirmCopies(swap());
    fixture.kill(file.holders().getLast());
    fixture.cluster.losesFirstTries = true;

    assertThat(store.keeping(swap()).submit(swap())).isTrue();
    assertThat(fixture.goodCopies(file)).hasSizeGreaterThan(2);
  }

  @Test
  void aSaveGoesOnIfItsFirstHolderDiesWhileTheOthersAreSlow() {
    // The fifth node is the second hedge, seconds after the first copy.
    AtomicReference<String> first = new AtomicReference<>();
    CompletableFuture<Boolean> died = new CompletableFuture<>();
    Set<String> syncing = ConcurrentHashMap.newKeySet();
    for (int number = 0; number < 6; number++) {
      String node = "n" + number;
      fixture.beforeSync.put(
          node,
          () -> {
            if (!node.equals("n0")) {
              first.compareAndSet(null, node);
            }
            if (syncing.add(node) && syncing.size() == 5) {
              fixture.kill(first.get());
              died.complete(true);
            }
            if (!node.equals(first.get())) {
              died.join();
            }
          });
    }

    FileRef saved = fixture.save("n0", bytes(9));

    assertThat(saved.holders()).hasSizeGreaterThan(2).doesNotContain(first.get());
  }

  private void loseOneNowAndOneDuringTheCopying() {
    fixture.kill(file.holders().get(1));
    AtomicBoolean killed = new AtomicBoolean();
    for (int node = 0; node < 6; node++) {
      fixture.beforeSync.put(
          "n" + node,
          () -> {
            if (!killed.getAndSet(true)) {
              fixture.kill(file.holders().get(2));
            }
          });
    }
  }

  private SwapReferences swap() {
    Reference reference = new Reference("a", new byte[0], List.of(file.name()), null);
    return new SwapReferences("key", 0, List.of(reference), List.of());
  }
}
