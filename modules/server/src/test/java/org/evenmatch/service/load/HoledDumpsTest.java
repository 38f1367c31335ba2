package org.evenmatch.service.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.TestSnapshots.Row;
import org.evenmatch.format.Format;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

/** Damage that leaves a sound structure removes nothing, and old flaws block no source. */
class HoledDumpsTest extends NightsFixture {
  /** So few that --max-shrink never refuses a dump. */
  private static final int RECORDS = 5;

  private static final String TITLE = "Salt orchards of the north";

  private ReadOptions options = ReadOptions.DEFAULT.withSource("s");

  /** Stated to be whole, so that nothing but a sign of damage can keep a record. */
  private Replacement replacement = new Replacement(10, true, false);

  static List<String> names() {
    return List.of("a.csv", "a.tsv", "a.jsonl", "a.json", "a.mrc", "a.xml", "a.marc.json", "a.mrk");
  }

  /** Every other hole starts in a title, where it is likeliest to leave a sound structure. */
  @ParameterizedTest
  @MethodSource("names")
  void noHoleOfAnyLengthRemovesARecord(String name) throws IOException {
    Random random = new Random(name.hashCode());
    String sound = sample(name, RECORDS);
    dump(name, sound);
    for (int length = 1; length <= sound.length(); length++) {
      for (String filling : List.of("\0", "\u00FF")) {
        int last = sound.length() - length;
        int inTitle = sound.indexOf(TITLE) + random.nextInt(TITLE.length());
        int at = random.nextBoolean() ? Math.min(last, inTitle) : random.nextInt(last + 1);
        assertRemovesNothing(name, sound, holed(sound, at, at + length, filling));
      }
    }
  }

