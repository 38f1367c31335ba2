package org.evenmatch.table;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.fail;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.files.DamagedFile;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.table.TableLayout.Keys;
import org.evenmatch.table.TableLayout.Layering;
import org.evenmatch.table.TableLayout.Values;
import org.junit.jupiter.api.Test;

/** Counts the bytes and files that tables read and write. */
class TableCostsTest {
  private static final long MEMORY = 64 << 20;
  private static final TableLayout POSTINGS =
      TableLayout.of(Keys.HASHES, Values.NUMBERS, Layering.ADD);

  private final MemoryFiles files = new MemoryFiles();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void aLookUpReadsLittleOfAnIndexAndProbesReadNothingTwice() {
    long[] keys = hashes(1_000_000);
    LayeredTable table = LayeredTable.of(postings(keys, POSTINGS));
    assertThat(files.bytesStored()).isLessThan(8L * keys.length);

    IntStream.range(0, 100)
        .forEach(at -> assertThat(table.find(files, keys[9_973 * at])).hasSize(1));
    assertThat(files.bytesRead()).isLessThan(100 * 11_000);

    long before = files.bytesRead();
    assertThat(table.probe(files, keys).stream().count()).isEqualTo(keys.length);
    assertThat(files.bytesRead() - before).isEqualTo(files.bytesStored());
  }

  @Test
  void aLayerWithoutTheKeyIsSeldomReadBeyondItsFilter() {
    SortedTable layer = postings(hashes(100_000), POSTINGS.forLayer());
    LayeredTable table = LayeredTable.empty(POSTINGS).under(List.of(layer));
    List<Integer> pagesRead = new ArrayList<>();
    FileSource counting =
        (file, offset, length) -> {
          if (offset < layer.pieces().getFirst().outline().indexOffset()) {
            pagesRead.add(offset);
          }
          return files.read(file, offset, length);
        };

    LongStream.of(hashes(5_000)).forEach(key -> assertThat(table.find(counting, key)).isEmpty());

    assertThat(pagesRead).hasSizeLessThan(50);
  }

  @Test
  void holdersAreAskedOnceAboutScatteredKeysOfAllLayers() {
    List<SortedTable> layers = new ArrayList<>();
    LongStream.Builder wanted = LongStream.builder();
    for (int layer = 0; layer < 3; layer++) {
      long[] keys = hashes(300_000);
      TableLayout format = layer == 0 ? POSTINGS : POSTINGS.forLayer();
      SortedTableWriter writer = new SortedTableWriter(files, files, 1 << 17, format);
      LongStream.of(keys).forEach(key -> writer.add(key, 1));
      layers.add(writer.table());
      IntStream.range(0, 200).forEach(at -> wanted.add(keys[1_499 * at]));
    }
    LayeredTable table = LayeredTable.of(layers.removeFirst()).under(layers);
    Holders holders = new Holders();
    FileSource unread = (file, _, _) -> fail("the asker has read " + file.name());

    RowCursor rows = table.probe(unread, holders, wanted.build().sorted().toArray());

    assertThat(table.base().pieces()).hasSizeGreaterThan(100);
    assertThat(rows.stream().count()).isEqualTo(600);
    assertThat(holders.answerBytes).hasSize(1);
  }

  @Test
  void answersAboutManyLargeRowsComeAFewAtATime() {
    TableLayout format = TableLayout.of(Keys.NUMBERS, Values.BYTES, Layering.REPLACE);
    SortedTableWriter writer = new SortedTableWriter(files, files, 1 << 17, format);
    List<KeyedRow> rows = new ArrayList<>();
    for (int key = -100; key < 100; key++) {
      byte[] value = new byte[60_000];
      random.nextBytes(value);
      rows.add(KeyedRow.ofNumber(key, ByteSlice.of(value)));
    }
    rows.forEach(writer::add);
    Holders holders = new Holders();

    RowCursor found =
        LayeredTable.of(writer.table())
            .probe(files, holders, rows.stream().mapToLong(KeyedRow::hash).toArray());

    assertThat(found.stream().toList()).isEqualTo(rows);
    assertThat(holders.answerBytes).allMatch(bytes -> bytes < 4 << 20);
  }

  /** Notes the size of each round of answers. */
  private final class Holders implements FileWork.Runner {
    final List<Integer> answerBytes = new ArrayList<>();

    @Override
    public <A extends Packed> A run(FileWork<A> work) {
      return runAll(List.of(work)).getFirst();
    }

