package org.evenmatch.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.OutputFormat;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EngineRecordsTest {
  private static final String ROWS =
      """
      {"id":"a","=k":["1","x \\"y\\""],"v":"one"}
      {"id":"c","=k":"3"}
      {"id":"b","v":"new"}
      """;

  @TempDir private Path folder;
  private Engine engine;

  @BeforeEach
  void open() throws IOException {
    engine = Engine.open(new Engine.Settings(2, EngineResources.LEAST_MEMORY, folder));
  }

  @AfterEach
  void close() throws IOException {
    engine.close();
  }

  @Test
  void tablesHaveTheLiveRecordsWithSingleValuesBare() throws IOException {
    load("old.jsonl", "{\"id\":\"b\",\"=k\":\"old\"}\n", null);
    load("new.jsonl", ROWS, null);

    assertThat(text(null, "jsonl")).isEqualTo(ROWS);
    assertThat(text(null, "csv"))
        .isEqualTo("id,=k,v\na,\"[\"\"1\"\",\"\"x \\\"\"y\\\"\"\"\"]\",one\nc,3,\nb,,new\n");
    assertThat(text(null, "spreadsheet")).startsWith("\uFEFFid,'=k,v\r\n");
  }

  @Test
  void parquetLoadsBackAsTheSameRecords() throws IOException {
    String rows =
        ROWS
            + IntStream.range(0, 9000)
                .mapToObj("{\"id\":\"r%d\"}\n"::formatted)
                .collect(Collectors.joining());
    load("a.jsonl", rows, null);
    Path parquet = Files.write(folder.resolve("a.parquet"), bytes(null, "parquet"));
    close();
    open();
    engine.load(parquet, ReadOptions.DEFAULT);

    assertThat(text(null, "jsonl")).isEqualTo(rows);
  }

  @Test
  void marcIsRefusedExactlyWhileALiveRecordLacksItsOriginal() throws IOException {
    String book = "=LDR  00000nam a2200000 a 4500\n=001  %d\n=245  10$aEmma\n=852  0\\$bStacks\n\n";
    load("a.mrk", book.formatted(1), "s");
    load("a.csv", "id,title\ns:2,Emma\nt:1,Emma\n", null);

    assertThat(text("t", "csv")).isEqualTo("id,title\nt:1,Emma\n");
    assertThatThrownBy(() -> text("s", "marc")).hasMessageContainingAll("lack: s.", "reload");
    load("b.mrk", book.formatted(2), "s");
    assertThat(text("s", "marcxml").split(">Stacks<", -1)).hasSize(3);
    assertThatThrownBy(() -> text(null, "marc")).hasMessageContaining("lack: (no source).");
    assertThatThrownBy(() -> text("z", "csv")).hasMessageContaining("no source z");
  }

  @Test
  void theFullestOrPreferredMemberIsTheBaseAndOthersFillItsGaps() throws IOException {
    load(
        "a.jsonl",
        "{\"id\":1,\"title\":\"Emma\",\"year\":1815}\n{\"id\":2,\"title\":\"Dune\"}",
        "a");
    load("b.jsonl", "{\"id\":1,\"title\":\"Emma\",\"year\":1816,\"members\":[3,4]}", "b");
    String emma =
        "{\"entity_id\":\"a:1\",\"members\":[\"a:1\",\"b:1\"],\"title\":\"Emma\",\"year\":\"%d\",\"_members\":[\"3\",\"4\"]}";

    assertThat(merged("jsonl").lines()).contains(emma.formatted(1816)).hasSize(2);
    assertThat(merged("jsonl", "a", "b").lines()).contains(emma.formatted(1815));
    assertThat(merged("csv").lines())
        .startsWith("entity_id,members,title,year,_members")
        .contains("a:2,\"[\"\"a:2\"\"]\",Dune,,");
    assertThatThrownBy(() -> merged("marc")).hasMessageContaining("lack: a, b.");
  }

  @Test
  void aMergedRecordWithThousandsOfHoldersLoadsBack() throws IOException {
    String book =
        "=LDR  00000nam a2200000 a 4500\n=001  %1$d\n=035  \\\\$a(OCoLC)%1$d\n=035  \\\\$a(Old)%1$d\n=245  10$aEmma\n=852  0\\$bStacks\n=856  40$uhttp://example.org/%1$d\n\n";
    load(
        "a.mrk",
        IntStream.rangeClosed(1, 3649).mapToObj(book::formatted).collect(Collectors.joining()),
        "s");
    load("merged.mrc", merged("marc"), "back");

    String back = text("back", "marcxml");
    assertThat(back.split("<record>", -1)).hasSize(2);
    assertThat(back.split(">Stacks<", -1)).hasSize(1 + 3649);
    assertThat(back.split("tag=\"035\"", -1)).hasSize(1 + 3 * 3649);
  }

  @Test
  void aFieldTooLongForIso2709IsRefusedWithItsEntity() throws IOException {
    String note = "x".repeat(10_000);
    load(
        "a.mrk",
        "=LDR  00000nam a2200000 a 4500\n=001  1\n=245  10$aEmma\n=505  00$a" + note + "\n",
        "s");

    assertThatThrownBy(() -> merged("marc")).hasMessageContainingAll("entity s:1", "marcxml");
    assertThat(merged("marcxml")).contains(note);
  }

  @Test
  void aRecordTooLargeForMemoryKeepsEachNumberWithItsQualifiers() throws IOException {
    String holdings = ("=866  \\0$a" + "v.1-99 ".repeat(1280) + "\n").repeat(10);
    load(
        "a.mrk",
        IntStream.range(1000, 1200)
            .mapToObj(
                id ->
                    "=LDR  00000nam a2200000 a 4500\n=001  %d\n=019  \\\\$a12-34\n=035  \\\\$%s(X)%d$9q%1$d\n=245  10$aReport\n%s\n"
                        .formatted(id, id < 1100 ? "a" : "z", id % 100, holdings))
            .collect(Collectors.joining()),
        "s");
    String marc = merged("marc").replace('\u001F', '$');
    List<String> fields =
        Pattern.compile("\\$.\\((X|OCoLC)\\)[^\u001E]*")
            .matcher(marc)
            .results()
            .map(MatchResult::group)
            .toList();
    assertThat(fields).contains("$z(X)99$9q1099$9q1199").allMatch(each -> each.startsWith("$z(X)"));
    assertThat(count(String.join("", fields), "$9q")).isEqualTo(200);
  }

  @Test
  void anEntityNeedNotFitInMemory() throws IOException {
    String holdings = ("=866  \\0$a" + "v.1-99 ".repeat(1280) + "\n").repeat(10);
    load(
        "a.mrk",
        IntStream.range(1000, 1800)
            .mapToObj(
                id ->
                    "=LDR  00000nam a2200000 a 4500\n=001  %d\n=022  \\\\$a%d\n=035  \\\\$%s(X)%d\n=245  10$aReport\n%s\n"
                        .formatted(id, id / 100, id < 1400 ? "a" : "z", id % 400, holdings))
            .collect(Collectors.joining()),
        "s");
    String marc = merged("marc");
    assertThat(count(marc, "v.1-99 \u001F5s")).isEqualTo(8000);
    assertThat(count(marc, "\u001Fa(s)")).isEqualTo(800);
    assertThat(count(marc, "\u001Fz(X)")).isEqualTo(400).isEqualTo(count(marc, "(X)"));
    String xml = merged("marcxml");
    assertThat(count(xml, "<record>")).isOne();
    assertThat(count(xml, "tag=\"866\"")).isEqualTo(8000);
    assertThat(count(xml, "tag=\"022\"")).isEqualTo(8);
  }

  @Test
  void anEntitysIdsNeedNotFitInMemory() throws IOException {
    String prefix = "x".repeat(1000);
    load(
        "a.jsonl",
        IntStream.range(0, 68_000)
            .mapToObj(
                id -> "{\"id\":\"%s%d\",\"title\":[%d,%d]}\n".formatted(prefix, id, id, id + 1))
            .collect(Collectors.joining()),
        "s");
    Throwable refusal = catchThrowable(() -> merged("csv"));
    assertThat(String.valueOf(refusal)).as("the table").doesNotContain("merged record of entity");
    assertThat(refusal).isNull();
  }

  @Test
  void aRowThatIsWrittenInPiecesIsLikeAnyOther() throws IOException {
    String prefix = "x".repeat(1000);
    String chains =
        IntStream.range(10_000, 14_000)
            .filter(id -> id != 12_000)
            .mapToObj(
                id -> "{\"id\":\"%s%d\",\"title\":[%d,%d]}\n".formatted(prefix, id, id, id + 1))
            .collect(Collectors.joining());
    load("a.jsonl", chains + "{\"id\":1,\"title\":\"Kim\"}\n{\"id\":2,\"title\":\"Kim\"}", "s");
    String first = "s:" + prefix + 10_000;
    String members =
        IntStream.range(10_000, 12_000)
            .mapToObj(id -> "\"s:" + prefix + id + "\"")
            .collect(Collectors.joining(",", "[", "]"));

    assertThat(merged("jsonl").lines())
        .hasSize(3)
        .contains(
            "{\"entity_id\":\"%s\",\"members\":%s,\"title\":[\"10000\",\"10001\"]}"
                .formatted(first, members));
    assertThat(merged("csv").replace("\"\"", "\"").lines())
        .hasSize(4)
        .startsWith("entity_id,members,title")
        .contains(
            "s:1,\"[\"s:1\",\"s:2\"]\",Kim",
            "%s,\"%s\",\"[\"10000\",\"10001\"]\"".formatted(first, members));
  }

  private static long count(String text, String part) {
    return Pattern.compile(part, Pattern.LITERAL).matcher(text).results().count();
  }

  private String merged(String format, String... prefer) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    engine
        .run(
            "{dataset: d, blocking: [[title]], threshold: 1, compare: [{field: title, levels: [{exact: true, weight: 5}]}]}")
        .writeMerged(1, List.of(prefer), OutputFormat.named(format), out);
    return out.toString(UTF_8);
  }

  private void load(String name, String text, @Nullable String source) throws IOException {
    engine.load(
        Files.writeString(folder.resolve(name), text),
        ReadOptions.DEFAULT.withSource(source).withPrefixedIds(true));
  }

  private String text(@Nullable String source, String format) throws IOException {
    return new String(bytes(source, format), UTF_8);
  }

  private byte[] bytes(@Nullable String source, String format) throws IOException {
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    engine.writeRecords(source, OutputFormat.named(format), out);
    return out.toByteArray();
  }
}
