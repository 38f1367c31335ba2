package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.store.FileFormat.BLOCK_BYTES;
import static org.evenmatch.store.StoreFixture.bytes;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReplicaDiskTest {
  @TempDir Path folder;
  private ReplicaDisk disk;

  @BeforeEach
  void open() {
    disk = new ReplicaDisk(folder);
  }

  @Test
  void aDiskThatFailsAtTheStartMayWorkAtTheNext() {
    ReplicaDisk.Sync full =
        (_, _) -> {
          throw new IOException("No space left on device");
        };
    assertThatThrownBy(() -> new ReplicaDisk(folder.resolve("new"), full))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
  }

  @Test
  void everyRangeReadsBack() {
    Random random = new Random(1);
    for (int size : new int[] {0, 1, BLOCK_BYTES - 1, BLOCK_BYTES, 8 * BLOCK_BYTES + 1, 500_000}) {
      byte[] content = bytes(size);
      write("o.a", content);
      assertThat(disk.isIntact("o.a")).isTrue();
      for (int i = 0; i < 100; i++) {
        int offset = random.nextInt(size + 1);
        int end = i % 3 == 0 ? size : random.nextInt(offset, size + 1);
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        assertThat(disk.read("o.a", offset, end - offset, out::write)).isTrue();
        assertThat(out.toByteArray()).isEqualTo(Arrays.copyOfRange(content, offset, end));
      }
    }
  }

  @Test
  void noFlippedBitOrChangedLengthPasses() throws IOException {
    byte[] content = bytes(2 * BLOCK_BYTES + 100);
    Path file = write("o.a", content);
    byte[] stored = Files.readAllBytes(file);
    for (int at = 0; at < stored.length; at += at < 40 ? 1 : 499) {
      for (int bit = 0; bit < 8; bit++) {
        byte[] flipped = stored.clone();
        flipped[at] ^= (byte) (1 << bit);
        assertOnlyRightBytesAreRead(file, flipped, content);
      }
      assertOnlyRightBytesAreRead(file, Arrays.copyOf(stored, at), content);
    }
    assertOnlyRightBytesAreRead(file, Arrays.copyOf(stored, stored.length + 1), content);
  }

  @Test
  void aValidFileUnderAnotherNameIsDamaged() throws IOException {
    Path file = write("o.a", bytes(100));
    Files.copy(file, file.resolveSibling("o.b"));
    assertThat(disk.isIntact("o.b")).isFalse();
  }

  @Test
  void contentThatArrivesShortOrChangedIsNotStored() {
    byte[] checksums = new FileFormat("o.a", 100).checksums(bytes(100));
    for (byte[] arrived : List.of(Arrays.copyOf(bytes(100), 99), new byte[100])) {
      assertThatThrownBy(() -> disk.write("o.a", 100, checksums, new ByteArrayInputStream(arrived)))
          .hasMessageContaining("arrived damaged");
    }
    assertThat(disk.names()).isEmpty();
    assertThat(folder.resolve("incoming")).isEmptyDirectory();
  }

  @Test
  void aCopyThatIsWrittenAgainOutlivesTheNewsThatItWasGarbage() {
    Path restored = write("job-1.a", new byte[1]);
    Path garbage = write("job-1.b", new byte[1]);
    Consumer<String> collector = disk.garbageCollector();
    write("job-1.a", new byte[1]);
    List.of("job-1.a", "job-1.b").forEach(collector);
    assertThat(restored).exists();
    assertThat(garbage).doesNotExist();
  }

  @Test
  void namesCannotLeaveTheFolder() {
    for (String name : List.of("../o.a", "o/../../x.a", "/o.a", "..", "", "o.a\0", "o\\..\\x.a")) {
      assertThatThrownBy(() -> write(name, bytes(1))).hasMessageContaining("not a file name");
      assertThatThrownBy(() -> disk.read(name, 0, 1, (_, _, _) -> {})).isInstanceOf(Failure.class);
      assertThatThrownBy(() -> disk.delete(name)).isInstanceOf(Failure.class);
    }
  }

  @Test
  void deletedFoldersComeBack() throws IOException {
    Files.delete(folder.resolve("files"));
    assertThat(disk.names()).isEmpty();
    write("o.a", bytes(1));
    assertThat(disk.names()).containsExactly("o.a");
  }

  private void assertOnlyRightBytesAreRead(Path file, byte[] damaged, byte[] content)
      throws IOException {
    Files.write(file, damaged);
    assertThat(disk.isIntact("o.a")).isFalse();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    disk.read("o.a", 0, content.length, out::write);
    assertThat(Arrays.equals(out.toByteArray(), Arrays.copyOf(content, out.size()))).isTrue();
  }

  private Path write(String name, byte[] content) {
    byte[] checksums = new FileFormat(name, content.length).checksums(content);
    disk.write(name, content.length, checksums, new ByteArrayInputStream(content));
    return folder.resolve("files").resolve(name);
  }
}
