package org.evenmatch.format;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.CoderResult;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.record.Text;

/**
 * Collects one file's records into chunks, and holds the rules that all formats share: what is
 * missing, how numbers are spelled, and what an id is. A record's values are staged until it ends,
 * so a rejected record leaves nothing behind.
 */
final class ChunkBuilder {
  /** A field of the file. */
  static final class Field {
    private final String name;
    private ColumnBuilder column = new ColumnBuilder();
    private long lastRecord = -1;
    private int firstValue;
    private boolean repeated;

    private Field(String name) {
      this.name = name;
    }

    String name() {
      return name;
    }
  }

  private record Value(Field field, ByteBuffer bytes) {}

  private static final int SHORT_LIST = 24;

  private final String fileName;
  private final RecordSink sink;
  private final byte[] idPrefix;
  private final Field idField;

  /** An id column with a name of its own, such as isbn, stays usable as a field. */
  private final boolean idIsField;

  private final Map<String, Field> fields = new LinkedHashMap<>();
  private final Map<String, Field> spellings = new HashMap<>();
  private final CharsetDecoder utf8 = StandardCharsets.UTF_8.newDecoder();
  private final CharsetEncoder encoder = StandardCharsets.UTF_8.newEncoder();
  private ByteBuffer encoded = ByteBuffer.allocate(1024);

  private final ByteWriter staged = new ByteWriter();
  private final IntArrayList stagedStarts = IntArrayList.of(0);
  private final List<Field> stagedFields = new ArrayList<>();

  /** The first {@code indexed} staged values. Only long lists need it. */
  private Set<Value> index = new HashSet<>();

  private int indexed;
  private long record;

  private ColumnBuilder ids = new ColumnBuilder();
  private BitSet deletions = new BitSet();
  private long chunkBytes;
  private boolean emitted;

  ChunkBuilder(String fileName, ReadOptions options, RecordSink sink) {
    this.fileName = fileName;
    this.sink = sink;
    idPrefix =
        (options.source() == null ? "" : options.source() + ":").getBytes(StandardCharsets.UTF_8);
    idField = new Field(options.idField());
    idIsField = !idField.name.equals("id");
  }

  Field id() {
    return idField;
  }

  /** The field with this name, which the file has from now on. */
  Field field(String name) {
    Field known = spellings.get(name);
    if (known != null) {
      return known;
    }
    if (name.length() > InputLimits.FIELD_NAME_LENGTH) {
      throw new BadRecord(
          "a field name is over the limit of " + InputLimits.FIELD_NAME_LENGTH + " characters");
    }
    if (spellings.size() == InputLimits.FIELDS) {
      throw new BadRecord("the file is over the limit of " + InputLimits.FIELDS + " fields");
    }
    if (!encoder.reset().canEncode(name)) {
      throw badText("a field name");
    }
    String canonical = FieldNames.canonical(name);
    Field field = canonical.equals(idField.name) ? idField : fields.get(canonical);
    if (field == null) {
      field = new Field(canonical);
    }
    if (field != idField || idIsField) {
      fields.put(canonical, field);
    }
    spellings.put(name, field);
    return field;
  }

  void add(Field field, String value) {
    add(field, value.toCharArray(), 0, value.length());
  }

  void add(Field field, char[] chars, int start, int length) {
    if (encoded.capacity() < 3L * length && encoded.capacity() < InputLimits.RECORD_BYTES) {
      encoded = ByteBuffer.allocate((int) Math.min(6L * length, InputLimits.RECORD_BYTES));
    }
    CoderResult result =
        encoder.reset().encode(CharBuffer.wrap(chars, start, length), encoded.clear(), true);
    if (result.isOverflow()) {
      throw BadRecord.tooLarge();
    }
    // A lone surrogate is the mark of undecodable bytes, or half of an escaped character.
    if (result.isError()) {
      throw badText("the field '" + field.name + "'");
    }
    stage(field, encoded.array(), 0, encoded.position());
  }

  /** Adds bytes that should be UTF-8. */
  void add(Field field, byte[] bytes, int start, int length) {
    if (length > InputLimits.RECORD_BYTES) {
      throw BadRecord.tooLarge();
    }
    int highBits = 0;
    for (int i = start; i < start + length; i++) {
      highBits |= bytes[i];
    }
    try {
      if (highBits < 0) {
        utf8.decode(ByteBuffer.wrap(bytes, start, length));
      }
    } catch (CharacterCodingException e) {
      throw new BadRecord("the field '" + field.name + "' is not UTF-8 text");
    }
    stage(field, bytes, start, length);
  }

  /** How a typed number is spelled. */
  static String plainText(BigDecimal number) {
    BigDecimal shortest = number.stripTrailingZeros();
    if (Math.max(shortest.precision(), Math.abs((long) shortest.scale()))
        > InputLimits.NUMBER_DIGITS) {
      throw BadRecord.tooManyDigits();
    }
    return shortest.toPlainString();
  }

