package org.evenmatch.dataset.segment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CitedColumnsTest {
  private static final List<String> FIELDS = List.of("title", "main", "names", "foreign");
  private static final String LETTERS = "abcdefghijklmnopqrstuvwxyz    ";

  /** So few that texts often start alike, with MARC's two marks and bytes that are no UTF-8. */
  private static final String ODD = "aab  \u001E\u001F\u0000\u009E\u00FF";

  private final MemoryFiles files = new MemoryFiles();

  @Test
  void textThatTheOriginalsHaveIsNotStoredAgain() {
    RecordChunk chunk = chunk(new SplittableRandom(1), 3000, LETTERS, 0);
    chunk.fields().remove("foreign");

    Segment cited = Segment.write(chunk, files);
    Segment plain = Segment.write(chunk.with(Originals.NONE), files);

    assertThat(cited.columnBytes()).isLessThan(plain.columnBytes() / 5);
    assertSameRows(cited.read(files, _ -> true), chunk);
    assertSameRows(cited.readSample(files, _ -> true).with(chunk.originals()), chunk);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
  void anyRowsComeBackWhateverTheirOriginalsAre(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<RecordChunk> parts = new ArrayList<>();
    for (int rows : new int[] {2, 1500, 1, 30, 900, 1800}) {
      RecordChunk part = chunk(random, rows, seed % 2 == 0 ? ODD : LETTERS, 12);
      parts.add(rows == 30 ? part.with(Originals.NONE) : part);
    }
    RecordChunk chunk = Chunks.concatenate(parts);
    Segment segment = Wire.decode(Wire.encode(Segment.write(chunk, files)), Segment.class);

    assertThat(files.read(segment.file())[0])
        .as("the version of one that cites")
        .isEqualTo((byte) 2);
    assertSameRows(segment.read(files, _ -> true), chunk);
    assertThat(segment.readSample(files, _ -> true).field("title").byteSize())
        .isEqualTo(Chunks.draw(chunk, Segment.SAMPLE_RATE).field("title").byteSize());
    for (int count : new int[] {0, 1, 3, 40, 3000}) {
      int[] any = random.ints(count, 0, chunk.rows()).toArray();
      int[] rising = IntStream.of(any).sorted().distinct().toArray();
      assertSameRows(segment.read(files, _ -> true, any), Chunks.select(chunk, any));
      RecordChunk some = segment.read(files, _ -> true, rising);
      assertSameRows(some, Chunks.select(chunk, rising));
      assertSameRows(Segment.write(some, files).read(files, _ -> true), some);
    }
  }

  @Test
  void fieldsTakeOneReadOfTheHeadsAndOneRowTakesOneHead() {
    Segment segment = Segment.write(chunk(new SplittableRandom(3), 9000, LETTERS, 0), files);
    List<Integer> reads = new ArrayList<>();
    FileSource watched =
        (file, offset, length) -> {
          assertThat(offset + length).isLessThanOrEqualTo(segment.fieldBytes());
          reads.add(length);
          return files.read(file, offset, length);
        };

    segment.read(watched, FIELDS::contains);
    assertThat(reads).hasSize(3);

    reads.clear();
    segment.read(watched, "title"::equals, new int[] {4321});
    int heads = Objects.requireNonNull(segment.originals()).citedBytes();
    assertThat(reads.stream().mapToInt(length -> length).sum()).isLessThan(heads / 3);
  }

  private static void assertSameRows(RecordChunk read, RecordChunk expected) {
    assertThat(values(read.ids())).isEqualTo(values(expected.ids()));
    FIELDS.forEach(
        name -> assertThat(values(read.field(name))).isEqualTo(values(expected.field(name))));
    for (int row = 0; row < read.rows(); row++) {
      assertThat(read.originals().get(row)).isEqualTo(expected.originals().get(row));
    }
  }

  private static List<List<String>> values(Column column) {
    String all = new String(column.bytes(), ISO_8859_1);
    return IntStream.range(0, column.rows())
        .mapToObj(
            row ->
                IntStream.range(column.rowStarts()[row], column.rowStarts()[row + 1])
                    .mapToObj(value -> all.substring(column.start(value), column.start(value + 1)))
                    .toList())
        .toList();
  }

  /** One value in {@code changed} differs from its original. */
  private static RecordChunk chunk(SplittableRandom random, int rows, String letters, int changed) {
    Map<String, ColumnBuilder> columns = new LinkedHashMap<>();
    FIELDS.forEach(name -> columns.put(name, new ColumnBuilder()));
    Originals.Builder originals = new Originals.Builder();
    for (int row = 0; row < rows; row++) {
      List<String> title = texts(random, letters, random.nextInt(4));
      List<String> names = texts(random, letters, random.nextInt(row % 700 == 9 ? 300 : 3));
      String original =
          "x".repeat(24)
              + names.stream()
                  .map(name -> "7001 \u001Fa" + name + ",\u001E")
                  .collect(Collectors.joining())
              + title.stream()
                  .map(part -> "\u001Fb" + part)
                  .collect(Collectors.joining("", "24510", "\u001E"))
              + "500  \u001Fa%s\u001E".formatted("note ".repeat(60));
      originals.add(row, original.getBytes(ISO_8859_1), original.length());
      Map<String, List<String>> fields =
          Map.of(
              "title", List.of(String.join(" ", title)),
              "main", title.stream().limit(1).toList(),
              "names", changed > 0 && row % 5 == 0 ? names.reversed() : names,
              "foreign", texts(random, letters, 1));
      columns.forEach(
          (name, column) -> {
            for (String value : Objects.requireNonNull(fields.get(name))) {
              byte[] bytes = value.getBytes(ISO_8859_1);
              if (changed > 0 && bytes.length > 0 && random.nextInt(changed) == 0) {
                bytes[random.nextInt(bytes.length)]++;
              }
              column.add(bytes, 0, bytes.length);
            }
            column.endRow();
          });
    }
    Map<String, Column> fields = new LinkedHashMap<>();
    columns.forEach((name, column) -> fields.put(name, column.build()));
    Column ids = Column.of(IntStream.range(0, rows).mapToObj(id -> List.of("" + id)).toList());
    return new RecordChunk(ids, fields, new BitSet(), Originals.of(originals.finish(rows)));
  }

  /** Mostly letters, even where the alphabet is odd, so that columns are still worth citing. */
  private static List<String> texts(SplittableRandom random, String letters, int count) {
    return Stream.generate(
            () -> {
              String used = random.nextInt(8) == 0 ? letters : LETTERS;
              return random
                  .ints(random.nextInt(random.nextInt(9) == 0 ? 5 : 150), 0, used.length())
                  .mapToObj(at -> used.substring(at, at + 1))
                  .collect(Collectors.joining());
            })
        .limit(count)
        .toList();
  }
}
