package org.evenmatch.format.marc;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.input.LineReader;
import org.evenmatch.format.json.JsonLines;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.record.Text;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads MARC-in-JSON: one record a line, or indented records, alone or in an array. */
public final class MarcJsonReader {

  private final ChunkBuilder records;
  private final MarcRecords marc;
  private final WorkingMemory memory = new WorkingMemory("reading the largest MARC record");
  private long recordStart;

  /** Whether the parser is in a field that is not used. What is malformed there is passed over. */
  private boolean lenient;

  /** Whether the record in hand had such a part. */
  private boolean passedOver;

  public MarcJsonReader(ChunkBuilder records, MarcRecords marc) {
    this.records = records;
    this.marc = marc;
  }

  public void read(BufferedReader in) throws IOException {
    try (memory) {
      readAll(in);
    }
  }

  private void readAll(BufferedReader in) throws IOException {
    Reader text = new WatchedText(in, records.faults());
    if (JsonLines.isDocument(JsonLines.head(in))) {
      JsonLines.readDocument(text, records, json -> marc.add(record(json)));
    } else {
      JsonLines.read(
          new LineReader(text), records, line -> marc.add(JsonLines.parse(line, this::record)));
    }
  }

  private MarcRecord record(JsonParser json) {
    MarcRecord record = marc.blank(MarcRecord.Syntax.MARKUP);
    lenient = false;
    passedOver = false;
    recordStart = json.currentLocation().getCharOffset();
    members(
        json,
        name -> {
          if (name.equals("leader")) {
            record.setLeader(MarcLeader.repaired(json.getString()));
          } else if (name.equals("fields")) {
            listedMembers(json, tag -> field(json, tag, record));
          }
        });
    if (passedOver) {
      record.markLossy();
      records
          .faults()
          .flaw(
              "id " + marc.idOf(record),
              "a field is malformed",
              marc.idOf(record) + " " + record.size());
    }
    return record;
  }

  private void checkSize(JsonParser json) {
    long characters = json.currentLocation().getCharOffset() - recordStart;
    if (characters > InputLimits.RECORD_BYTES) {
      throw BadRecord.tooLarge();
    }
    memory.need(MarcRecords.HEAP_PER_CHARACTER * characters);
  }

  private void field(JsonParser json, String tag, MarcRecord record) {
    checkSize(json);
    int key = marc.tags().key(tag);
    lenient = key == MarcRecord.UNUSED;
    record.startField(tag);
    if (lenient ? json.currentToken().isScalarValue() : tag.startsWith("00")) {
      record.addText(text(json));
    } else {
      dataField(json, tag, record);
    }
    record.endField(key);
    lenient = false;
  }

  private void dataField(JsonParser json, String tag, MarcRecord record) {
    char[] indicators = {' ', ' '};
    List<WholeField.Subfield> subfields = new ArrayList<>();
    boolean[] hasOthers = {false};
    members(
        json,
        name -> {
          switch (name) {
            case "ind1" -> indicators[0] = first(json.getValueAsString(""));
            case "ind2" -> indicators[1] = first(json.getValueAsString(""));
            case "subfields" -> listedMembers(json, code -> addSubfield(json, code, subfields));
            default -> {
              hasOthers[0] = true;
              records
                  .faults()
                  .habit("field " + tag, "the member '" + Text.first(name, 40) + "' is unknown");
            }
          }
        });
    if (hasOthers[0] && subfields.isEmpty()) {
      if (!lenient) {
        throw BadRecord.noSubfield(tag);
      }
      passedOver = true;
    }
    if (hasOthers[0]) {
      record.markLossy();
    }
    record.addText(new String(indicators));
    subfields.forEach(subfield -> record.addSubfield(subfield.code(), subfield.text()));
  }

  /** In a field that is not used, each text of a list or an object repeats the subfield. */
  private void addSubfield(JsonParser json, String code, List<WholeField.Subfield> subfields) {
    checkSize(json);
    require(
        code.codePointCount(0, code.length()) <= 1,
        "a subfield's key is its code, as in {\"a\": \"text\"}");
    String text = text(json);
    if (!json.currentToken().isStructStart()) {
      subfields.add(new WholeField.Subfield(first(code), text));
      return;
    }
    for (int depth = 1; depth > 0; ) {
      JsonToken token = json.nextToken();
      checkSize(json);
      depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      if (token.isScalarValue() && token != JsonToken.VALUE_NULL) {
        subfields.add(new WholeField.Subfield(first(code), json.getValueAsString("")));
      }
    }
  }

  private void listedMembers(JsonParser json, Consumer<String> member) {
    if (require(json.isExpectedStartArrayToken(), "expected '['")) {
      while (json.nextToken() != JsonToken.END_ARRAY) {
        members(json, member);
        json.skipChildren();
      }
    }
  }

  /** Passes each key of the current object, with the parser at its value. */
  private void members(JsonParser json, Consumer<String> member) {
    if (require(json.isExpectedStartObjectToken(), "expected '{'")) {
      for (String name = json.nextName(); name != null; name = json.nextName()) {
        json.nextToken();
        member.accept(name);
        json.skipChildren();
      }
    }
  }

  private String text(JsonParser json) {
    require(!json.currentToken().isStructStart(), "expected text, not a list or an object");
    return json.getValueAsString("");
  }

  private boolean require(boolean holds, String rule) {
    if (!holds && !lenient) {
      throw new BadRecord("this is not MARC-in-JSON: " + rule);
    }
    passedOver |= !holds;
    return holds;
  }

  private static char first(String text) {
    return text.isEmpty() ? ' ' : text.charAt(0);
  }
}