  /** Keeps the staged record. */
  void endRecord() {
    int id = stagedId();
    ids.add(prefixed(id), 0, idPrefix.length + length(id));
    int row = ids.rows();
    ids.endRow();
    for (int value = 0; value < stagedFields.size(); value++) {
      Field field = stagedFields.get(value);
      if (field != idField || idIsField) {
        endRows(field, row);
        field.column.add(staged.array(), stagedStarts.getInt(value), length(value));
      }
    }
    chunkBytes += staged.size() + (long) Integer.BYTES * (fields.size() + stagedFields.size());
    discard();
    if (ids.rows() == RecordChunk.MAX_ROWS || chunkBytes >= RecordChunk.TARGET_BYTES) {
      emit(false);
    }
  }

  /** Keeps the staged record, which must hold only an id, as a deletion. */
  void endDeletion() {
    stagedId();
    deletions.set(ids.rows());
    endRecord();
  }

  /** Drops the staged record and reports it. */
  void reject(String position, BadRecord cause) {
    discard();
    sink.reject(new Reject(fileName, position, cause.reason()));
  }

  /** The failure for a fault after which the rest of the file cannot be trusted. */
  Failure unreadable(String position, String cause) {
    return Failure.badInput(new Reject(fileName, position, cause).message());
  }

  void finish() {
    if (ids.rows() > 0 || !emitted) {
      emit(true);
    }
  }

  private void stage(Field field, byte[] bytes, int start, int length) {
    if (Text.isBlank(bytes, start, length)) {
      return;
    }
    if (length > InputLimits.RECORD_BYTES - staged.size()) {
      throw BadRecord.tooLarge();
    }
    int value = stagedFields.size();
    staged.write(bytes, start, length);
    stagedStarts.add(staged.size());
    if (field.lastRecord != record) {
      field.lastRecord = record;
      field.firstValue = value;
      field.repeated = false;
    } else if (isNew(field, value)) {
      field.repeated = true;
    } else {
      stagedStarts.size(value + 1);
      staged.truncate(stagedStarts.getInt(value));
      return;
    }
    stagedFields.add(field);
  }

  /** Whether the last staged value differs from its field's earlier ones. */
  private boolean isNew(Field field, int value) {
    if (value - field.firstValue > SHORT_LIST) {
      for (; indexed < value; indexed++) {
        index.add(new Value(stagedFields.get(indexed), bytes(indexed)));
      }
      return !index.contains(new Value(field, bytes(value)));
    }
    for (int earlier = field.firstValue; earlier < value; earlier++) {
      if (stagedFields.get(earlier) == field
          && length(earlier) == length(value)
          && bytes(earlier).equals(bytes(value))) {
        return false;
      }
    }
    return true;
  }

  private ByteBuffer bytes(int value) {
    return ByteBuffer.wrap(staged.array(), stagedStarts.getInt(value), length(value));
  }

  private int stagedId() {
    if (idField.lastRecord != record) {
      throw new BadRecord(
          "the record has no id: '" + idField.name + "' is missing (--id names another column)");
    }
    if (idField.repeated) {
      throw new BadRecord("the record has more than one id");
    }
    if (idPrefix.length + length(idField.firstValue) > InputLimits.ID_BYTES) {
      throw new BadRecord("the id is over the limit of " + InputLimits.ID_BYTES + " bytes");
    }
    return idField.firstValue;
  }

  private byte[] prefixed(int value) {
    byte[] id = Arrays.copyOf(idPrefix, idPrefix.length + length(value));
    System.arraycopy(
        staged.array(), stagedStarts.getInt(value), id, idPrefix.length, length(value));
    return id;
  }

  private int length(int value) {
    return stagedStarts.getInt(value + 1) - stagedStarts.getInt(value);
  }

  private void discard() {
    record++;
    staged.truncate(0);
    stagedStarts.size(1);
    stagedFields.clear();
    if (indexed > 0) {
      index = new HashSet<>();
      indexed = 0;
    }
  }

  private void emit(boolean last) {
    Map<String, Column> columns = new LinkedHashMap<>();
    for (Field field : fields.values()) {
      endRows(field, ids.rows());
      Column column = field.column.build();
      columns.put(field.name, column);
      field.column = last ? field.column : new ColumnBuilder(column);
    }
    RecordChunk chunk = new RecordChunk(ids.build(), columns, deletions);
    ids = last ? ids : new ColumnBuilder(chunk.ids());
    deletions = new BitSet();
    chunkBytes = 0;
    emitted = true;
    sink.accept(chunk);
  }

  private static void endRows(Field field, int rows) {
    while (field.column.rows() < rows) {
      field.column.endRow();
    }
  }

  private static BadRecord badText(String where) {
    return new BadRecord(
        where
            + " is not valid text; if the file is not UTF-8, name its encoding, as in --encoding windows-1252");
  }
}
