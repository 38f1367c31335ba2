package org.evenmatch.format.marc;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.io.StringWriter;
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
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Reads MARC-in-JSON: one record a line, or indented records, alone or in an array. */
public final class MarcJsonReader {

  private static final JsonFactory JSON = new JsonFactory();

  private final ChunkBuilder records;
  private final MarcRecords marc;
  private final WorkingMemory memory = new WorkingMemory("reading the largest MARC record");
  private long recordStart;

  /** Whether the parser is in a field that is not used. What is malformed there is set aside. */
  private boolean lenient;

  /** Whether the record in hand had such a part. */
  private boolean malformed;

  private MarcRecord record = new MarcRecord(MarcRecord.Syntax.MARKUP);
  private String tag = "";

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
    record = marc.blank(MarcRecord.Syntax.MARKUP);
    lenient = false;
    malformed = false;
    recordStart = json.currentLocation().getCharOffset();
    members(
        json,
        name -> {
          if (name.equals("leader")) {
            record.setLeader(MarcLeader.repaired(json.getString()));
          } else if (name.equals("fields")) {
            listedMembers(json, key -> field(json, key));
          }
        });
    record.addStrays();
    if (malformed) {
      record.markLossy();
      records.faults().flaw("id " + marc.idOf(record), "a field is malformed");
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

  private void field(JsonParser json, String name) {
    tag = name;
    checkSize(json);
    int key = marc.tags().key(tag);
    lenient = key == MarcRecord.UNUSED;
    record.startField(tag);
    if (lenient ? json.currentToken().isScalarValue() : tag.startsWith("00")) {
      record.addText(text(json));
    } else {
      dataField(json);
    }
    record.endField(key);
    lenient = false;
  }

  private void dataField(JsonParser json) {
    char[] indicators = {' ', ' '};
    List<WholeField.Subfield> subfields = new ArrayList<>();
    boolean[] hasOthers = {false};
    members(
        json,
        name -> {
          switch (name) {
            case "ind1" -> indicators[0] = indicator(json);
            case "ind2" -> indicators[1] = indicator(json);
            case "subfields" -> listedMembers(json, code -> addSubfield(json, code, subfields));
            default -> {
              hasOthers[0] = true;
              record.keepStray(name + ": " + spelled(json), tag);
              records
                  .faults()
                  .flaw("field " + tag, "the member '" + Text.first(name, 40) + "' is unknown");
            }
          }
        });
    if (hasOthers[0] && subfields.isEmpty()) {
      if (!lenient) {
        throw BadRecord.noSubfield(tag);
      }
      malformed = true;
    }

    record.addText(new String(indicators));
    subfields.forEach(subfield -> record.addSubfield(subfield.code(), subfield.text()));
  }

  /** In a field that is not used, each text of a list or an object repeats the subfield. */
  private void addSubfield(JsonParser json, String code, List<WholeField.Subfield> subfields) {
    checkSize(json);
    if (!require(
        code.codePointCount(0, code.length()) <= 1,
        "a subfield's key is its code, as in {\"a\": \"text\"}")) {
      record.keepStray(code.substring(1), tag);
    }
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
      }
    } else {
      record.keepStray(spelled(json), tag);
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
    } else {
      record.keepStray(spelled(json), tag);
    }
  }

  private char indicator(JsonParser json) {
    boolean scalar = json.currentToken().isScalarValue();
    String text = scalar ? json.getValueAsString("") : " " + spelled(json);
    if (text.length() > 1 && !text.substring(1).isBlank()) {
      record.keepStray(text.substring(1), tag);
    }
    return first(text);
  }

  /** Reads the current value: a text as it is, and all else as JSON. */
  private String spelled(JsonParser json) {
    if (json.currentToken().isScalarValue()) {
      return json.getValueAsString("null");
    }
    StringWriter text = new StringWriter();
    try (JsonGenerator copy = JSON.createGenerator(ObjectWriteContext.empty(), text)) {
      int depth = 0;
      do {
        checkSize(json);
        copy.copyCurrentEventExact(json);
        JsonToken token = json.currentToken();
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      } while (depth > 0 && json.nextToken() != null);
    }
    return text.toString();
  }

  private String text(JsonParser json) {
    require(!json.currentToken().isStructStart(), "expected text, not a list or an object");
    return json.getValueAsString("");
  }

  private boolean require(boolean holds, String rule) {
    if (!holds && !lenient) {
      throw new BadRecord("this is not MARC-in-JSON: " + rule);
    }
    malformed |= !holds;
    return holds;
  }

  private static char first(String text) {
    return text.isEmpty() ? ' ' : text.charAt(0);
  }
}
