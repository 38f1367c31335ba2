package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.store.StoreFixture.bytes;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.LeaderFiles;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** Calls to a hung node never end, so whatever waits for one fails by the time-out. */
@Timeout(120)
class SlowHoldersTest {
  @TempDir Path root;

  @Test
  void aCommitDoesNotWaitForANodeThatHoldsNoneOfItsFiles() {
    try (StoreFixture fixture = new StoreFixture(root, 6, false)) {
      FileRef file = fixture.adopt(fixture.save("n0", bytes(9)));
      fixture.auditAll();
      FileStore store = fixture.store("n0");
      fixture.hung.add(fixture.outsider(file));

      assertThat(store.endangered(List.of(file.name()), List.of(), List.of())).isEmpty();
      assertThat(store.absent()).as("nobody has waited for a verdict").isEmpty();

      fixture.paused.add(file.holders().getLast());
      assertThat(store.endangered(List.of(file.name()), List.of(), List.of()))
          .containsExactly(file);
    }
  }

  @Test
  void aSmallFileIsCopiedInPlaceOfAHolderThatIsLateToConfirmIt() {
    try (StoreFixture fixture = new StoreFixture(root, 6, false)) {
      FileRef file = fixture.adopt(fixture.save("n0", bytes(9)));
      String late = file.holders().getLast();
      fixture.hung.add(late);

      FileRef restored = fixture.store("n0").restore(List.of(file)).getFirst();

      assertThat(restored.holders()).hasSize(3).doesNotContain(late);
      assertThat(fixture.goodCopies(file)).containsAll(restored.holders());
    }
  }

  @Test
  void aBundleGoesWholeToAnotherNodeIfAHolderIsLate() {
    try (StoreFixture fixture = new StoreFixture(root, 9, false)) {
      LeaderFiles.Drafts drafts = fixture.store("n0").drafts("job");
      Map<FileRef, byte[]> contents = new HashMap<>();
      IntStream.range(1, 20).forEach(size -> contents.put(drafts.name(size), bytes(size)));
      String late = contents.keySet().iterator().next().holders().getLast();
      fixture.hung.add(late);

      assertThat(drafts.save(contents))
          .hasSize(19)
          .allSatisfy(
              file -> {
                assertThat(file.holders()).hasSizeGreaterThan(2).doesNotContain(late);
                assertThat(fixture.goodCopies(file)).containsAll(file.holders());
              });
      assertThat(fixture.calls).allMatch(call -> call.endsWith("putAll"));
    }
  }

  @Test
  void inAGridTheRelaysCallTheRollAndASilentOneHidesNoOtherNode() {
    try (StoreFixture fixture = new StoreFixture(root, 64, false)) {
      Rpc rpc = fixture.rpc("n0");
      rpc.setRoutes(
          address -> {
            int number = Integer.parseInt(address.substring(1));
            return number < 8 || number % 8 == 0 ? List.of() : List.of("n" + number / 8 * 8);
          });
      StoreNodes nodes = new StoreNodes(fixture.view("n0"));
      ReplicaInspector inspector = new ReplicaInspector(nodes, rpc);
      List<StoreOperations.Inspect> all =
          IntStream.range(0, 64)
              .mapToObj(number -> new StoreOperations.Inspect("n" + number, List.of(), false))
              .toList();

      assertThat(new RollCaller(nodes, rpc, inspector, Duration.ofHours(1)).ask(all).values())
          .allMatch(CompletableFuture::join);
      assertThat(fixture.calls).filteredOn(call -> call.endsWith("rollCall")).hasSize(7 + 8);
      assertThat(fixture.calls).contains("n8 n9 store.inspect", "n56 n63 store.inspect");

      fixture.hung.add("n8");
      Map<String, CompletableFuture<Boolean>> answers =
          new RollCaller(nodes, rpc, inspector, Duration.ZERO).ask(all);
      assertThat(IntStream.range(9, 16)).allMatch(number -> answers.get("n" + number).join());
      assertThat(answers.get("n8")).isNotDone();
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aReadThatHangsOnTheOwnDiskGoesOnAtAnotherHolder() throws IOException, InterruptedException {
    try (StoreFixture fixture = new StoreFixture(root, 3, false)) {
      FileRef file = fixture.adopt(fixture.save("n0", bytes(9)));
      Path copy = fixture.path("n0", file);
      Files.delete(copy);
      // A pipe does not open until it has a writer.
      assertThat(new ProcessBuilder("mkfifo", copy.toString()).start().waitFor()).isZero();
      var read =
          CompletableFuture.supplyAsync(
              () -> fixture.store("n0").read(file), Thread.ofPlatform().daemon()::start);
      try {
        assertThat(read).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(bytes(9));
      } finally {
        try (var _ = new RandomAccessFile(copy.toFile(), "rw")) {
          Files.delete(copy);
        }
      }
    }
  }
}
