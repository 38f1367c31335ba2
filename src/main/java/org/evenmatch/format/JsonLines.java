package org.evenmatch.format;

import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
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

/** Parses one JSON object a line, each line alone, so that a bad one never spoils the next. */
final class JsonLines {
  static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(StreamReadFeature.AUTO_CLOSE_SOURCE)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(InputLimits.NESTING)
                  .maxNumberLength(InputLimits.NUMBER_DIGITS)
                  .maxStringLength(InputLimits.RECORD_BYTES)
                  .build())
          .build();

  private JsonLines() {}

  /**
   * Gives each line that is not blank to a reader of records, and rejects those that it refuses.
   */
  static void read(Reader in, ChunkBuilder records, Consumer<CharBuffer> record)
      throws IOException {
    Lines lines = new Lines(in);
    while (lines.advance()) {
      try {
        CharBuffer line = lines.chars();
        if (!Text.isBlank(line)) {
          record.accept(line);
        }
      } catch (BadRecord e) {
        records.reject(lines.position(), e);
        if (lines.isOpen()) {
          records.endsUnterminated();
        }
      }
    }
  }

  /** Parses the line's object, and returns what that gave once the line has proved whole. */
  static <T> T parse(CharBuffer line, Function<JsonParser, T> parse) {
    try (JsonParser json =
        JSON.createParser(
            ObjectReadContext.empty(), line.array(), line.position(), line.remaining())) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new BadRecord(
            "the line is not a JSON object; the format has one object on each line");
      }
      T parsed = parse.apply(json);
      if (json.nextToken() != null) {
        throw new BadRecord("the line has more than one JSON value");
      }
      return parsed;
    } catch (JacksonException e) {
      throw explain(e);
    } catch (NumberFormatException e) {
      throw BadRecord.tooManyDigits();
    }
  }

  static BadRecord explain(JacksonException e) {
    String message =
        e.getOriginalMessage()
            .replaceFirst("(?s), from `[^`]*`| \\((for \\w+ starting|start marker) at .*", "");
    if (message.contains("code 0)")) {
      return new BadRecord("the file is not text; if it is UTF-16, add --encoding utf-16le");
    }
    return new BadRecord(
        (e instanceof StreamConstraintsException
                ? "the record is over a limit: "
                : "not one whole JSON object: ")
            + message);
  }
}
