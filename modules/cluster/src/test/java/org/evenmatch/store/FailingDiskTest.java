package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.store.StoreFixture.bytes;
import static org.evenmatch.store.StoreFixture.eventually;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Disks that answer wrongly, or not at all. */
class FailingDiskTest {
  private static final byte[] CONTENT = bytes(3_000_001);

  @TempDir Path root;

  @Test
  void aSaveEndsWhileItsOwnDiskHangs() throws Exception {
    HungCall call = new HungCall();
    StoreFixture fixture = new StoreFixture(root, 4, false);
    try {
      fixture.beforeSync.put("n0", call::make);
      FileRef file =
          CompletableFuture.supplyAsync(() -> fixture.save("n0", bytes(100)))
              .get(30, TimeUnit.SECONDS);
      assertThat(file.holders()).containsExactlyInAnyOrder("n1", "n2", "n3");
    } finally {
      call.returned.complete(true);
      fixture.close();
    }
  }

  @Test
  void copiesOnUnmountedDisksAreOutOfReachAndNotLost() throws IOException {
    try (StoreFixture fixture = new StoreFixture(root, 4, false)) {
      FileRef file = fixture.adopt(fixture.save("n0", bytes(100)));
      for (String node : file.holders()) {
        fixture.cluster.setDiskFails(node, true);
        Files.move(root.resolve(node), root.resolve("away-" + node));
      }

      for (String node : List.of("n0", fixture.outsider(file))) {
        assertThatThrownBy(() -> fixture.store(node).read(file))
            .hasMessageContainingAll("cannot read", "its disk fails");
      }
      assertThat(fixture.store("n0").check(List.of(file)).faults())
          .hasSize(3)
          .allMatch(fault -> fault.problem() == ReplicaReport.Problem.UNREACHABLE);
      assertThatThrownBy(fixture.store("n0").replicas()::audit).hasMessage("its disk fails");
      assertThat(fixture.holders(file)).hasSize(3);
    }
  }

  @Test
  void aFolderThatMayBeAnothersIsNeitherCountedNorCollected() {
    try (StoreFixture fixture = new StoreFixture(root, 3, false)) {
      FileRef file = fixture.save("n0", bytes(100));
      FileRef kept = fixture.adopt(fixture.save("n0", bytes(101)));
      fixture.change(table -> table.close("job", List.of(kept.name())));
      fixture.cluster.setDiskFails("n0", true);

      assertThatThrownBy(fixture.store("n0").replicas()::audit).hasMessage("its disk fails");
      assertThat(fixture.path("n0", file)).exists();
      assertThat(fixture.store("n1").check(List.of(kept)).faults()).hasSize(1);
    }
  }

  @Test
  void theScrubberRepairsACopyWhoseInodeCannotBeRead() throws IOException {
    try (StoreFixture fixture = new StoreFixture(root, 3, true)) {
      FileRef file = fixture.adopt(fixture.save("n0", CONTENT));
      // A link to itself is listed, and every other call on it fails.
      Path copy = fixture.path("n1", file);
      Path loop = Files.createSymbolicLink(root.resolve("loop"), copy);
      Files.move(loop, copy, StandardCopyOption.ATOMIC_MOVE);
      fixture.start("n1");
      eventually("the repair", () -> fixture.goodCopies(file).size() == 3);
    }
  }

  @Test
  void aCheckReadsTheDiskEvenIfTheCopyIsCached() throws IOException {
    ReplicaDisk disk = new ReplicaDisk(root);
    byte[] checksums = new FileFormat("o.a", CONTENT.length).checksums(CONTENT);
    disk.write("o.a", CONTENT.length, checksums, new ByteArrayInputStream(CONTENT));
    Path counters = Path.of("/proc/self/io");
    assumeTrue(Files.exists(counters) && countsDirectReads(counters, root.resolve("files/o.a")));

    long before = bytesFromDisks(counters);
    assertThat(disk.isIntact("o.a")).isTrue();
    assertThat(bytesFromDisks(counters) - before).isGreaterThanOrEqualTo(CONTENT.length);
  }

  /** False for a folder in memory. */
  private static boolean countsDirectReads(Path counters, Path file) throws IOException {
    long before = bytesFromDisks(counters);
    try (FileChannel direct =
        FileChannel.open(file, StandardOpenOption.READ, StoredBytes.direct())) {
      direct.read(ByteBuffer.allocate(1 << 20));
    } catch (IOException | UnsupportedOperationException e) {
      return false;
    }
    return bytesFromDisks(counters) - before >= 1 << 20;
  }

  private static long bytesFromDisks(Path counters) throws IOException {
    return Files.readAllLines(counters).stream()
        .filter(line -> line.startsWith("read_bytes: "))
        .mapToLong(line -> Long.parseLong(line.substring("read_bytes: ".length())))
        .sum();
  }

  /** Like a file channel in a system call: whoever interrupts the caller waits for the call. */
  private static final class HungCall extends AbstractInterruptibleChannel {
    final CompletableFuture<Boolean> returned = new CompletableFuture<>();

    void make() {
      begin();
      returned.join();
    }

    @Override
    protected void implCloseChannel() {
      returned.join();
    }
  }
}
