package org.evenmatch.format;

import java.io.BufferedReader;
import java.io.IOException;
import java.util.function.Consumer;
import org.apache.commons.io.IOUtils;
import org.marc4j.marc.DataField;
import org.marc4j.marc.MarcFactory;
import org.marc4j.marc.Record;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Reads MARC-in-JSON: one record a line, or indented records, alone or in an array. */
final class MarcJsonReader {
  private static final int PEEK_CHARS = 256;

  private final MarcFactory factory = MarcFactory.newInstance();
  private final ChunkBuilder records;
  private final MarcFields fields;
  private long recordStart;

  MarcJsonReader(ChunkBuilder records) {
    this.records = records;
    fields = new MarcFields(records);
  }

  void read(BufferedReader in) throws IOException {
    in.mark(PEEK_CHARS);
    char[] head = new char[PEEK_CHARS];
    boolean document =
        new String(head, 0, IOUtils.read(in, head)).matches("(?s)\\s*(\\[|\\{ *[\\r\\n]).*");
    in.reset();
    if (document) {
      readDocument(in);
    } else {
      JsonLines.read(in, records, line -> fields.add(JsonLines.parse(line, json -> record(json))));
    }
  }

  /** Without one record a line, the next record cannot be found after a fault in the syntax. */
  private void readDocument(BufferedReader in) {
    long count = 0;
    try (JsonParser json = JsonLines.JSON.createParser(ObjectReadContext.empty(), in)) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        if (token != JsonToken.START_ARRAY && token != JsonToken.END_ARRAY) {
          String position = "record " + ++count + " at line " + json.currentLocation().getLineNr();
          Record record = record(json);
          try {
            fields.add(record);
          } catch (BadRecord e) {
            records.reject(position, e);
          }
        }
      }
    } catch (JacksonException e) {
      throw records.unreadable("record " + Math.max(1, count), JsonLines.explain(e).reason());
    } catch (BadRecord e) {
      throw records.unreadable("record " + count, e.reason());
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
    if (!MarcFields.TAGS.contains(tag)) {
      return;
    }
    if (json.currentLocation().getCharOffset() - recordStart > InputLimits.RECORD_BYTES) {
      throw BadRecord.tooLarge();
    }
    if (tag.startsWith("00")) {
      record.getControlFields().add(factory.newControlField(tag, json.getValueAsString("")));
      return;
    }
    DataField field = factory.newDataField(tag, ' ', ' ');
    members(
        json,
        name -> {
          if (name.equals("ind2")) {
            field.setIndicator2(first(json.getValueAsString("")));
          } else if (name.equals("subfields")) {
            listedMembers(
                json,
                code ->
                    field.addSubfield(factory.newSubfield(first(code), json.getValueAsString(""))));
          }
        });
    record.getDataFields().add(field);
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

  private static char first(String text) {
    return text.isEmpty() ? ' ' : text.charAt(0);
  }
}
