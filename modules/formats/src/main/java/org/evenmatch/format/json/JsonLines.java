package org.evenmatch.format.json;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.FileFaults;
import org.evenmatch.format.input.JsonInput;
import org.evenmatch.format.input.LineReader;
import org.evenmatch.record.Text;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.exc.StreamConstraintsException;

/** Finds the records in JSON. Each of JSON Lines is parsed alone, so it never spoils the next. */
public final class JsonLines {

  private static final int PEEK_CHARS = 4096;
  private static final Pattern DOCUMENT = Pattern.compile("\\s*+(\\[\\s*+[{\\]]|\\{ *+[\\r\\n])");

  private JsonLines() {}

  /**
   * Gives each line that is not blank to a reader of records, and rejects those that it refuses.
   */
  public static void read(LineReader lines, ChunkBuilder records, Consumer<CharBuffer> record)
      throws IOException {
    while (lines.advance()) {
      try {
        CharBuffer line = lines.chars();
        if (FileFaults.isFilled(line)) {
          records.faults().noText(lines.position(), line.toString());
        }
        if (!Text.isBlank(line)) {
          record.accept(line);
        }
      } catch (BadRecord e) {
        records.reject(lines.position(), e);
        if (lines.isOpen()) {
          records.faults().endsUnterminated();
        }
      }
    }
  }

  /** The start of the text, which stays unread. */
  public static String head(BufferedReader in) throws IOException {
    in.mark(PEEK_CHARS);
    char[] head = new char[PEEK_CHARS];
    int count = IOUtils.read(in, head);
    in.reset();
    return new String(head, 0, count);
  }

  /** Whether text that starts so is an array or indented objects, and not one record a line. */
  public static boolean isDocument(String head) {
    return DOCUMENT.matcher(head).lookingAt();
  }

  /**
   * Gives each value of arrays, and each object outside them, to a reader of records. Without one
   * record a line, the next cannot be found after a fault in the syntax.
   */
  public static void readDocument(Reader in, ChunkBuilder records, Consumer<JsonParser> record) {
    long count = 0;
    try (JsonParser json = JsonInput.JSON.createParser(ObjectReadContext.empty(), in)) {
      for (JsonToken token = json.nextToken(); token != null; token = json.nextToken()) {
        int depth = json.streamReadContext().getNestingDepth();
        if (token != JsonToken.END_ARRAY && (token != JsonToken.START_ARRAY || depth > 1)) {
          count++;
          int line = json.currentTokenLocation().getLineNr();
          try {
            if (token != JsonToken.START_OBJECT) {
              throw new BadRecord("the value is not a JSON object");
            }
            record.accept(json);
          } catch (BadRecord e) {
            records.reject("record " + count + " at line " + line, e);
            if (token.isStructStart()) {
              skipRest(json, depth, records, count);
            }
          }
        }
      }
    } catch (JacksonException e) {
      throw records.unreadable("record " + Math.max(1, count), explain(e).reason());
    } catch (NumberFormatException e) {
      throw records.unreadable("record " + count, BadRecord.tooManyDigits().reason());
    }
  }

  private static void skipRest(JsonParser json, int depth, ChunkBuilder records, long count) {
    // The parser remembers an object's keys.
    long limit = json.currentLocation().getCharOffset() + 4L * InputLimits.RECORD_BYTES;
    while (json.streamReadContext().getNestingDepth() >= depth) {
      json.nextToken();
      if (json.currentLocation().getCharOffset() > limit) {
        throw records.unreadable("record " + count, BadRecord.tooLarge().reason());
      }
    }
  }

  /**
   * Parses the line's object, and returns what that gave once the line has proved whole. A fault in
   * the syntax takes the place of any other, so that a broken line tells no id.
   */
  public static <T> T parse(CharBuffer line, Function<JsonParser, T> parse) {
    try (JsonParser json =
        JsonInput.JSON.createParser(
            ObjectReadContext.empty(), line.array(), line.position(), line.remaining())) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw new BadRecord(
            "the line is not a JSON object; the format has one object on each line");
      }
      T parsed;
      try {
        parsed = parse.apply(json);
      } catch (BadRecord e) {
        requireEnd(json);
        throw e;
      }
      requireEnd(json);
      return parsed;

    } catch (JacksonException e) {
      throw explain(e);
    } catch (NumberFormatException e) {
      throw BadRecord.tooManyDigits();
    }
  }

  private static void requireEnd(JsonParser json) {
    while (json.streamReadContext().getNestingDepth() > 0) {
      json.nextToken();
    }
    if (json.nextToken() != null) {
      throw new BadRecord("the line has more than one JSON value");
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
