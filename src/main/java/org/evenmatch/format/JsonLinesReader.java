package org.evenmatch.format;

import java.io.IOException;
import java.io.Reader;
import org.evenmatch.format.ChunkBuilder.Field;
import org.evenmatch.record.Text;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.exc.StreamConstraintsException;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonReadFeature;

/** Reads one JSON object a line. Arrays are lists, and a nested object's keys become "a.b". */
final class JsonLinesReader {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(InputLimits.NESTING)
                  .maxNumberLength(InputLimits.NUMBER_DIGITS)
                  .build())
          .build();

  private final ChunkBuilder records;

  JsonLinesReader(ChunkBuilder records) {
    this.records = records;
  }

  void read(Reader in) throws IOException {
    Lines lines = new Lines(in);
    while (lines.advance()) {
      try {
        String line = lines.text();
        if (!Text.isBlank(line)) {
          parse(line);
          records.endRecord();
        }
      } catch (BadRecord e) {
        records.reject(lines.position(), e);
      }
    }
  }

  private void parse(String line) {
    try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), line)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new BadRecord(
            "the line is not a JSON object; JSON Lines has one object on each line");
      }
      object(json, "");
      if (json.nextToken() != null) {
        throw new BadRecord("the line has more than one JSON value");
      }
    } catch (StreamConstraintsException e) {
      throw new BadRecord(
          "the record is over a limit: " + e.getOriginalMessage().replaceFirst(", from `.*`", ""));
    } catch (JacksonException e) {
      throw new BadRecord(
          "the line is not a whole JSON object: "
              + e.getOriginalMessage()
                  .replaceFirst("(?s) \\((for \\w+ starting|start marker) at .*", ""));
    } catch (NumberFormatException e) {
      throw new BadRecord("a number is over the limit of " + InputLimits.NUMBER_DIGITS + " digits");
    }
  }

  private void object(JsonParser json, String prefix) {
    for (String key = json.nextName(); key != null; key = json.nextName()) {
      value(json, json.nextToken(), prefix.isEmpty() ? key : prefix + key);
    }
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
      case VALUE_NUMBER_INT ->
          records.add(field, json.getString().equals("-0") ? "0" : json.getString());
      case VALUE_NUMBER_FLOAT -> {
        if (!json.isNaN()) {
          records.add(field, json.getDecimalValue());
        } else if (!json.getString().equals("NaN")) {
          records.add(field, json.getString());
        }
      }
      case VALUE_NULL -> {}
      default -> records.add(field, json.getString());
    }
  }
}
