package org.evenmatch.format.marc;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.function.Consumer;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.input.LineReader;
import org.evenmatch.format.json.JsonLines;
import org.marc4j.marc.DataField;
import org.marc4j.marc.MarcFactory;
import org.marc4j.marc.Record;
import org.marc4j.marc.Subfield;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads MARC-in-JSON: one record a line, or indented records, alone or in an array. */
public final class MarcJsonReader {
  private final MarcFactory factory = MarcFactory.newInstance();
  private final ChunkBuilder records;
  private final MarcRecords marc;
  private long recordStart;

  public MarcJsonReader(ChunkBuilder records, MarcRecords marc) {
    this.records = records;
    this.marc = marc;
  }

  public void read(BufferedReader in) throws IOException {
    if (JsonLines.isDocument(JsonLines.head(in))) {
      JsonLines.readDocument(in, records, json -> marc.add(record(json)));
    } else {
      JsonLines.read(
          new LineReader(in), records, line -> marc.add(JsonLines.parse(line, this::record)));
    }
  }

  private Record record(JsonParser json) {
    Record record = factory.newRecord();
    record.setLeader(null);
    recordStart = json.currentLocation().getCharOffset();
    members(
        json,
        name -> {
          if (name.equals("leader")) {
            String leader = MarcLeader.repaired(json.getString());
            record.setLeader(leader == null ? null : factory.newLeader(leader));
          } else if (name.equals("fields")) {
            listedMembers(json, tag -> field(json, tag, record));
          }
        });
    return record;
  }

  private void field(JsonParser json, String tag, Record record) {
    if (!marc.tags().contains(tag)) {
      return;
    }
    if (json.currentLocation().getCharOffset() - recordStart > InputLimits.RECORD_BYTES) {
      throw BadRecord.tooLarge();
    }
    if (tag.startsWith("00")) {
      record.getControlFields().add(factory.newControlField(tag, text(json)));
      return;
    }
    DataField field = factory.newDataField(tag, ' ', ' ');
    boolean[] hasOthers = {false};
    members(
        json,
        name -> {
          if (name.equals("ind1")) {
            field.setIndicator1(first(json.getValueAsString("")));
          } else if (name.equals("ind2")) {
            field.setIndicator2(first(json.getValueAsString("")));
          } else if (name.equals("subfields")) {
            listedMembers(json, code -> field.addSubfield(subfield(json, code)));
          } else {
            hasOthers[0] = true;
          }
        });
    if (hasOthers[0] && field.getSubfields().isEmpty()) {
      throw BadRecord.noSubfield(tag);
    }
    record.getDataFields().add(field);
  }

  private Subfield subfield(JsonParser json, String code) {
    if (code.codePointCount(0, code.length()) > 1) {
      throw new BadRecord(
          "this is not MARC-in-JSON: a subfield's key is its code, as in {\"a\": \"text\"}");
    }
    return factory.newSubfield(first(code), text(json));
  }

  private static void listedMembers(JsonParser json, Consumer<String> member) {
    expect(json, JsonToken.START_ARRAY);
    while (json.nextToken() != JsonToken.END_ARRAY) {
      members(json, member);
    }
  }

  /** Passes each key of the current object, with the parser at its value. */
  private static void members(JsonParser json, Consumer<String> member) {
    expect(json, JsonToken.START_OBJECT);
    for (String name = json.nextName(); name != null; name = json.nextName()) {
      json.nextToken();
      member.accept(name);
      json.skipChildren();
    }
  }

  private static void expect(JsonParser json, JsonToken token) {
    if (json.currentToken() != token) {
      throw new BadRecord("this is not MARC-in-JSON: expected '" + token.asString() + "'");
    }
  }

  private static String text(JsonParser json) {
    if (json.currentToken().isStructStart()) {
      throw new BadRecord("this is not MARC-in-JSON: expected text, not a list or an object");
    }
    return json.getValueAsString("");
  }

  private static char first(String text) {
    return text.isEmpty() ? ' ' : text.charAt(0);
  }
}
