package org.evenmatch.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(OS.LINUX)
final class TemporaryFileTest {
  @TempDir private Path folder;
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(ints = {0, 1000, 16 << 10})
  void anyRangeComesBackBetweenAppends(int heapBytes) throws IOException {
    try (TemporaryFile file = TemporaryFile.in(folder, heapBytes)) {
      for (int round = 0; round < 2; round++) {
        byte[] all = bytes(2 << 20);
        file.clear();
        for (int size = 0; size < all.length; ) {
          int length = Math.min(all.length - size, random.nextInt(2 << random.nextInt(19)));
          assertThat(file.append(all, size, length)).isEqualTo(size);
          size += length;
          int start = random.nextInt(size + 1);
          int end = random.nextBoolean() ? size : random.nextInt(start, size + 1);
          byte[] expected = Arrays.copyOfRange(all, start, end);
          assertThat(file.read(start, end - start)).isEqualTo(expected);
          assertThat(file.open(start, end - start).readAllBytes()).isEqualTo(expected);
        }
      }
      assertThat(folder).isEmptyDirectory();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8191, 8192, 70_001, 99_999})
  void aFlippedBitFailsEveryKindOfRead(int position) {
    try (TemporaryFile file = filled();
        Arena arena = Arena.ofConfined()) {
      TemporaryFile.Mappings early = file.mappings(arena);
      assertThat(early.view(position, 1).toArray(ValueLayout.JAVA_BYTE))
          .isEqualTo(file.read(position, 1));

      OpenFiles.flip(folder, position);

      assertNotNow(() -> file.read(position, 1));
      assertNotNow(() -> file.read(0, (int) file.size()));
      assertNotNow(() -> file.open().readAllBytes());
      assertNotNow(() -> file.mappings(arena).view(position, 1));
      assertNotNow(early::close);
    }
  }

  @Test
  void aFailedCallIsNotNow() throws IOException {
    try (TemporaryFile file = filled()) {
      OpenFiles.change(folder, open -> open.setLength(10));
      assertNotNow(() -> file.read(0, 1));
    }
    try (TemporaryFile file = TemporaryFile.in(Files.createFile(folder.resolve("file")), 0)) {
      assertNotNow(() -> file.append(new byte[1], 0, 1));
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void aTableHoldsWhatWasWritten(long memoryBytes) {
    try (TemporaryTables tables = new TemporaryTables(folder, memoryBytes)) {
      CheckedTable ints = tables.allocate(1001 * Integer.BYTES);
      CheckedTable text = tables.allocate(1001);
      int[] numbers = new int[1001];
      byte[] bytes = new byte[1001];
      for (int i = 0; i < 5000; i++) {
        int at = random.nextInt(1001);
        numbers[at] = random.nextInt();
        ints.setInt(at, numbers[at]);
        byte[] some = bytes(random.nextInt(1001 - at));
        System.arraycopy(some, 0, bytes, at, some.length);
        text.write(at, some, 0, some.length);
        int from = random.nextInt(1001);
        assertThat(ints.getInt(from)).isEqualTo(numbers[from]);
        assertThat(text.read(from, 1001 - from)).isEqualTo(Arrays.copyOfRange(bytes, from, 1001));
      }
    }
  }

  @Test
  void severalThreadsSetBits() {
    try (TemporaryTables tables = new TemporaryTables(folder, 0)) {
      BitSet expected = BitSet.valueOf(bytes(10_000));
      CheckedTable table = tables.allocate(10_000);
      IntStream.range(0, 4)
          .parallel()
          .forEach(part -> expected.stream().filter(i -> i % 3 == part % 3).forEach(table::setBit));

      assertThat(table.bits(77, 79_000)).isEqualTo(expected.get(77, 79_077));
      assertThat(table.getBit(expected.nextClearBit(0))).isFalse();
      assertThat(table.getBit(expected.nextSetBit(0))).isTrue();
    }
  }

  @Test
  void aFlipAnywhereInATablesLineFailsItsReadsEvenAfterAWrite() {
    try (TemporaryTables tables = new TemporaryTables(folder, 0)) {
      for (int position = 0; position < CheckedTable.LINE_BYTES; position++) {
        CheckedTable table = tables.allocate(CheckedTable.LINE_BYTES);
        table.write(0, bytes(100), 0, 100);

        OpenFiles.flip(folder, (long) position * CheckedTable.LINE_BYTES + position);

        assertNotNow(() -> table.getLong(3));
        assertNotNow(() -> table.read(5, 1));
        table.setInt(position / Integer.BYTES, 7);
        assertNotNow(() -> table.getInt(0));
      }
    }
  }

  @Test
  void aReaderChecksEachLineThatWasWrittenWhole() {
    try (TemporaryTables tables = new TemporaryTables(folder, 0)) {
      long[] values = random.longs(60).toArray();
      CheckedTable table = tables.allocate(64 * Long.BYTES);
      table.setLongs(3, values);
      OpenFiles.flip(folder, CheckedTable.LINE_BYTES + 5);
      table.prefetch(new long[] {0, CheckedTable.LINE_BYTES}, 2);

      CheckedTable.Reader reader = table.reader();
      assertThat(reader.getLong(15)).isEqualTo(values[12]);
      assertNotNow(() -> reader.getLong(16));
      assertNotNow(() -> reader.getLong(31));
      assertThat(reader.getLong(15)).isEqualTo(values[12]);
      assertThat(reader.getLong(32)).isEqualTo(values[29]);
      assertThat(reader.getLong(62)).isEqualTo(values[59]);
    }
  }

  /** The system drops a page that it could not write, and later reads the old one. */
  @Test
  void aTableFindsALostWrite() {
    try (TemporaryTables tables = new TemporaryTables(folder, 0)) {
      CheckedTable table = tables.allocate(4096);
      table.setBit(9);
      OpenFiles.change(folder, open -> open.write(new byte[4096]));
      assertNotNow(() -> table.getBit(9));
    }
  }

  private TemporaryFile filled() {
    TemporaryFile file = TemporaryFile.in(folder, 0);
    file.append(bytes(100_000), 0, 100_000);
    return file;
  }

  private byte[] bytes(int length) {
    byte[] bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static void assertNotNow(ThrowingCallable call) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
  }
}
