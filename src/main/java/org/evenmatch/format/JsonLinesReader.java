package org.evenmatch.format;

import java.io.IOException;
import java.io.Reader;
import org.evenmatch.format.ChunkBuilder.Field;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads one JSON object a line. Arrays are lists, and a nested object's keys become "a.b". */
final class JsonLinesReader {
  private final ChunkBuilder records;

  JsonLinesReader(ChunkBuilder records) {
    this.records = records;
  }

  void read(Reader in) throws IOException {
    PlainJson plain = new PlainJson(records);
    JsonLines.read(
        in,
        records,
        line -> {
          if (!plain.stage(line)) {
            var _ = JsonLines.parse(line, json -> object(json, ""));
          }
          records.endRecord();
        });
  }

  private ChunkBuilder object(JsonParser json, String prefix) {
    for (String key = json.nextName(); key != null; key = json.nextName()) {
      value(json, json.nextToken(), prefix.isEmpty() ? key : prefix + key);
    }
    return records;
  }

  private void value(JsonParser json, JsonToken token, String name) {
    if (token == JsonToken.START_OBJECT) {
      object(json, name + ".");
      return;
    }
    Field field = records.field(name);
    switch (token) {
      case START_ARRAY -> {
        for (JsonToken next = json.nextToken();
            next != JsonToken.END_ARRAY;
            next = json.nextToken()) {
          value(json, next, name);
        }
      }
      case VALUE_NUMBER_INT -> {
        if (json.getStringLength() == 2 && json.getString().equals("-0")) {
          records.add(field, "0");
        } else {
          addText(json, field);
        }
      }
      case VALUE_NUMBER_FLOAT -> {
        if (!json.isNaN()) {
          records.add(field, ChunkBuilder.plainText(json.getDecimalValue()));
        } else if (!json.getString().equals("NaN")) {
          records.add(field, json.getString());
        }
      }
      case VALUE_NULL -> {}
      default -> addText(json, field);
    }
  }

  private void addText(JsonParser json, Field field) {
    records.add(field, json.getStringCharacters(), json.getStringOffset(), json.getStringLength());
  }
}
