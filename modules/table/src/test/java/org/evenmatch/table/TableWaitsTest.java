package org.evenmatch.table;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.files.RemoteFiles;
import org.evenmatch.table.TableLayout.Keys;
import org.evenmatch.table.TableLayout.Layering;
import org.evenmatch.table.TableLayout.Values;
import org.junit.jupiter.api.Test;

/** Counts how often a look-up or a merge waits for other nodes in a row. */
class TableWaitsTest {
  private static final TableLayout LAYOUT =
      TableLayout.of(Keys.NUMBERS, Values.BYTES, Layering.REPLACE);

  private final MemoryFiles files = new MemoryFiles();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void severalTablesShareOneCall() {
    LayeredTable one = table(30_000, 5_000);
    LayeredTable other = table(30_000);
    RemoteFiles remote = new RemoteFiles(files);
    long[] keys = LongStream.range(0, 3_000).map(at -> 10 * at).toArray();

    List<RowCursor> rows =
        LayeredTable.probeAll(
            remote,
            List.of(new LayeredTable.Lookup(one, keys), new LayeredTable.Lookup(other, keys)));

    assertThat(rows.getFirst().stream()).isEqualTo(one.probe(files, keys).stream().toList());
    assertThat(rows.getLast().stream()).isEqualTo(other.probe(files, keys).stream().toList());
    assertThat(remote.fanOuts()).isOne();
  }

  @Test
  void answersThatWereCutShortShareASecondCall() {
    SortedTableWriter writer = new SortedTableWriter(files, files, 1 << 17, LAYOUT);
    for (long key = 0; key < 100_000; key++) {
      int rows = key % 10_000 == 0 ? 2_000 : 1;
      long own = key;
      IntStream.range(0, rows).mapToObj(_ -> row(own)).sorted().forEach(writer::add);
    }
    LayeredTable table = LayeredTable.of(writer.table());
    RemoteFiles remote = new RemoteFiles(files);
    long[] keys = LongStream.range(0, 2_000).map(at -> 50 * at).toArray();

    assertThat(table.probe(remote, keys).stream())
        .isEqualTo(table.probe(files, keys).stream().toList());
    assertThat(remote.fanOuts()).isEqualTo(2);
  }

  @Test
  void theFiltersAndSmallLayersOfAFewKeysAreReadAtOnce() {
    LayeredTable table = table(30_000, 10_000, 5_000, 100, 50);
    long[] keys = {7, 70, 7_000, 20_000};

    assertThat(table.probe(meeting(4), new RemoteFiles(files), keys).stream())
        .isEqualTo(table.probe(files, keys).stream().toList());
  }

  @Test
  void oneKeyIsSoughtInAllLayersAtOnceAndNeedsNoneUnderItsOwn() {
    SortedTableWriter around = new SortedTableWriter(files, files, 64 << 20, LAYOUT.forLayer());
    LongStream.of(0, 100).mapToObj(this::row).forEach(around::add);
    LayeredTable table = table(30_000, 10_000).under(List.of(around.table()));
    List<ByteSlice> expected =
        table.probe(files, new long[] {70}).stream().map(KeyedRow::value).toList();

    assertThat(table.find(meeting(3), 70)).isEqualTo(expected);
    files.lose(table.base().pieces().getFirst().file().name());
    assertThat(table.find(files, 70)).isEqualTo(expected);
  }

  @Test
  void whatIsAtHandIsReadOnTheCallersThread() {
    LayeredTable table = table(30_000, 10_000, 5_000, 100, 50);
    Set<Thread> readers = ConcurrentHashMap.newKeySet();
    FileSource warm =
        new FileSource() {
          @Override
          public byte[] read(FileRef file, int offset, int length) {
            readers.add(Thread.currentThread());
            return files.read(file, offset, length);
          }

          @Override
          public boolean isAtHand(FileRef file, int offset, int length) {
            return true;
          }
        };

    assertThat(table.find(warm, 7)).hasSize(1);
    assertThat(table.find(warm, 70)).hasSize(1);
    assertThat(readers).containsExactly(Thread.currentThread());
  }

  @Test
  void aMergeFetchesItsSmallLayersTogether() {
    LayeredTable table = table(3_000, 2_000, 100, 50);
    List<Integer> waits = new ArrayList<>();
    FileSource counting =
        new FileSource() {
          @Override
          public byte[] read(FileRef file, int offset, int length) {
            return readAll(List.of(new FileRange(file, offset, length))).getFirst();
          }

          @Override
          public List<byte[]> readAll(List<FileRange> ranges) {
            waits.add(ranges.size());
            return files.readAll(ranges);
          }
        };

    RowCursor merged =
        new LayerMerge(table.layers(), LAYOUT)
            .read(counting, HashSpan.ALL, RowCursor.of(List.of()));

    assertThat(merged.stream()).isEqualTo(table.read(files, HashSpan.ALL).stream().toList());
    assertThat(waits).containsExactly(4);
  }

  /**
   * A source that answers its first file late, and others only once so many in all are being read.
   */
  private FileSource meeting(int count) {
    Set<String> asked = ConcurrentHashMap.newKeySet();
    AtomicReference<String> first = new AtomicReference<>();
    CountDownLatch all = new CountDownLatch(count);
    return (file, offset, length) -> {
      if (asked.add(file.name())) {
        all.countDown();
      }
      first.compareAndSet(null, file.name());
      try {
        if (file.name().equals(first.get())) {
          Thread.sleep(2);
        } else {
          assertThat(all.await(1, TimeUnit.MINUTES)).as("all are read at once").isTrue();
        }
      } catch (InterruptedException e) {
        throw new AssertionError(e);
      }
      return files.read(file, offset, length);
    };
  }

  /** Each layer has one piece, with so many of the first keys. */
  private LayeredTable table(int... sizes) {
    List<SortedTable> layers = new ArrayList<>();
    for (int size : sizes) {
      SortedTableWriter writer =
          new SortedTableWriter(
              files, files, 64 << 20, layers.isEmpty() ? LAYOUT : LAYOUT.forLayer());
      LongStream.range(0, size).mapToObj(this::row).forEach(writer::add);
      layers.add(writer.table());
    }
    return LayeredTable.of(layers.removeFirst()).under(layers);
  }

  private KeyedRow row(long key) {
    byte[] value = new byte[12];
    random.nextBytes(value);
    return KeyedRow.ofNumber(key, ByteSlice.of(value));
  }
}
