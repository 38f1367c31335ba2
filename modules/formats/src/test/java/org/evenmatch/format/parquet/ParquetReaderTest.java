package org.evenmatch.format.parquet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.read.RecordFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The files are from pyarrow: seven row groups of small, checksummed pages, in both versions. */
class ParquetReaderTest {
  @ParameterizedTest
  @ValueSource(strings = {"pages-v1.parquet", "pages-v2.parquet"})
  void rowsKeepTheirOrderAndValuesAroundAReject(String name) throws IOException {
    Loaded loaded = Loaded.withRejects(name, resource(name));
    assertThat(loaded.rows()).isEqualTo(expected());
    assertThat(loaded.rejects).singleElement().asString().contains("row 1235", "not UTF-8");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pages-v1.parquet", "pages-v2.parquet"})
  void damageIsRefusedOrLosesNoRow(String name) throws IOException {
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 100; round++) {
      byte[] file = resource(name);
      file[random.nextInt(file.length)] ^= (byte) (1 << random.nextInt(8));
      try {
        Loaded loaded = Loaded.withRejects(name, file);
        assertThat(loaded.rows().size() + loaded.rejects.size()).isEqualTo(3000);
      } catch (Failure failure) {
        assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT);
        refused++;
      }
    }
    assertThat(refused).isGreaterThan(50);
  }

  @Test
  void valuesSurviveTheEdgesOfTheSpoolsBlocks() throws IOException {
    List<String> texts = IntStream.range(0, 40).mapToObj(i -> "x".repeat(1 + i * 4001)).toList();
    assertThat(Loaded.records("a.parquet", written(texts)))
        .isEqualTo(
            IntStream.range(0, 40).mapToObj(i -> i + " text=[" + texts.get(i) + "]").toList());
  }

  @Test
  void joinedFilesAreRefused() throws IOException {
    byte[] first = written(List.of("PAR1PAR1", "b"));
    assertThat(Loaded.records("a.parquet", first)).hasSize(2);
    for (List<String> last :
        List.of(List.of("c", "d"), List.of("c", "long".repeat(9)), List.<String>of())) {
      ByteArrayOutputStream joined = new ByteArrayOutputStream();
      joined.writeBytes(first);
      joined.writeBytes(written(last));
      assertThatThrownBy(() -> Loaded.withRejects("a.parquet", joined.toByteArray()))
          .hasMessageContaining("were joined");
    }
  }

  private static byte[] written(List<String> texts) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    RowWriter out = TableFormat.named("parquet").open(List.of("id", "text"), null, file);
    for (int i = 0; i < texts.size(); i++) {
      for (String value : List.of(Integer.toString(i), texts.get(i))) {
        out.text(value.getBytes(StandardCharsets.UTF_8), 0, value.length());
      }
      out.endRow();
    }
    out.finish();
    return file.toByteArray();
  }

  /** A partition's folder gives a default, which only the row reader knows of. */
  @ParameterizedTest
  @ValueSource(
      strings = {"pyarrow.parquet", "types.parquet", "pages-v1.parquet", "pages-v2.parquet"})
  void plainColumnsEqualTheRowReaders(String name) throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 30; round++) {
      byte[] file = resource(name);
      file[random.nextInt(file.length)] ^= (byte) (round == 0 ? 0 : 1 << random.nextInt(8));
      assertThat(outcome("k=v/a.parquet", file).replace(" k=[v]", "").replace("k=v/", ""))
          .isEqualTo(outcome("a.parquet", file));
    }
  }

  private static String outcome(String name, byte[] file) throws IOException {
    try {
      Loaded loaded = Loaded.withRejects(name, file, "source", "s");
      return loaded.rows() + " " + loaded.rejects;
    } catch (Failure failure) {
      return failure.getMessage().replaceFirst("after row [0-9]+.*", "");
    }
  }

  /** The file is packed with Brotli. */
  @Test
  void bytesDurationsAndMidnightsBecomeText() throws IOException {
    assertThat(Loaded.records("a.parquet", resource("types.parquet")))
        .containsExactly(
            "a blob=[sha256:4cfaab99c57caabb4f6b6ebe057b81c712737e3f2513c4a2bc1ad2e185ba6d60] born=[1981-03-09] count=[5] gaps=[-PT5S, PT0S] kind=[x] raw=[café]"
                + " runs=[PT1H30M] seen=[1952-03-09] tags.key=[k] tags.value=[PT1.5S]",
            "b born=[1952-03-09T00:00:01] kind=[x] raw=[ff0001] runs=[P3D] seen=[1981-03-09T12:00:00Z]");
    assertThat(Loaded.records("hive/000000_0", resource("int96.parquet")))
        .containsExactly("a born=[1981-03-09]", "b born=[1952-03-09T00:00:01Z]");
  }

  /** The file is from pyarrow, with a schema as Spark notes it. */
  @Test
  void sparksIntervalsBecomeText() throws IOException {
    assertThat(Loaded.records("a.parquet", resource("spark-intervals.parquet")))
        .containsExactly("a age=[P14M] count=[5] runs=[PT1H30M]");
  }

  @Test
  void pandasPeriodsAndZonedTimesKeepTheirDay() throws IOException {
    assertThat(Loaded.records("a.parquet", resource("pandas-times.parquet")))
        .containsExactly(
            "a day=[1987-03-09] midnight=[1987-03-09] month=[1969-03] night=[1987-03-09T00:30:00+01:00] quarter=[1969Q4] utc=[1987-03-09T00:30:00Z] year=[1987]");
    assertThatThrownBy(() -> Loaded.records("a.parquet", resource("pandas-weeks.parquet")))
        .hasMessageContainingAll("'week'", "W-SUN");
  }

  @Test
  void aZonedDateKeepsItsDayAsAPartition() throws IOException {
    assertThat(
            Loaded.records(
                    "day=1990-03-08%2023%3A00%3A00.000000Z/a.parquet",
                    resource("pandas-partition.parquet"))
                .getFirst())
        .as("day")
        .contains("1990-03-09");
  }

  @Test
  void aPartitionThatPandasCallsTextStaysText() throws IOException {
    assertThat(Loaded.records("v=2.0/a.parquet", resource("pandas-text-partition.parquet")))
        .containsExactly("a v=[2.0]");
  }

  @Test
  void aFileOfAnIcebergTableIsRefused() throws IOException {
    byte[] file = resource("iceberg.parquet");
    assertThatThrownBy(() -> Loaded.withRejects("data/a.parquet", file))
        .hasMessageContainingAll("data/a.parquet", "Iceberg");
  }

  @Test
  void twoBinaryIdsNeverBecomeOne() throws IOException {
    byte[] file = resource("binary-ids.parquet");
    assertThatThrownBy(() -> Loaded.withRejects("a.parquet", file))
        .hasMessageContaining("two ids could become one");
    assertThat(Loaded.withRejects("a.parquet", file, "id", "wide").ids())
        .containsExactly("0041", "41");
  }

  @Test
  void norDoThoseOfTwoRowGroups() throws IOException {
    byte[] file = resource("binary-ids-apart.parquet");
    assertThatThrownBy(() -> Loaded.withRejects("a.parquet", file))
        .hasMessageContaining("two ids could become one");
  }

  /** Each column has three ids of nine rows. A hole in delta-coded ids makes such a run too. */
  @Test
  void aRunOfOneIdIsAFlaw() throws IOException {
    for (String id : List.of("id", "next")) {
      assertThat(Loaded.withRejects("a.parquet", resource("item-rows.parquet"), "id", id).flaws)
          .singleElement()
          .asString()
          .contains("fills a run of rows");
    }
  }

  @Test
  void aPandasIndexIsAFieldOnlyIfItHasAName() throws IOException {
    assertThat(Loaded.records("a.parquet", resource("pandas-filtered.parquet")))
        .containsExactly("a v=[x]", "b v=[y]", "d v=[z]");
    assertThat(Loaded.records("a.parquet", resource("pandas-range.parquet")))
        .containsExactly("101 v=[x]", "103 v=[y]", "105 v=[z]");
  }

  @Test
  void anEmptyTableFromFastparquetLoads() throws IOException {
    byte[] file = resource("fastparquet-empty.parquet");
    Loaded loaded = Loaded.withRejects("a.parquet", file);
    assertThat(loaded.rows()).isEmpty();
    assertThat(loaded.chunks.getFirst().fields()).containsOnlyKeys("v");
  }

  @Test
  void idsThatADoubleHasRoundedAreRejected() throws IOException {
    Loaded loaded = Loaded.withRejects("a.parquet", resource("double-ids.parquet"));
    assertThat(loaded.ids()).containsExactly("1", "9007199254740991");
    assertThat(loaded.rejects).singleElement().asString().contains("row 3", "lost digits");
  }

  @Test
  void columnsThatDifferOnlyInCaseAreRefused() {
    assertThatThrownBy(() -> Loaded.records("a.parquet", resource("two-names.parquet")))
        .hasMessageContaining("'Name' and 'name'");
  }

  /** DuckDB packed 630 MB of one text into 5 kB. */
  @Test
  void constantColumnsAreRead(@TempDir Path temp) throws IOException {
    AtomicLong rows = new AtomicLong();
    RecordFiles.read(
        "a.parquet",
        new ByteArrayInputStream(resource("constant.parquet")),
        ReadOptions.DEFAULT,
        temp,
        chunk -> {
          assertThat(chunk.field("c").text(chunk.rows() - 1)).isEqualTo("abc".repeat(700));
          rows.addAndGet(chunk.rows());
        });
    assertThat(rows).hasValue(300_000);
  }

  @Test
  void aRowGroupThatGrowsWithoutEndIsRefused(@TempDir Path temp) throws IOException {
    ChunkBuilder records =
        new ChunkBuilder("a", ReadOptions.DEFAULT, new Loaded(false), ReaderState.START);
    for (int length : new int[] {30_000, 1 << 20}) {
      try (ColumnSpool spool = new ColumnSpool(temp, List.of(records.id()), 1 << 20)) {
        ColumnSpool.Writer out = spool.writer(1000);
        assertThatThrownBy(
                () -> {
                  for (int row = 0; row < 1000; row++) {
                    out.startRow();
                    out.add(new byte[length], 0, length);
                  }
                  out.endColumn();
                })
            .isInstanceOf(ColumnSpool.TooLarge.class);
      }
    }
  }

  private static List<String> expected() {
    return IntStream.range(0, 3000).filter(i -> i != 1234).mapToObj(i -> row(i)).toList();
  }

  private static String row(int i) {
    List<String> words =
        Stream.concat(IntStream.range(0, i % 4).mapToObj(j -> "w" + j), Stream.of("last")).toList();
    return "%d tags.key=[k] tags.value=[%d]".formatted(i, i % 3)
        + (i % 7 == 0 ? "" : " title=[t" + i % 50 + "]")
        + (i % 5 == 0 ? "" : " words=" + words);
  }

  private byte[] resource(String name) throws IOException {
    try (InputStream in = getClass().getResourceAsStream("/org/evenmatch/format/" + name)) {
      return in.readAllBytes();
    }
  }

  @Test
  void filesThatAreJoinedWithALineEndAreRefused() throws IOException {
    refusesTwoFilesAround("\r\n");
  }

  @Test
  void filesThatAreJoinedWithTextAreRefused() throws IOException {
    refusesTwoFilesAround("\n==> b.parquet <==\n");
  }

  @Test
  void valuesThatSpellAJointAreNone() throws IOException {
    assertThat(Loaded.records("a.parquet", written(List.of("!", "a\0PAR1PAR1\u0015", "z"))))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"pandas-two-levels.parquet", "pandas-nested-level.parquet"})
  void anUnnamedIndexLevelBeforeANamedOneIsNoField(String name) throws IOException {
    assertThat(Loaded.records(name, resource(name)))
        .isEqualTo(
            Loaded.records("a.csv", "id,title\na,x\nb,y\n".getBytes(StandardCharsets.UTF_8)));
  }

  /** Both are by pyarrow, and have a column whose values are Parquet files. */
  @Test
  void statisticsThatSpellAJointAreNone() throws IOException {
    for (String name : List.of("files-in-statistics.parquet", "files-in-index.parquet")) {
      byte[] file = resource(name);
      assertThat(Loaded.records(name, file)).hasSize(2);
      ByteArrayOutputStream twice = new ByteArrayOutputStream();
      twice.writeBytes(file);
      twice.writeBytes(file);
      assertThatThrownBy(() -> Loaded.records(name, twice.toByteArray()))
          .hasMessageContaining("were joined");
    }
  }

  private void refusesTwoFilesAround(String between) throws IOException {
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    joined.writeBytes(written(List.of("a", "b")));
    joined.writeBytes(between.getBytes(StandardCharsets.US_ASCII));
    joined.writeBytes(written(List.of("c", "d")));
    assertThatThrownBy(() -> Loaded.withRejects("a.parquet", joined.toByteArray()))
        .hasMessageContaining("were joined");
  }

  /** Spark 4.1 wrote the first two files, and reads these values back. */
  @Test
  void sparksLegacyCalendarGivesTheDatesThatWereWritten() throws IOException {
    assertThat(Loaded.records("a.parquet", resource("spark-legacy-dates.parquet")))
        .containsExactly(
            "0 day=[1455-02-23] local=[1455-02-23T12:30:00] time=[1455-02-23T17:26:02Z]",
            "1 day=[1850-03-01] local=[1850-03-01T12:30:00] time=[1850-03-01T17:26:02Z]",
            "2 day=[1999-12-31] local=[1999-12-31T12:30:00] time=[1999-12-31T17:30:00Z]");
    assertThat(Loaded.records("a.parquet", resource("spark-legacy-int96.parquet")).getFirst())
        .isEqualTo("0 day=[1455-02-23] local=[1455-02-23T12:30:00] time=[1455-02-23T12:30:00Z]");
  }

  @Test
  void withoutTheLegacyKeySparksVersionNamesTheCalendar() throws IOException {
    String file =
        new String(resource("spark-legacy-dates.parquet"), ISO_8859_1)
            .replace("legacyD", "legacyX");
    assertThat(
            Loaded.records("a.parquet", file.replace("4.1.2", "2.4.8").getBytes(ISO_8859_1))
                .getFirst())
        .contains("day=[1455-02-23]");
    assertThat(Loaded.records("a.parquet", file.getBytes(ISO_8859_1)).getFirst())
        .contains("day=[1455-03-04]");
    Loaded unknown =
        Loaded.withRejects(
            "a.parquet",
            file.replace("spark.version", "spark.versioX")
                .replace("timeZone", "timeZonX")
                .getBytes(ISO_8859_1));
    assertThat(unknown.ids()).containsExactly("1", "2");
    assertThat(unknown.rejects).singleElement().asString().contains("names no calendar");
  }

  @Test
  void sparksZoneMayHaveSingleDigits() {
    Instant early = Instant.parse("1899-12-30T12:00:00Z");
    for (String zone : List.of("GMT+8:00", "-8:00", "UTC+05:3", "+5:3", "GMT+8")) {
      assertThat(new SparkCalendar(SparkCalendar.Kind.LEGACY, zone).instant(early))
          .isEqualTo(early);
    }
  }
}
