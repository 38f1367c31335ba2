package org.evenmatch.format.marc;

import java.util.Objects;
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

  private final ChunkBuilder records;
  private final StringBuilder text = new StringBuilder();
  private boolean inResponse;
  private boolean inPage;
  private boolean emptyList;
  private @Nullable String error;
  private String set = "";
  private String asked = "";
  private String from = "";
  private long cursor = -1;
  private long listSize = -1;
  private long count;

  OaiEnvelope(ChunkBuilder records) {
    this.records = records;
  }

  /** Whether the server has answered that there are no records. */
  boolean isEmptyList() {
    return emptyList;
  }

  void start(String name, Attributes attributes) {
    text.setLength(0);
    switch (name) {
      case "OAI-PMH" -> inResponse = true;
      case "request" -> {
        set = value(attributes, "set");
        asked = value(attributes, "resumptionToken");
        from = value(attributes, "from");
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
    if (name.equals("request") && !from.isEmpty()) {
      // A whole harvest may name a fixed early date.
      records
          .faults()
          .habit(
              "line " + line,
              "the harvest has only the changes from " + Text.first(from, LONGEST_TEXT));
    } else if (name.equals("resumptionToken")) {
      endPage(text.toString().strip());
    } else if (name.equals("ListRecords") && inPage) {
      endPage("");
    } else if (name.equals("error") && NO_RECORDS.equals(error)) {
      emptyList = true;
      endPage("");
    } else if (name.equals("error") && error != null) {
      throw records.unreadable(
          "line " + line,
          "the OAI-PMH server answered with the error %s (%s); harvest again"
              .formatted(
                  Text.first(error, LONGEST_TEXT),
                  Text.first(text.toString().strip(), LONGEST_TEXT)));
    }
    text.setLength(0);
  }

  private void endPage(String next) {
    records
        .sink()
        .harvested(new OaiPage(records.fileName(), set, asked, next, cursor, listSize, count));
    // A harvester may join the pages under the first page's request.
    asked = asked.isEmpty() ? "" : next;
    inPage = false;
    cursor = -1;
    listSize = -1;
    count = 0;
  }

  static long number(String text) {
    return text.matches("[0-9]{1,18}") ? Long.parseLong(text) : -1;
  }

  private static String value(Attributes attributes, String name) {
    return Objects.requireNonNullElse(attributes.getValue(name), "").strip();
  }
}