  @ParameterizedTest
  @MethodSource("names")
  void norDoesAShorterOneInThePlaceOfRecords(String name) throws IOException {
    String sound = sample(name, RECORDS);
    dump(name, sound);
    for (String filling : List.of("\0", "\u00FF", "\u0004", "\0\0\0\0")) {
      for (String value : List.of(TITLE, "Gift")) {
        String head = sound.substring(0, sound.indexOf(value) + 2);
        assertRemovesNothing(
            name, sound, head + filling + sound.substring(sound.lastIndexOf(value) + 2));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\0", " ", "\n", "x"})
  void binaryMarcShowsAHoleWhateverFillsIt(String filling) throws IOException {
    String sound = sample("a.mrc", RECORDS);
    int each = sound.length() / RECORDS;
    dump("a.mrc", sound);
    for (int at = 0; at + each <= sound.length(); at++) {
      assertRemovesNothing("a.mrc", sound, holed(sound, at, at + each, filling));
    }
  }

  @Test
  void wideTextHasZerosOfItsOwn() throws IOException {
    String sound = wide(sample("a.csv", RECORDS));
    dump("a.csv", sound);
    int first = sound.indexOf("S\0a\0");
    assertRemovesNothing("a.csv", sound, holed(sound, first, sound.lastIndexOf("S\0a\0"), "\0"));
    assertThat(dump("a.csv", wide(sample("a.csv", RECORDS - 1))).removed()).isOne();
  }

  @ParameterizedTest
  @MethodSource("names")
  void theSameFlawEveryNightBlocksNoWithdrawal(String name) throws IOException {
    // A zero breaks the syntax of a whole document.
    String zero = List.of("a.xml", "a.json").contains(name) ? "\u00FF" : "\0";
    // In binary MARC, a zero that keeps the length is no flaw.
    String inPlace = name.equals("a.mrc") ? "\u00FF" : zero;
    for (String flawed : List.of("G\u00FFft", "G" + inPlace + "ft", "Gifts" + zero)) {
      load("s", true, "");

      for (int records = RECORDS; records > 1; records--) {
        assertOneDumpLate(records, dump(name, sample(name, records).replaceFirst("Gift", flawed)));
      }
    }
  }

  @Test
  void norAfterACompaction() throws IOException {
    dump("a.csv", "id,v\n1,a\n2,b\n,no id\n");
    for (int i = 0; i < 6; i++) {
      load("s", false, "1,changed " + i + "\n");
    }
    compact();
    assertThat(datasets.queries().describe("d").batches()).hasSizeLessThan(4);
    assertHolds(dump("a.csv", "id,v\n1,a\n,no id\n"), 1, "line 3");
    assertThat(dump("a.csv", "id,v\n1,b\n,no id\n").removed()).isOne();
  }

  @ParameterizedTest
  @MethodSource("names")
  void norIfTheExportStampsEachRecord(String name) throws IOException {
    for (String flawed : List.of("Gift", TITLE)) {
      load("s", true, "");
      for (int records = RECORDS; records > 2; records--) {
        String stamped = flawed.equals(TITLE) ? "Gift" : "Salt";
        String text =
            sample(name, records)
                .replace(stamped, "Day" + records)
                .replaceFirst(flawed, "\u00FF" + flawed.substring(1));
        assertOneDumpLate(records, dump(name, text));
      }
    }
  }

  @Test
  void anyRecordMayHaveEndedAFileOfAnOlderRelease() throws IOException {
    storeDumpOfAnOlderRelease();
    replacement = Replacement.DEFAULT;
    assertHolds(dump("a.csv", "id,v\n1,v\n3,v\n"), 1, "unfinished");
    assertThat(dump("a.csv", "id,v\n3,v\n").removed()).isEqualTo(2);
  }

  @ParameterizedTest
  @MethodSource("names")
  void aHoleShowsEvenWhereItsBytesDecode(String name) throws IOException {
    options = new ReadOptions(null, null, "s", "windows-1252", null, 0);
    String sound = sample(name, RECORDS);
    dump(name, sound);
    for (String filling : List.of("\u00FF", "\u001A")) {
      assertRemovesNothing(
          name, sound, holed(sound, sound.indexOf(TITLE), sound.lastIndexOf(TITLE), filling));
    }
  }

  @Test
  void aWriterMayFillItsLastBlock() throws IOException {
    for (int records = 30; records > 0; records--) {
      String sound = sample("a.mrc", records);
      String filled = sound + " ".repeat(Math.floorMod(-sound.length(), 2048));
      BatchReceipt receipt = dump("a.mrc", filled);
      assertThat(receipt.live() - receipt.held()).isEqualTo(records);
      assertThat(receipt.held()).isLessThanOrEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 100})
  void aZeroedTailIsNoPadding(int blanks) throws IOException {
    String records = sample("a.mrc", RECORDS);
    String first = noted("");
    first = noted("n".repeat(Math.floorMod(-first.length() - records.length() - blanks, 2048)));
    String sound = first + records + " ".repeat(blanks);
    assertThat(sound.length() % 2048).isZero();
    dump("a.mrc", sound);
    int last = sound.length() - blanks - records.length() / RECORDS;
    assertHolds(dump("a.mrc", holed(sound, last, sound.length(), "\0")), 1, "damaged");
  }

  @Test
  void aLongUsualRejectExcusesNoHoleInItsSurplusCell() throws IOException {
    String sound = "id,t\n0,A, " + "long ".repeat(400) + "\n1,Emma\n2,Dune\n3,Salt\n";
    dump("a.csv", sound);
    String damaged = holed(sound, 1900, sound.indexOf("ne\n3"), "\u00FF");
    assertHolds(dump("a.csv", damaged), 2, "damaged");
  }

  @ParameterizedTest
  @ValueSource(ints = {512, 10_240})
  void aZeroedTailIsNoEndOfATar(int block) throws IOException {
    String sound = tar(200, block);
    dump("a.tar", sound);
    assertHolds(dump("a.tar", holed(sound, 188 << 10, sound.length(), "\0")), 12, "zero bytes");
    dump("a.tar", sound);
    for (int files = 199; files > 188; files--) {
      assertThat(dump("a.tar", tar(files, block)).removed()).isOne();
    }
  }

  @Test
  void aTarsLargeBlocksExcuseNoZeroedTail() throws IOException {
    String sound = tar(200, 32 << 10);
    dump("a.tar", sound);
    assertHolds(dump("a.tar", holed(sound, 188 << 10, sound.length(), "\0")), 12, "gzip");
  }

  @Test
  void aWritersPaddingExcusesNoLongerRun() throws IOException {
    String sound =
        Arrays.stream(sample("a.mrc", RECORDS).split("(?<=\u001D)", 0))
            .map(each -> each + "\0".repeat(512 - each.length()))
            .collect(Collectors.joining());
    dump("a.mrc", sound);
    assertRemovesNothing("a.mrc", sound, holed(sound, 512, 1024, "\0"));
  }

  @Test
  void theRestOfATagBetweenFieldsIsAFlaw() throws IOException {
    String sound = sample("a.xml", RECORDS);
    dump("a.xml", sound);
    assertRemovesNothing(
        "a.xml",
        sound,
        sound.substring(0, sound.indexOf("<marc:datafield tag=\"590\""))
            + sound.substring(sound.lastIndexOf("afield>")));
  }

  @Test
  void aWriterThatPadsEveryValueWithdrawsOneDumpLate() throws IOException {
    dump("a.csv", "id,v\n1,a\0\0\0\n2,bb\0\0\n");
    assertHolds(dump("a.csv", "id,v\n2,bb\0\0\n3,ccc\0\n"), 1, "zero bytes");
    assertThat(dump("a.csv", "id,v\n2,bb\0\0\n3,ccc\0\n4,d\0\0\0\n").removed()).isOne();
  }

  @Test
  void soDoesOneWithThousandsOfRejects() throws IOException {
    String rejects = lines(10_500, ",no id %d\n");
    dump("a.csv", "id,v\n1,a\n2,b\n3,c\n" + rejects);
    assertHolds(dump("a.csv", "id,v\n" + rejects + "1,a\n2,b\n"), 1, "line 2");
    assertThat(dump("a.csv", "id,v\n1,a\n2,b\n" + rejects).removed()).isOne();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,t,y\n1,\"Ahoy,said,1990\n3,On\n7\",1980\n",
        "id,t,y\n1,a,\"Ahoy, 1990\n3, On 7\"\n",
        "t,y,id\nA,\"Ahoy,said,3\nOn the 7\",1\n"
      })
  void strayQuotesRemoveNoRowThatTheyEnclose(String table) throws IOException {
    load("s", false, "1,v\n3,v\n4,v\n");
    assertHolds(dump("a.csv", table), 2, "quotes");
    options = new ReadOptions(Format.QUOTED_CSV, null, "s", null, null, 0);
    assertThat(dump("a.csv", table).removed()).isEqualTo(2);
  }

  @Test
  void anAddressOfSeveralLinesBlocksNoWithdrawal() throws IOException {
    load("s", false, "1,v\n3,v\n");
    assertThat(dump("a.csv", "id,v,w\n1,a,\"3 Quay\nOslo, Norway\"\n").removed()).isOne();
  }

  @Test
  void aSoundDumpOfAnOlderReleaseExcusesNoHalfLetter() throws IOException {
    storeDumpOfAnOlderRelease();

    assertHolds(dump("a.csv", "id,v\n1,v\n2,\u00D0v\n"), 1, "damaged");
  }

  /** For dumps of which each has one record fewer. */
  private static void assertOneDumpLate(int records, BatchReceipt receipt) {
    assertThat(receipt.held()).isEqualTo(records < RECORDS ? 1 : 0);
    assertThat(receipt.removed()).isEqualTo(records < RECORDS - 1 ? 1 : 0);
  }

  private void storeDumpOfAnOlderRelease() throws IOException {
    List<Row> rows = List.of(new Row("s:1", "v"), new Row("s:2", "v"), new Row("s:3", "v"));
    storeOlder(sink -> TestSnapshots.batch(sink, scratch, "s", true, rows, 7));
  }

  private void assertRemovesNothing(String name, String sound, String damaged) throws IOException {
    try {
      assertThat(dump(name, damaged).removed()).as(damaged.replace("%", "%%")).isZero();
    } catch (Failure failure) {
      assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT);
      return;
    }
    load("s", true, "");
    assertThat(dump(name, sound).live()).isEqualTo(RECORDS);
  }

  private static String tar(int files, int block) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (TarArchiveOutputStream tar = new TarArchiveOutputStream(bytes, block)) {
      for (int i = 0; i < files; i++) {
        byte[] table = ("id\n" + i + "\n").getBytes(ISO_8859_1);
        TarArchiveEntry entry = new TarArchiveEntry(i + ".csv");
        entry.setSize(table.length);
        tar.putArchiveEntry(entry);
        tar.write(table);
        tar.closeArchiveEntry();
      }
    }
    return bytes.toString(ISO_8859_1);
  }

