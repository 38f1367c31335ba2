package org.evenmatch.format;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.CharsetDecoder;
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
import org.jspecify.annotations.Nullable;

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

  private final String fileName;
  private final RecordSink sink;
  private final byte[] idPrefix;
  private final Field idField;
  private final Map<String, Field> fields = new LinkedHashMap<>();
  private final Map<String, Field> spellings = new HashMap<>();
  private final CharsetDecoder utf8 = StandardCharsets.UTF_8.newDecoder();

  private final ByteWriter staged = new ByteWriter();
  private final IntArrayList stagedStarts = IntArrayList.of(0);
  private final List<Field> stagedFields = new ArrayList<>();
  private @Nullable Set<Value> listed;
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
    if (hasLoneSurrogate(name)) {
      throw badText("a field name");
    }
    String canonical = FieldNames.canonical(name);
    Field field = canonical.equals(idField.name) ? idField : fields.get(canonical);
    if (field == null) {
      field = new Field(canonical);
    }
    // An id column with a name of its own, such as isbn, stays usable as a field.
    if (field != idField || !canonical.equals("id")) {
      fields.put(canonical, field);
    }
    spellings.put(name, field);
    return field;
  }

  void add(Field field, String value) {
    // A lone surrogate is the mark of undecodable bytes, or half of an escaped character.
    if (hasLoneSurrogate(value)) {
      throw badText("the field '" + field.name + "'");
    }
    stage(field, value.getBytes(StandardCharsets.UTF_8));
  }

  /** Adds bytes that should be UTF-8. */
  void add(Field field, byte[] value) {
    int highBits = 0;
    for (byte b : value) {
      highBits |= b;
    }
    try {
      if (highBits < 0) {
        utf8.decode(ByteBuffer.wrap(value));
      }
    } catch (CharacterCodingException e) {
      throw new BadRecord("the field '" + field.name + "' is not UTF-8 text");
    }
    stage(field, value);
  }

  /** Adds a typed number as its plain decimal text. */
  void add(Field field, BigDecimal number) {
    BigDecimal shortest = number.stripTrailingZeros();
    if (Math.max(shortest.precision(), Math.abs((long) shortest.scale()))
        > InputLimits.NUMBER_DIGITS) {
      throw new BadRecord(
          "a number in '"
              + field.name
              + "' is over the limit of "
              + InputLimits.NUMBER_DIGITS
              + " digits");
    }
    add(field, shortest.toPlainString());
  }

  /** Keeps the staged record. */
  void endRecord() {
    int id = stagedId();
    ids.add(prefixed(id), 0, idPrefix.length + length(id));
    int row = ids.rows();
    ids.endRow();
    for (int value = 0; value < stagedFields.size(); value++) {
      Field field = stagedFields.get(value);
      if (field != idField || !field.name.equals("id")) {
        endRows(field, row);
        field.column.add(staged.array(), stagedStarts.getInt(value), length(value));
      }
    }
    chunkBytes += staged.size() + (long) Integer.BYTES * (fields.size() + stagedFields.size());
    discard();
    if (ids.rows() == RecordChunk.MAX_ROWS || chunkBytes >= RecordChunk.TARGET_BYTES) {
      emit();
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
      emit();
    }
  }

  private void stage(Field field, byte[] value) {
    if (Text.isBlank(value, 0, value.length)) {
      return;
    }
    if (field.lastRecord != record) {
      field.lastRecord = record;
      field.firstValue = stagedFields.size();
      field.repeated = false;
    } else if (!isNew(field, value)) {
      return;
    }
    if (value.length > InputLimits.RECORD_BYTES - staged.size()) {
      throw BadRecord.tooLarge();
    }
    staged.write(value);
    stagedStarts.add(staged.size());
    stagedFields.add(field);
  }

  /** Notes a field's second or later value, and tells whether it differs from those before. */
  private boolean isNew(Field field, byte[] value) {
    if (listed == null) {
      listed = new HashSet<>();
    }
    if (!field.repeated) {
      int start = stagedStarts.getInt(field.firstValue);
      listed.add(
          new Value(field, ByteBuffer.wrap(staged.array(), start, length(field.firstValue))));
    }
    boolean isNew = listed.add(new Value(field, ByteBuffer.wrap(value)));
    field.repeated |= isNew;
    return isNew;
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
    listed = null;
  }

  private void emit() {
    Map<String, Column> columns = new LinkedHashMap<>();
    for (Field field : fields.values()) {
      endRows(field, ids.rows());
      columns.put(field.name, field.column.build());
      field.column = new ColumnBuilder();
    }
    RecordChunk chunk = new RecordChunk(ids.build(), columns, deletions);
    ids = new ColumnBuilder();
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

  private static boolean hasLoneSurrogate(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))
          && Character.isBmpCodePoint(text.codePointAt(i++))) {
        return true;
      }
    }
    return false;
  }

  private static BadRecord badText(String where) {
    return new BadRecord(
        where
            + " is not valid text; if the file is not UTF-8, name its encoding, as in --encoding windows-1252");
  }
}
