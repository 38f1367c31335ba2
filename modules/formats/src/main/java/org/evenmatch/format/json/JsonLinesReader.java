package org.evenmatch.format.json;

import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.io.InputStream;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.commons.io.ByteOrderMark;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Format;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.Piece;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.ChunkBuilder.Field;
import org.evenmatch.format.chunk.FileFaults;
import org.evenmatch.format.chunk.RecordIds;
import org.evenmatch.format.chunk.TypedNumbers;
import org.evenmatch.format.chunk.UnchangedRows;
import org.evenmatch.format.chunk.Utf8Check;
import org.evenmatch.format.input.LineReader;
import org.evenmatch.format.input.LineWindow;
import org.evenmatch.format.input.Peek;
import org.evenmatch.format.input.UnpackedInput;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.TokenStreamContext;

/** Reads JSON objects. Arrays are lists, and a nested object's keys become "a.b". */
public final class JsonLinesReader {
  private static final Pattern MARC =
      Pattern.compile("\"fields\"\\s*:\\s*\\[\\s*\\{\\s*\"[0-9]{3}\"");

  private static final int PEEK_BYTES = 20 << 10;

  private final ChunkBuilder records;
  private final ReadOptions options;

  /** The shapes of the names that the full parser has met in its line. */
  private final LongSet lineShapes = new LongOpenHashSet();

  private @Nullable UnchangedRows unchanged;
  private boolean inDocument;

  public JsonLinesReader(ChunkBuilder records, ReadOptions options) {
    this.options = options;
    this.records = records;
  }

  /** Returns null for a document, which cannot be read in pieces. */
  public @Nullable ReaderState read(Piece piece, InputStream stream) throws IOException {
    Peek peek = new Peek(stream, PEEK_BYTES);
    InputStream in = peek.all();
    long lines = piece.state().count();
    if (lines == 0
        && isDocument(JsonLines.head(UnpackedInput.textOf(piece, peek.head())), piece.format())) {
      inDocument = true;
      JsonLines.readDocument(
          UnpackedInput.textOf(piece, in),
          records,
          json -> {
            record(json);
            end(0);
          });
      return null;
    }
    unchanged = UnchangedRows.of(piece, records);
    if (!piece.isUtf8(peek.firstByte())) {
      return readLines(new LineReader(UnpackedInput.textOf(piece, in), lines));
    }
    LineWindow window = new LineWindow(in);
    PlainJson plain = new PlainJson(window, records, this::shapeOf);
    boolean goesOn = true;
    while (goesOn && window.advance()) {
      while (goesOn && window.start < window.limit) {
        goesOn = passLine(window) || readLine(window, plain, lines + 1);
        lines += goesOn ? 1 : 0;
      }
    }
    return readLines(
        new LineReader(UnpackedInput.decoded(window.rest(), StandardCharsets.UTF_8), lines));
  }

  /** Begins the window's next line, and takes it if it is known. */
  private boolean passLine(LineWindow window) {
    if (unchanged == null) {
      return false;
    }
    int end = window.lineEnd(window.start);
    unchanged.begin(window.bytes, window.start, end);
    if (window.afterLineEnd(end) < 0 || !unchanged.pass()) {
      return false;
    }
    window.start = window.afterLineEnd(end);
    return true;
  }

  /**
   * Takes the window's next line, unless it is not plain UTF-8 or ends in a carriage return alone.
   */
  private boolean readLine(LineWindow window, PlainJson plain, long number) {
    int start = window.start;
    int end = plain.stage();
    boolean staged = end >= 0;
    if (!staged) {
      end = window.lineEnd(start);

      if (window.afterLineEnd(end) < 0
          || window.bytes[start] == (byte) ByteOrderMark.UTF_8.get(0)
          || !Utf8Check.isValid(window.bytes, start, end)) {
        return false;
      }
    }
    try {
      if (staged) {
        end(plain.shape());
      } else {
        CharBuffer line =
            CharBuffer.wrap(
                new String(window.bytes, start, end - start, StandardCharsets.UTF_8).toCharArray());
        if (!Text.isBlank(line)) {
          add(line);
        }
      }
    } catch (BadRecord e) {
      records.reject("line " + number, e);
    }
    window.start = window.afterLineEnd(end);
    return true;
  }

  /** Refuses a file that starts like none of records. */
  private boolean isDocument(String head, Format format) {
    if (options.format() == null
        && options.idColumn() == null
        && MARC.matcher(head).find()
        && !head.contains("\"id\"")) {
      throw records.unreadable("record 1", "this is MARC-in-JSON; add --format marc-json");
    }
    if (head.isEmpty() && format == Format.JSON) {
      throw records.unreadable("line 1", "the file is empty; JSON without records is []");
    }
    return JsonLines.isDocument(head);
  }