  private static String noted(String note) {
    Record book = MarcSamples.book("1", "245 10$a" + TITLE, "590   $aA" + note);
    return new String(MarcSamples.file("a.mrc", book), ISO_8859_1);
  }

  private static String holed(String file, int from, int to, String filling) {
    return file.substring(0, from) + filling.repeat(to - from) + file.substring(to);
  }

  private static String wide(String text) {
    return new String(("\uFEFF" + text).getBytes(UTF_16LE), ISO_8859_1);
  }

  private static String sample(String name, int records) {
    String object = "{\"id\":1%d,\"t\":\"" + TITLE + "\",\"n\":\"Gift\"}";
    Record[] books =
        IntStream.range(0, records)
            .mapToObj(i -> MarcSamples.book("1" + i, "245 10$a" + TITLE, "590   $aGift"))
            .toArray(Record[]::new);
    return switch (name) {
      case "a.csv" -> "id,t,n\n" + lines(records, "1%d," + TITLE + ",\"Gift\"\n");
      case "a.tsv" -> "t\tn\tid\r\n" + lines(records, TITLE + "\tGift\t1%d\r\n");
      case "a.jsonl" -> lines(records, object + "\n");
      case "a.json" -> "[" + lines(records, ",\n" + object).substring(1) + "]";
      default -> new String(MarcSamples.file(name, books), ISO_8859_1);
    };
  }

  private static String lines(int count, String form) {
    return IntStream.range(0, count).mapToObj(form::formatted).collect(Collectors.joining());
  }

  private BatchReceipt dump(String name, String text) throws IOException {
    var file = new Datasets.File(name, new ByteArrayInputStream(text.getBytes(ISO_8859_1)));
    return datasets.load(
        "d", caller("k" + keys++), options, replacement, List.of(file).iterator(), _ -> {});
  }
}
