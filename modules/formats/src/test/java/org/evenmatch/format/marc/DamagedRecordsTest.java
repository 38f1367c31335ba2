package org.evenmatch.format.marc;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.format.MarcSamples.book;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.evenmatch.format.Format;
import org.evenmatch.format.Loaded;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.marc4j.marc.Record;

/** In every format, records, deletions and rejects add up, and a damaged record harms no other. */
class DamagedRecordsTest {
  private static final int RECORDS = 12;

  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "csv",
        "quoted-csv",
        "parquet",
        "spark-csv",
        "tsv",
        "plain-tsv",
        "jsonl",
        "json",
        "marc",
        "marcxml",
        "marc-json",
        "mrk"
      })
  void eachRecordCountsOnceAndSoundOnesAreUnharmed(String name) throws IOException {
    Format format = Format.named(name);
    int rejected = 0;
    for (int round = 0; round < 300; round++) {
      List<String> all = new ArrayList<>();
      List<String> sound = new ArrayList<>();
      for (int i = 0; i < RECORDS; i++) {
        String record = record(format, "r" + (char) ('a' + i) + "x");
        boolean damages = i > 0 && random.nextInt(4) == 0 && all.getLast().equals(sound.getLast());
        all.add(damages ? damaged(format, record) : record);
        if (!damages) {
          sound.add(record);
        }
      }
      Loaded loaded = load(format, all);
      assertThat(loaded.rows())
          .as("%s", all)
          .containsSubsequence(load(format, sound).rows())
          .hasSize(RECORDS - loaded.rejects.size());
      assertThat(load(format, sound).rows()).hasSameSizeAs(sound);
      rejected += loaded.rejects.size();
    }
    assertThat(rejected).isGreaterThan(100);
  }

  /** One record, with a character for each byte. */
  private String record(Format format, String id) {
    String title = "Salt orchards" + " and more".repeat(random.nextInt(12));
    Record marc = book(id, "100 1 $aQuorn", "245 10$a" + title, "500   $aA note");
    marc.getLeader().setRecordStatus(random.nextInt(5) == 0 ? 'd' : 'n');
    return switch (format) {
      case CSV, QUOTED_CSV, SPARK_CSV -> id + "," + title + ",1999\n";
      case TSV, PLAIN_TSV, PARQUET -> id + "\t" + title + "\t1999\n";
      case JSONL, JSON -> "{\"id\":\"%s\",\"title\":\"%s\"}\n".formatted(id, title);
      case MARCXML ->
          text(MarcSamples.xml(marc))
              .replaceAll("(?s)^.*?(<\\w*:?record>.*record>).*", "$1")
              .replace("marc:", "");
      case MARC_JSON -> text(MarcSamples.json(marc)).strip() + "\n";
      case MRK -> text(MarcSamples.mrk(marc));
      default -> text(random.nextBoolean() ? MarcSamples.utf8(marc) : MarcSamples.marc8(marc));
    };
  }

  /** Damage that leaves the syntax of a document whole, as any other refuses the file. */
  private String damaged(Format format, String record) {
    return switch (format) {
      case JSON ->
          pick("7", "{}", record.replace("Salt", "\u00FF"), record.replace("\"id\"", "\"Title\""));
      case MARCXML ->
          pick(
              record.replace("Salt", "\u00FF"),
              record.replace("Salt", "<i>Salt</i>"),
              record.replace("Salt", "<record/>"),
              record.replace("leader", "header"),
              record.replace("001", "002"),
              "<record/>");
      case PARQUET ->
          pick(
              record.replace("Salt", "\u00FF"),
              record.replace("1999", "\u00C3"),
              record.replace("x\t", "\u00FF\t"),
              record.substring(3),
              "NULL" + record.substring(3),
              "\t\t\n");
      // Binary MARC and mnemonic text may break off, with the next record right behind.
      case MARC ->
          random.nextBoolean()
              ? record.substring(0, random.nextInt(2, record.length()))
              : changed(record, 0, 1);
      case MRK ->
          random.nextBoolean()
              ? record.substring(0, random.nextInt(2, record.length()))
              : changed(record, 32, 3);
      default ->
          random.nextBoolean()
              ? record.substring(0, random.nextInt(2, record.length())) + "\n"
              : changed(record, 2, 1);
    };
  }

  /** Loses, adds or changes a few bytes between the margins. */
  private String changed(String record, int head, int tail) {
    int at = random.nextInt(head, record.length() - tail);
    int end = Math.min(at + random.nextInt(14), record.length() - tail);
    return record.substring(0, at)
        + pick("-", "\u00FF", ",", "\t", "0", "{")
        + record.substring(end);
  }

  private String pick(String... choices) {
    return choices[random.nextInt(choices.length)];
  }

  private static String text(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  private static String parquet(List<String> rows) throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    RowWriter out = TableFormat.named("parquet").open(List.of("id", "title", "year"), null, file);
    for (String row : rows) {
      for (String value : row.replace("\n", "").split("\t", -1)) {
        out.text(value.getBytes(ISO_8859_1), 0, value.length());
      }
      out.endRow();
    }
    out.finish();
    return text(file.toByteArray());
  }

  private static Loaded load(Format format, List<String> records) throws IOException {
    String all = String.join(format == Format.JSON ? "," : "", records);
    String file =
        switch (format) {
          case CSV, QUOTED_CSV, SPARK_CSV -> "id,title,year\n" + all;
          case TSV, PLAIN_TSV -> "id\ttitle\tyear\n" + all;
          case PARQUET -> parquet(records);
          case JSON -> "[" + all + "]";
          case MARCXML -> "<collection>" + all + "</collection>";
          default -> all;
        };
    return Loaded.withRejects(
        "a",
        file.getBytes(ISO_8859_1),
        "format",
        format.label(),
        "source",
        "s",
        "encoding",
        "utf-8");
  }
}
