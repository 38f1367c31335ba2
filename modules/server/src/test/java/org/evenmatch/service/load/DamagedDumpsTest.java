package org.evenmatch.service.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.evenmatch.service.load.BatchCountsTest.rows;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.metadata.BatchReceipt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

/** A damaged dump removes nothing. */
class DamagedDumpsTest extends DatasetsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");

  /** So few that --max-shrink never refuses a dump. */
  private static final int RECORDS = 8;

  @ParameterizedTest
  @ValueSource(
      strings = {"a.csv", "a.tsv", "a.jsonl", "a.json", "a.mrc", "a.xml", "a.marc.json", "a.mrk"})
  void damageRemovesNoRecordUnlessItLeavesASoundDump(String name) throws IOException {
    Random random = new Random(name.hashCode());
    String sound = sample(name);
    int kept = 0;
    for (int round = 0; round < Integer.getInteger("rounds", 200); round++) {
      String damaged = damage(sound, random);
      if (isSound(name, damaged)) {
        continue;
      }
      String dataset = "d" + round;
      assertThat(dump(dataset, name, sound).live()).isEqualTo(RECORDS);
      try {
        assertThat(dump(dataset, name, damaged).removed()).as(damaged).isZero();
      } catch (Failure failure) {
        assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT);
        assertThat(datasets.queries().describe(dataset).live()).isEqualTo(RECORDS);
      }
      kept++;
    }
    assertThat(kept).isGreaterThan(50);
  }

  @ParameterizedTest
  @ValueSource(strings = {",v\n", "#REF!,v\n", "1\n", "1,2,000 leagues\n", "a line of a log\n"})
  void theReceiptNamesTheLine(String row) throws IOException {
    load("s", false, rows(0, 3));
    assertHolds(dump("0,new\n" + row), 2, "a.csv, line 3");
    assertThat(current()).isEqualTo(Map.of("s:0", "new", "s:1", "v", "s:2", "v"));

    datasets.delete("d", caller("gone"), SOURCE, files("ids", "1\n2"));
    assertThat(dump("0,new\n" + row).held()).isZero();
    assertThat(current()).isEqualTo(Map.of("s:0", "new"));
  }

  @Test
  void aRecordWhoseRowIsTooWideEveryNightStaysHeld() throws IOException {
    load("s", false, rows(0, 3));
    for (int night = 0; night < 3; night++) {
      BatchReceipt receipt = dump("1,2,000 leagues\n0,night " + night + "\n");
      assertThat(receipt.held()).isEqualTo(night == 0 ? 2 : 1);
    }
    assertThat(current()).isEqualTo(Map.of("s:0", "night 2", "s:1", "v"));
    assertThat(dump("0,last\n").removed()).isOne();
  }

  /** The zeros stand for the bytes from inside the first title to inside the third. */
  @ParameterizedTest
  @ValueSource(strings = {"a.csv", "a.tsv", "a.mrc", "a.mrk"})
  void aBlockOfZerosRemovesNothing(String name) throws IOException {
    String sound = sample(name);
    String title = name.endsWith("sv") ? "Salt" : "Book";
    int first = sound.indexOf(title);
    int third = sound.indexOf(title, sound.indexOf(title, first + 1) + 1);
    String holed = sound.substring(0, first + 1) + "\0".repeat(4096) + sound.substring(third + 1);
    dump("d", name, sound);
    if (name.equals("a.mrc")) {
      assertHolds(dump("d", name, holed), 3, "byte 0");
    } else {
      assertThatThrownBy(() -> dump("d", name, holed)).hasMessageContaining("4096 zero bytes");
    }
    assertThat(datasets.queries().describe("d").live()).isEqualTo(RECORDS);
  }

  @Test
  void valuesThatArePaddedWithZerosLoad() throws IOException {
    String padding = "\0".repeat(4095);
    assertThat(dump("0,v" + padding + "\n1,v" + padding + "\n").live()).isEqualTo(2);
  }

  @Test
  void aTableWithoutItsLastLineEndHoldsWhatItLacks() throws IOException {
    for (String cut : List.of("0,v\n2,v", "0,v\n2,\"v\"")) {
      dump(rows(0, 3));
      assertHolds(dump(cut), 1, "no line end");
    }
    assertThat(dump("0,v\n1,v\n2,v").held()).isZero();
  }

  @Test
  void packingExcusesNoOpenEndHoweverOftenItCame() throws IOException {
    packedDump("0,v\n1,v\n2,v\n3,w");
    packedDump("0,v\n1,v\n2,v\n3,v");
    assertHolds(packedDump("0,v\n1,v\n3,v"), 1, "no line end");
  }

  @Test
  void oneFilesOpenEndExcusesNoOthers() throws IOException {
    packedDump("0,v", "1,v\n2,v\n3,v\n4,v\n");
    assertHolds(packedDump("0,v", "1,v\n2,"), 2, "no line end");
  }

  @Test
  void aCutAmongNewRecordsIsNoHabit() throws IOException {
    packedDump("0,v\n1,v\n");
    packedDump("0,v\n1,v\n2,");
    assertHolds(packedDump("0,v\n1,"), 1, "no line end");
  }

  private BatchReceipt packedDump(String... rowsOfFiles) throws IOException {
    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (ZipOutputStream out = new ZipOutputStream(packed)) {
      for (int file = 0; file < rowsOfFiles.length; file++) {
        out.putNextEntry(new ZipEntry(file + ".csv"));
        out.write(("id,v\n" + rowsOfFiles[file]).getBytes(ISO_8859_1));
      }
    }
    return dump("d", "a.zip", packed.toString(ISO_8859_1));
  }

  @Test
  void aRejectThatRecursMakesWithdrawalsComeOneDumpLate() throws IOException {
    dump(rows(0, 4) + ",x\n");
    assertHolds(dump(rows(1, 4) + ",x\n"), 1, "line 5");
    BatchReceipt next = dump(rows(2, 4) + ",x\n");
    assertThat(List.of(next.removed(), next.held())).containsExactly(1L, 1L);
    assertThat(current()).containsOnlyKeys("s:1", "s:2", "s:3");
  }

  @Test
  void aRecordThatCameAfterTheLastDumpIsHeldToo() throws IOException {
    dump(rows(0, 3) + ",x\n");
    load("s", false, "1,changed\n7,x\n");
    assertHolds(dump("0,v\n2,v\n,x\n"), 2, "line 4");
    assertThat(current()).containsEntry("s:1", "changed").containsEntry("s:7", "x");
  }

  @Test
  void aRecordWithoutASourceIsProtectedOnlyIfItIsTheSources() throws IOException {
    load(null, false, "s:1,v\nt:1,v\n");
    ReadOptions options = SOURCE.withPrefixedIds(true);
    assertHolds(
        datasets.load(
            "d", caller("x"), options, Replacement.DEFAULT, csv("id,v\n0,v\n,x\n"), _ -> {}),
        1,
        "line 3");
    assertThat(current()).containsOnlyKeys("s:0", "s:1", "t:1");
  }

  @Test
  void theNodeThatConfirmsAnOvertakenDumpChecksAgain() throws IOException {
    load("s", false, rows(0, 2));
    Caller caller = new Caller("dump", datasets.position());
    Datasets node = interrupted(() -> load("s", false, "7,x\n"));
    Overtaken overtaken =
        assertThrows(
            Overtaken.class,
            () ->
                node.load(
                    "d",
                    caller,
                    SOURCE,
                    Replacement.DEFAULT,
                    csv("id,v\n0,v\n1,v\n,x\n"),
                    _ -> {}));
    String upload = Objects.requireNonNull(overtaken.upload());
    assertHolds(nodes.get("c").confirm("d", upload, overtaken.position(), null), 1, "line 4");
    assertThat(current()).containsEntry("s:7", "x");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id,v\n0,v\n,x\n", "id,v\n0,v"})
  void noLimitLetsADamagedDumpRemoveRecords(String text) throws IOException {
    load("s", false, rows(0, 2));
    assertHolds(
        datasets.load("d", caller("x"), SOURCE, Replacement.upTo(100), csv(text), _ -> {}),
        1,
        "damaged");
  }

  private static String sample(String name) {
    Record[] books =
        IntStream.range(0, RECORDS)
            .mapToObj(i -> MarcSamples.book("1" + i, "100 1 $aQuorn", "245 10$aBook " + i))
            .toArray(Record[]::new);
    return switch (name) {
      case "a.csv" -> "id,t,y\n" + lines("1%d,\"Salt, sea\",1999", "\n") + "\n";
      case "a.tsv" -> "t\tid\r\n" + lines("Salt\t1%d", "\r\n") + "\r\n";
      case "a.jsonl" -> lines("{\"t\":[\"Salt\"],\"id\":1%d,\"by\":{\"id\":3}}", "\n") + "\n";
      case "a.json" -> "[" + lines("{\"id\":\"1%d\",\"t\":\"Salt\"}", ",\n") + "]";
      default -> new String(MarcSamples.file(name, books), ISO_8859_1);
    };
  }

  private static String lines(String form, String separator) {
    return IntStream.range(0, RECORDS)
        .mapToObj(form::formatted)
        .collect(Collectors.joining(separator));
  }

  /** Cuts, drops, overwrites, inserts or repeats bytes. */
  private static String damage(String file, Random random) {
    int start = random.nextInt(file.length());
    int most = random.nextBoolean() ? 3 : file.length() / 3;
    int end = Math.min(file.length(), start + 1 + random.nextInt(most));
    String signs = "\0\n\r\t\",{}<>$= \u001D\u001E\u001F\u00FF";
    char sign =
        random.nextBoolean()
            ? signs.charAt(random.nextInt(signs.length()))
            : (char) random.nextInt(256);
    String head = file.substring(0, start);
    return switch (random.nextInt(6)) {
      case 0 -> head;
      case 1 -> head + file.substring(end);
      case 2 -> head + sign + file.substring(start + 1);
      case 3 -> head + String.valueOf(sign).repeat(end - start) + file.substring(end);
      case 4 -> head + sign + file.substring(start);
      default -> file.substring(0, end) + file.substring(start);
    };
  }

  /** Whether every record is readable, in Latin-1 if not in UTF-8, and a table's last line ends. */
  private boolean isSound(String name, String text) throws IOException {
    if (name.endsWith("sv") && !text.endsWith("\n") && !text.endsWith("\r")) {
      return false;
    }
    for (String encoding : List.of("utf-8", "latin1")) {
      try {
        Map<String, String> options = Map.of("source", "s", "encoding", encoding);
        RecordFiles.read(
            name, bytes(text), ReadOptions.fromParameters(options::get), scratch, _ -> {});
        return true;
      } catch (Failure failure) {
        assertThat(failure.kind()).isEqualTo(Failure.Kind.BAD_INPUT);
      }
    }
    return false;
  }

  private BatchReceipt dump(String rows) throws IOException {
    return dump("d", "a.csv", "id,v\n" + rows);
  }

  private BatchReceipt dump(String dataset, String name, String text) throws IOException {
    return datasets.load(
        dataset,
        caller("k" + keys++),
        SOURCE,
        Replacement.DEFAULT,
        List.of(new Datasets.File(name, bytes(text))).iterator(),
        _ -> {});
  }

  private static ByteArrayInputStream bytes(String text) {
    return new ByteArrayInputStream(text.getBytes(ISO_8859_1));
  }
}