    @Override
    public <A extends Packed> List<A> runAll(List<? extends FileWork<A>> works) {
      List<A> answers = works.stream().map(work -> work.run(files)).toList();
      answerBytes.add(answers.stream().mapToInt(answer -> Wire.encode(answer).length).sum());
      return answers;
    }
  }

  @Test
  void aLostFileIsNotAnAbsentKey() {
    long[] keys = hashes(10_000);
    LayeredTable table = LayeredTable.of(postings(keys, POSTINGS));
    files.names().forEach(files::lose);

    assertThatThrownBy(() -> table.find(files, keys[5]).toList()).isInstanceOf(DamagedFile.class);
    assertThatThrownBy(() -> table.probe(files, FileWork.Runner.here(files), keys).take())
        .isInstanceOf(DamagedFile.class);
  }

  @Test
  void smallUpdatesOfSeveralTablesWriteOneFileAndKeepFew() {
    List<LayeredTable> tables =
        List.of(
            LayeredTable.of(postings(hashes(50_000), POSTINGS)),
            LayeredTable.of(postings(hashes(50_000), POSTINGS)));
    int rounds = 2_000;
    for (int round = 0; round < rounds; round++) {
      TablePack pack = new TablePack(files, files, MEMORY);
      List<Supplier<LayeredTable>> next = new ArrayList<>();
      for (LayeredTable table : tables) {
        KeyedRow row = KeyedRow.ofHash(random.nextLong(), ByteSlice.ofNumber(round));
        next.add(pack.update(table, List.of(row), Long.MAX_VALUE));
      }
      pack.save();
      tables = next.stream().map(Supplier::get).toList();
      assertThat(FileRefs.in(tables)).hasSizeLessThanOrEqualTo(2 + 11);
    }

    assertThat(files.names()).hasSize(2 + rounds);
    assertThat(tables).allMatch(table -> table.overlayRows() == rounds);
  }

  @Test
  void aDictionaryShrinksSmallPages() {
    List<String> words = words();
    List<byte[]> values = new ArrayList<>();
    for (int row = 0; row < 3_000; row++) {
      String text =
          random.ints(15, 0, words.size()).mapToObj(words::get).collect(Collectors.joining(" "));
      values.add(ByteSlice.of(text).toArray());
    }
    TableLayout plain = TableLayout.of(Keys.NUMBERS, Values.BYTES, Layering.REPLACE);
    assertThat(plain.withDictionary(files, values.subList(0, 20))).isEqualTo(plain);

    SortedTable with = rows(values, plain.withDictionary(files, values));

    assertThat(FileRefs.bytesIn(with)).isLessThan(FileRefs.bytesIn(rows(values, plain)) * 2 / 3);
    assertThat(with.files()).hasSize(2);
    assertThat(LayeredTable.of(with).read(files, HashSpan.ALL).stream().map(KeyedRow::value))
        .containsExactlyElementsOf(values.stream().map(ByteSlice::of).toList());
  }

  @Test
  void aTableFromBeforeFormat8IsRead() {
    ByteSlice key = ByteSlice.of("k");
    ByteWriter file = new ByteWriter();
    file.write(Compression.compress(new byte[] {1, 'k', 1, 'a', 0, 1, 'b'}, 0, 7));
    int indexOffset = file.size();
    file.writeLong(key.hash());
    file.writeLong(key.hash());
    file.writeInt(indexOffset);
    FileRef saved = files.save(file);
    Object outline =
        Map.of(
            "hashes", new HashSpan(key.hash(), key.hash()), "rows", 2, "indexOffset", indexOffset);
    Object base = Map.of("pieces", List.of(Map.of("file", saved, "outline", outline)));

    LayeredTable table =
        Wire.decode(Wire.compress(Map.of("base", base, "overlays", List.of())), LayeredTable.class);

    assertThat(table.find(files, key).map(ByteSlice::toString)).containsExactly("a", "b");
  }

  private List<String> words() {
    return random.longs(500).mapToObj(Long::toHexString).toList();
  }

  private long[] hashes(int count) {
    return random.longs(count).map(KeyedRow::shorten).sorted().toArray();
  }

  private SortedTable postings(long[] keys, TableLayout format) {
    SortedTableWriter writer = new SortedTableWriter(files, files, MEMORY, format);
    LongStream.of(keys).forEach(key -> writer.add(key, random.nextInt(200_000)));
    return writer.table();
  }

  private SortedTable rows(List<byte[]> values, TableLayout format) {
    SortedTableWriter writer = new SortedTableWriter(files, files, MEMORY, format);
    for (int row = 0; row < values.size(); row++) {
      writer.add(KeyedRow.ofNumber(row, ByteSlice.of(values.get(row))));
    }
    return writer.table();
  }
}
