package org.evenmatch.format.marc;

import java.time.DateTimeException;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.format.OaiHeader;
import org.evenmatch.format.OaiPage;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;
import org.xml.sax.Attributes;

/** Reads what an OAI-PMH response says outside its records: its place in a list, or an error. */
final class OaiEnvelope {
  private static final int LONGEST_TEXT = 300;

  /** The answer on a night without changes. */
  private static final String NO_RECORDS = "noRecordsMatch";

  private static final DateTimeFormatter DATESTAMP =
      new DateTimeFormatterBuilder()
          .parseCaseInsensitive()
          .append(DateTimeFormatter.ISO_LOCAL_DATE)
          .optionalStart()
          .appendLiteral('T')
          .append(DateTimeFormatter.ISO_LOCAL_TIME)
          .optionalEnd()
          .optionalStart()
          .parseLenient()
          .appendOffset("+HH", "Z")
          .optionalEnd()
          .parseDefaulting(ChronoField.HOUR_OF_DAY, 0)
          .parseDefaulting(ChronoField.OFFSET_SECONDS, 0)
          .toFormatter(Locale.ROOT);

  private final String file;
  private final Consumer<OaiPage> pages;
  private final ObjIntConsumer<String> errors;
  private final StringBuilder text = new StringBuilder();
  private boolean inResponse;
  private boolean inPage;
  private boolean emptyList;
  private @Nullable String error;
  private String set = "";
  private String asked = "";
  private String period = "";
  private long responseDate = OaiHeader.UNDATED;
  private long cursor = -1;
  private long listSize = -1;
  private long count;

  OaiEnvelope(ChunkBuilder records) {
    this(
        records.fileName(),
        page -> records.sink().harvested(page),
        (cause, line) -> {
          throw records.unreadable("line " + line, cause + "; harvest again");
        });
  }

  /** Passes on each page, and each error with its line. */
  OaiEnvelope(String file, Consumer<OaiPage> pages, ObjIntConsumer<String> errors) {
    this.file = file;
    this.pages = pages;
    this.errors = errors;
  }

  boolean isNoMatch() {
    return NO_RECORDS.equals(error);
  }

  /** Whether the server has answered that there are no records. */
  boolean isEmptyList() {
    return emptyList;
  }

  long responseDate() {
    return responseDate;
  }

  void start(String name, Attributes attributes) {
    text.setLength(0);
    switch (name) {
      case "OAI-PMH" -> inResponse = true;
      case "request" -> {
        set = value(attributes, "set");
        asked = value(attributes, "resumptionToken");
        period =
            Stream.of("from", "until")
                .filter(bound -> !value(attributes, bound).isEmpty())
                .map(bound -> bound + " " + Text.first(value(attributes, bound), LONGEST_TEXT))
                .collect(Collectors.joining(" "));
      }
      case "ListRecords" -> inPage = true;
      case "resumptionToken" -> {
        cursor = number(value(attributes, "cursor"));
        listSize = number(value(attributes, "completeListSize"));
      }
      case "error" -> {
        String code = value(attributes, "code");
        error = inResponse || code.equals(NO_RECORDS) ? code : null;
      }
      default -> {}
    }
  }

  void countRecord() {
    count++;
    inPage |= inResponse;
  }

  void characters(char[] chars, int start, int length) {
    text.append(chars, start, length);
  }

  void end(String name, int line) {
    if (name.equals("responseDate")) {
      responseDate = seconds(text.toString());
    } else if (name.equals("resumptionToken")) {
      endPage(text.toString().strip());
    } else if (name.equals("ListRecords") && inPage) {
      endPage("");
    } else if (name.equals("error") && NO_RECORDS.equals(error)) {
      emptyList = true;
      endPage("");
    } else if (name.equals("error") && error != null) {
      errors.accept(
          "the OAI-PMH server answered with the error %s (%s)"
              .formatted(
                  Text.first(error, LONGEST_TEXT),
                  Text.first(text.toString().strip(), LONGEST_TEXT)),
          line);
    }
    text.setLength(0);
  }

  private void endPage(String next) {
    emptyList |= inResponse && count == 0;
    pages.accept(new OaiPage(file, set, period, asked, next, cursor, listSize, count));
    // A harvester may join the pages under the first page's request.
    asked = asked.isEmpty() ? "" : next;
    inPage = false;
    cursor = -1;
    listSize = -1;
    count = 0;
  }

  /** Reads a day, or a time with any offset. One without an offset is in UTC, as all should be. */
  static long seconds(String text) {
    try {
      TemporalAccessor time = DATESTAMP.parse(text.strip().replace(' ', 'T'));
      return OffsetDateTime.from(time).toEpochSecond();
    } catch (DateTimeException _) {
      return OaiHeader.UNDATED;
    }
  }

  static long number(String text) {
    return text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
  }

  private static String value(Attributes attributes, String name) {
    return Objects.requireNonNullElse(attributes.getValue(name), "").strip();
  }
}
