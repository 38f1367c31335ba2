package org.evenmatch.io;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.format.read.SmallTables;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Text;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The table of a data set's overrides. */
public final class OverrideTables {
  private static final List<String> COLUMNS =
      List.of("decision", "id_l", "id_r", "time", "by", "reason");

  private static final String ARRAY_START = "[\"";

  private OverrideTables() {}

  /**
   * Writes one row for each decision, in the order in which they apply. A side of a split is a JSON
   * array if it has several records, or if its id would be taken for one.
   */
  public static void write(List<Decision> decisions, TableFormat format, OutputStream out) {
    RowWriter rows = format.open(COLUMNS, null, out);
    for (Decision decision : decisions) {
      Decision.Note note = decision.note();
      rows.text(note.kind().label());
      rows.text(side(decision.left(), note.kind()));
      rows.text(side(decision.right(), note.kind()));
      rows.text(Instant.ofEpochMilli(note.time()).toString());
      rows.text(note.by());
      rows.text(note.reason());
      rows.endRow();
    }
    rows.finish();
  }

  /** Gives the decisions in a CSV file, without their times and texts. */
  public static void read(Path file, Consumer<Decision> decisions) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      read(file.toString(), in, false, decisions);
    }
  }

  /** The same for any table. A time that is not read or not given is 0. */
  public static void read(
      String file, InputStream in, boolean withNotes, Consumer<Decision> decisions)
      throws IOException {
    List<String> header = new ArrayList<>();
    SmallTables.read(
        file,
        in,
        (row, line) -> {
          try {
            if (header.isEmpty()) {
              row.forEach(name -> header.add(FieldNames.canonical(name)));
              requireHeader(header);
              if (row.stream().anyMatch(name -> name.startsWith(" "))) {
                throw Failure.badInput(
                    "remove the spaces after the separators, as they would be part of the ids");
              }
            } else if (row.size() != header.size()) {
              throw Failure.badInput(
                  "the row has " + row.size() + " values but the header has " + header.size());
            } else {
              UnaryOperator<String> cell =
                  name ->
                      header.contains(name)
                          ? SmallTables.decoded(row.get(header.indexOf(name)))
                          : "";
              decisions.accept(parse(cell, withNotes ? cell : _ -> ""));
            }
          } catch (Failure failure) {
            throw new Failure(
                failure.kind(), file + ", line " + line + ": " + failure.getMessage(), failure);
          }
        });
    if (header.isEmpty()) {
      throw Failure.badInput(file + " is empty");
    }
  }

  private static void requireHeader(List<String> header) {
    if (!header.containsAll(COLUMNS.subList(0, 3))) {
      throw Failure.badInput(
          "the first row must be a header with the columns decision, id_l and id_r");
    }
  }

  private static Decision parse(UnaryOperator<String> cell, UnaryOperator<String> notes) {
    String label = cell.apply("decision").strip();
    Decision.Kind kind =
        Stream.of(Decision.Kind.values())
            .filter(each -> each.label().equalsIgnoreCase(label))
            .findAny()
            .orElseThrow(
                () ->
                    Failure.badInput(
                        "a decision is together, move, apart or split, not '" + label + "'"));
    if (Text.isBlank(cell.apply("id_l")) || Text.isBlank(cell.apply("id_r"))) {
      throw Failure.badInput("a decision needs both id_l and id_r");
    }
    Decision.Note note =
        Decision.Note.of(
            kind, time(notes.apply("time").strip()), notes.apply("by"), notes.apply("reason"));
    if (kind != Decision.Kind.SPLIT) {
      return Decision.of(cell.apply("id_l"), cell.apply("id_r"), note);
    }
    List<String> parted = ids(cell.apply("id_l"));
    return Decision.split(
        parted, Stream.concat(parted.stream(), ids(cell.apply("id_r")).stream()).toList(), note);
  }

  private static long time(String text) {
    try {
      String full = text.length() == "2026-03-01".length() ? text + "T00:00Z" : text;
      return text.isEmpty()
          ? 0
          : OffsetDateTime.parse(full.replace(' ', 'T')).toInstant().toEpochMilli();
    } catch (DateTimeException | ArithmeticException _) {
      throw Failure.badInput(
          "a time is written as 2026-03-01 or 2026-03-01T12:00:00Z, not '%s'"
              .formatted(Text.first(text, 100)));
    }
  }

  private static List<String> ids(String side) {
    if (!side.startsWith(ARRAY_START)) {
      return List.of(side);
    }
    try {
      return JsonMapper.shared().readTree(side).valueStream().map(JsonNode::asString).toList();
    } catch (JacksonException e) {
      throw Failure.badInput(
          "several ids must be a JSON array of texts: " + e.getOriginalMessage());
    }
  }

  private static String side(List<String> ids, Decision.Kind kind) {
    return ids.size() == 1
            && !(kind == Decision.Kind.SPLIT && ids.getFirst().startsWith(ARRAY_START))
        ? ids.getFirst()
        : new String(Json.encode(ids), StandardCharsets.UTF_8).strip();
  }
}