  private ReaderState readLines(LineReader lines) throws IOException {
    JsonLines.read(lines, records, this::addDecoded);
    return records.state(lines.lineEnds(), null, null);
  }

  private void add(CharBuffer line) {
    lineShapes.clear();
    JsonLines.parse(line, this::record);
    end(lineShapes.longStream().sum());
  }

  private void addDecoded(CharBuffer line) {
    if (unchanged != null) {
      byte[] utf8 = line.toString().getBytes(StandardCharsets.UTF_8);
      unchanged.begin(utf8, 0, utf8.length);
    }
    add(line);
  }

  private long shapeOf(String name) {
    return unchanged == null ? 0 : unchanged.shapeOf(name);
  }

  private void end(long shape) {
    try {
      if (unchanged == null) {
        records.endRecord();
      } else {
        unchanged.endRecord(shape);
      }
    } catch (BadRecord e) {
      throw records.ofStaged(e);
    }
  }

  /** Stages a record. After a bad value it reads on, to tell the id of the reject. */
  private ChunkBuilder record(JsonParser json) {
    int depth = json.streamReadContext().getNestingDepth();
    try {
      return object(json, "", "");
    } catch (BadRecord e) {
      Set<String> ids = new HashSet<>(records.stagedIds());

      long limit = json.currentLocation().getCharOffset() + InputLimits.RECORD_BYTES;
      long idDepth = depth + options.idField().chars().filter(c -> c == '.').count();
      for (JsonToken token = json.currentToken();
          json.streamReadContext().getNestingDepth() >= depth;
          token = json.nextToken()) {
        if (json.currentLocation().getCharOffset() > limit) {
          throw e;
        }

        if (token.isScalarValue()
            && json.streamReadContext().getNestingDepth() <= idDepth
            && isId(name(json.streamReadContext(), depth))) {
          ids.add(idText(json, token));
        }
      }
      throw e.withId(ids.size() == 1 ? ids.iterator().next() : null);
    }
  }

  private boolean isId(String name) {
    return FieldNames.canonical(name).equals(options.idField());
  }

  /** The name of the current value, in the record that starts at this depth. */
  private static String name(TokenStreamContext context, int depth) {
    if (context.getNestingDepth() == depth) {
      return context.currentName();
    }
    String outer = name(context.getParent(), depth);
    return context.inObject() ? outer + "." + context.currentName() : outer;
  }

  /** The value as it would be stored, or "" if it is no id. */
  private static String idText(JsonParser json, JsonToken token) {
    if (token != JsonToken.VALUE_NUMBER_FLOAT) {
      return token == JsonToken.VALUE_NULL ? "" : json.getString();
    }
    return json.isNaN() || TypedNumbers.hasLostDigits(json.getDecimalValue().doubleValue())
        ? ""
        : TypedNumbers.plainText(json.getDecimalValue());
  }

  /**
   * Stages an object's values.
   *
   * @param path the prefix, spelled so that nested keys differ from one key with a dot
   */
  private ChunkBuilder object(JsonParser json, String prefix, String path) {
    for (String key = json.nextName(); key != null; key = json.nextName()) {
      boolean top = prefix.isEmpty();
      value(json, json.nextToken(), top ? key : prefix + key, top ? key : path + key);
    }
    return records;
  }

  private void value(JsonParser json, JsonToken token, String name, String path) {
    if (token == JsonToken.START_OBJECT) {
      object(json, name + ".", path + " > ");
      return;
    }
    Field field = records.field(name);
    records.spelled(field, path);
    lineShapes.add(shapeOf(name));
    switch (token) {
      case START_ARRAY -> {
        for (JsonToken next = json.nextToken();
            next != JsonToken.END_ARRAY;
            next = json.nextToken()) {
          value(json, next, name, path);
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
          if (field == records.id()) {
            RecordIds.checkExact(json.getDecimalValue().doubleValue());
          }
          records.add(field, TypedNumbers.plainText(json.getDecimalValue()));
        } else if (!json.getString().equals("NaN")) {
          records.add(field, json.getString());
        }
      }
      case VALUE_NULL -> {}
      default -> addText(json, field);
    }
  }

  private void addText(JsonParser json, Field field) {
    CharBuffer text =
        CharBuffer.wrap(json.getStringCharacters(), json.getStringOffset(), json.getStringLength());
    if (inDocument && FileFaults.isFilled(text)) {
      records.faults().noText("line " + json.currentLocation().getLineNr(), text.toString());
    }
    records.add(field, json.getStringCharacters(), json.getStringOffset(), json.getStringLength());
  }
}
