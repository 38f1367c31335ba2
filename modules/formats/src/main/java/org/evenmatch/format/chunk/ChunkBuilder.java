package org.evenmatch.format.chunk;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Failure;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Format;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.Piece;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.ReaderState;
import org.evenmatch.format.RecordSink;
import org.evenmatch.format.Reject;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.Originals;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Collects one file's records into chunks, and holds the rules that all formats share: what is
 * missing, how numbers are spelled, and what an id is. A record's values are staged in the open
 * rows of their columns, from which a rejected record is taken back.
 */
public final class ChunkBuilder {
  /** A field of the file. */
  public static final class Field {
    private final String name;
    private ColumnBuilder column = new ColumnBuilder();
    private long lastRecord = -1;
    private String spelling = "";

    private final RepeatedValues repeats = new RepeatedValues();

    Field(String name) {
      this.name = name;
    }

    public String name() {
      return name;
    }

    boolean isNamed() {
      return !spelling.isEmpty();
    }
  }

  private static final int SMALL_RECORD_BYTES = 4096;

  /** A first chunk with so many rows will probably fill, and its columns get room for that. */
  private static final int SAMPLE_ROWS = 4096;

  private final String fileName;
  private final RecordSink sink;
  private final FileFaults faults;

  private final Field idField;
  private RecordIds idRules;
  private final LongIds longIds;

  private final ValueEncoder encoder = new ValueEncoder();
  private final FileFields fields;
  private final FolderFields folderFields;
  private final RowNumbers rowNumbers;

  private final ByteWriter ascii = new ByteWriter(1024);

  private int stagedBytes;
  private int stagedValues;

  private long record;

  private ColumnBuilder ids = new ColumnBuilder();
  private BitSet deletions = new BitSet();
  private Originals.@Nullable Builder originals;
  private final DigestColumn digests = new DigestColumn();
  private long chunkBytes;
  private boolean emitted;
  private boolean sized;
  private boolean fromTable;
  private boolean fromParquet;
  private long rowsBefore;

  public ChunkBuilder(String fileName, ReadOptions options, RecordSink sink, ReaderState state) {
    this.fileName = fileName;
    this.sink = sink;
    faults = new FileFaults(fileName, sink);
    idField = new Field(options.idField());
    fields = new FileFields(idField, encoder);
    idRules = new RecordIds(options, state.onceIds());
    longIds = new LongIds(state.hasExactLongId(), sink.doubtedIds());
    rowNumbers = new RowNumbers(sink);
    folderFields = new FolderFields(this, state);
    state.names().forEach(this::field);
  }

  /** Starts a piece, whose records get the fields that its folders name. */
  public static ChunkBuilder of(Piece piece, RecordSink sink) {
    ChunkBuilder records = new ChunkBuilder(piece.file(), piece.options(), sink, piece.state());
    records.fromParquet = piece.format() == Format.PARQUET;
    records.rowsBefore = piece.state().count();
    if (!piece.format().isMarc()) {
      records.folderFields.addAll(
          piece.file(), HivePartitions.Type.of(piece.format(), piece.options()));
    }
    return records;
  }

  /** What the records so far leave behind, with the reader's part of that. */
  public ReaderState state(
      long count, ReaderState.@Nullable Table table, ReaderState.@Nullable Marc marc) {
    return new ReaderState(
        count, fields.spellings(), idRules.seenOnce(), longIds.hasExact(), Set.of(), table, marc);
  }

  public String fileName() {
    return fileName;
  }

  public RecordSink sink() {
    return sink;
  }

  /** Starts to watch for what a spreadsheet does to long ids. */
  public LongIds watchLongIds() {
    fromTable = true;
    return longIds;
  }

  /** States the type of a column, in case that a folder's name supplies it. */
  public void typeFolder(String column, HivePartitions.Type type) {
    folderFields.type(FieldNames.canonical(column), type);
  }

  /**
   * Lets rows have originals. The latest may still grow, so the caller must {@link #emitIfFull}.
   */
  public Originals.Builder keepOriginals() {
    originals = new Originals.Builder();
    return originals;
  }

  /** The rows of the open chunk. */
  public int rows() {
    return ids.rows();
  }

  public DigestColumn digests() {
    return digests;
  }

  public Field id() {
    return idField;
  }

  /** The field with this name, which the file has from now on. */
  public Field field(String name) {
    Field known = fields.bySpelling(name);
    if (known != null) {
      return known;
    }
    Field field = register(name);
    folderFields.withdraw(field);
    field.spelling = field.isNamed() ? field.spelling : name;
    fields.addSpelling(name, field);
    return field;
  }

  /** The same, for a name that does not stand in the file. */
  Field register(String name) {
    return fields.register(name, folderFields.size() + (rowNumbers.areWanted() ? 1 : 0));
  }

  /** Notes a name that the staged record gives a field. Two would merge into one list. */
  public void spelled(Field field, String name) {
    if (!field.spelling.equals(name)) {
      if (field.lastRecord == record) {
        throw sameName(field, name);
      }
      field.spelling = name;
    }
  }

  /** The fault of a second name for a field. */
  public static BadRecord sameName(Field field, String name) {
    return new BadRecord(
        "'%s' and '%s' would both be the field '%s'; rename one"
            .formatted(field.spelling, name, field.name));
  }

  public void add(Field field, String value) {
    add(field, value.toCharArray(), 0, value.length());
  }

  public void add(Field field, char[] chars, int start, int length) {
    // Most values are the first of their field and ASCII, and go straight into its column.
    if (length > 0
        && chars[start] > ' '
        && field.lastRecord != record
        && length <= InputLimits.RECORD_BYTES - stagedBytes) {
      catchUp(field);
      if (field.column.addAscii(chars, start, length)) {
        field.lastRecord = record;
        stagedBytes += length;
        stagedValues++;
        return;
      }
    } else {
      ascii.truncate(0);
      if (length <= SMALL_RECORD_BYTES && ascii.writeAscii(chars, start, length)) {
        stage(field, ascii.array(), 0, length);
        return;
      }
    }
    ByteBuffer encoded = encoder.encode(field.name, chars, start, length);
    stage(field, encoded.array(), encoded.arrayOffset(), encoded.position());
  }

  /** Adds bytes that should be UTF-8. */
  public void add(Field field, byte[] bytes, int start, int length) {
    if (length > InputLimits.RECORD_BYTES) {
      throw BadRecord.tooLarge();
    }
    if (!Utf8Check.isValid(bytes, start, start + length)) {
      throw new BadRecord("the field '" + field.name + "' is not UTF-8 text");
    }
    addChecked(field, bytes, start, length);
  }

  /** Adds bytes that the caller checks to be UTF-8 before it ends the record. */
  public void addChecked(Field field, byte[] bytes, int start, int length) {
    if (length > 0
        && bytes[start] > ' '
        && field.lastRecord != record
        && length <= InputLimits.RECORD_BYTES - stagedBytes) {
      catchUp(field);
      field.lastRecord = record;
      field.column.add(bytes, start, length);
      stagedBytes += length;
      stagedValues++;
    } else if (length > 0) {
      stage(field, bytes, start, length);
    }
  }

  public boolean isStagedEmpty() {
    return stagedValues == 0;
  }

  /** Keeps the staged record. */
  public void endRecord() {
    rowNumbers.stage(this);
    folderFields.stage();
    keep(false);
  }

  private void keep(boolean deletion) {
    if (sink.needsIds()) {
      keepId(deletion);
    } else {
      idRules.addUnchecked(ids, stagedIds().stream().findFirst().orElse(RecordSink.NO_ID));
    }
    if (deletion) {
      deletions.set(ids.rows() - 1);
    }
    faults.recordKept();
    if (!fields.idIsField()) {
      idField.column.clearOpenRow();
    }
    chunkBytes += stagedBytes + (long) Integer.BYTES * (fields.size() + stagedValues);
    startRecord();
  }

  private void keepId(boolean deletion) {
    idRules.checkCount(idField.lastRecord == record ? idField.column.openValues() : 0);
    ByteBuffer id = idField.column.openValue(0);
    if (fromTable) {
      RecordIds.refuseWideText(id.array(), id.arrayOffset() + id.position(), id.remaining());
    }
    idRules.add(ids, id.array(), id.arrayOffset() + id.position(), id.remaining(), deletion);
    if (fromTable) {
      longIds.add(id.array(), id.arrayOffset() + id.position(), id.remaining());
    }
  }

  /** Whether the file may lack the id column: none was named, and the sink needs none. */
  public boolean mayLackIds() {
    return !sink.needsIds() && idField.name.equals(ReadOptions.DEFAULT.idField());
  }

  /**
   * Passes on whole chunks, before any record is staged. Returns false and keeps none unless every
   * row has a good id and needs no folder's value.
   *
   * @param chunks each has a column of checked values for each of the {@code order}'s fields
   */
  public boolean addChunks(List<Field> order, List<List<Column>> chunks) {
    if (folderFields.size() > 0 || rowNumbers.areWanted() || !sink.needsIds()) {
      return false;
    }
    RecordIds rules = idRules.copy();
    List<Column> allIds;
    try {
      allIds = chunks.stream().map(chunk -> rules.of(chunk.get(order.indexOf(idField)))).toList();
    } catch (BadRecord _) {
      return false;
    }
    idRules = rules;
    faults.recordKept();
    emitted = true;
    for (int i = 0; i < chunks.size(); i++) {
      Map<String, Column> columns = new LinkedHashMap<>();
      for (Field field : fields.all()) {
        columns.put(field.name, chunks.get(i).get(order.indexOf(field)));
      }
      pass(new RecordChunk(allIds.get(i), columns, new BitSet()));
    }
    return true;
  }

  /** Keeps the staged record, which must hold only an id, as a deletion. */
  public void endDeletion() {
    keep(true);
  }

  /** Drops the staged record. */
  public void discard() {
    for (Field field : fields.all()) {
      if (field.lastRecord == record) {
        field.column.clearOpenRow();
      }
    }
    if (!fields.idIsField()) {
      idField.column.clearOpenRow();
    }
    // The columns keep the room that a large record took, until the next chunk.
    chunkBytes += stagedBytes > SMALL_RECORD_BYTES ? stagedBytes : 0;
    startRecord();
  }

  /** Drops the staged record and reports it. */
  public void reject(String position, BadRecord cause) {
    discard();
    faults.reject(position, cause, idRules.ofReject(cause.id()));
  }

  /** The values that are staged as the id. */
  public List<String> stagedIds() {
    return staged(idField);
  }

  /** The fault of a record of sound structure, all of whose readable values are staged. */
  public BadRecord ofStaged(BadRecord fault) {
    return fault.withId(stagedIds().size() == 1 ? stagedIds().getFirst() : null);
  }

  private List<String> staged(Field field) {
    return IntStream.range(0, field.lastRecord == record ? field.column.openValues() : 0)
        .mapToObj(i -> StandardCharsets.UTF_8.decode(field.column.openValue(i)).toString())
        .toList();
  }

  /** The id under which a record would be stored, or null if the text is no valid id. */
  public @Nullable String storedId(String id) {
    return idRules.ofReject(id);
  }

  public FileFaults faults() {
    return faults;
  }

  /** The failure for a fault after which the rest of the file cannot be trusted. */
  public Failure unreadable(String position, String cause) {
    return Failure.badInput(new Reject(fileName, position, cause).message());
  }

  public void finish() {
    faults.release();
    sink.onceIds().addAll(idRules.seenOnce());
    if (ids.rows() > 0 || !emitted) {
      emit(true);
    }
  }

  private void stage(Field field, byte[] bytes, int start, int length) {
    if (Text.isBlank(bytes, start, length)) {
      return;
    }
    if (length > InputLimits.RECORD_BYTES - stagedBytes) {
      throw BadRecord.tooLarge();
    }
    if (field.lastRecord != record) {
      field.lastRecord = record;
      catchUp(field);
    } else if (field.repeats.isIn(field.column, bytes, start, length)) {
      return;
    }
    field.column.add(bytes, start, length);
    stagedBytes += length;
    stagedValues++;
  }

  /** Brings a field's column to the staged record. */
  private void catchUp(Field field) {
    field.repeats.startRow();
    if (field != idField || fields.idIsField()) {
      endRows(field, ids.rows());
    }
  }

  private void startRecord() {
    record++;
    stagedBytes = 0;
    stagedValues = 0;

    if (originals == null) {
      emitIfFull();
    }
  }

  /** Passes on a full chunk. No record may be staged. */
  public void emitIfFull() {
    if (ids.rows() == RecordChunk.MAX_ROWS
        || chunkBytes >= RecordChunk.TARGET_BYTES
        || (originals != null && originals.heldBytes() >= RecordChunk.ORIGINAL_BYTES)) {
      emit(false);
    } else if (ids.rows() == SAMPLE_ROWS && !emitted && !sized) {
      sized = true;
      long factor =
          Math.min(RecordChunk.MAX_ROWS / SAMPLE_ROWS, RecordChunk.TARGET_BYTES / chunkBytes + 1);
      ids = ids.enlarged((int) factor);
      for (Field field : fields.all()) {
        field.column = closed(field).enlarged((int) factor);
      }
    }
  }

  private ColumnBuilder closed(Field field) {
    field.repeats.startRow();
    endRows(field, ids.rows());
    return field.column;
  }

  private void emit(boolean last) {
    Map<String, Column> columns = new LinkedHashMap<>();
    for (Field field : fields.all()) {
      Column column = closed(field).build();
      columns.put(field.name, column);
      field.column = last ? field.column : new ColumnBuilder(column);
    }
    digests.moveTo(columns, ids.rows());
    RecordChunk chunk = new RecordChunk(ids.build(), columns, deletions);
    ids = last ? ids : new ColumnBuilder(chunk.ids());
    deletions = new BitSet();
    chunkBytes = 0;
    emitted = true;
    pass(originals == null ? chunk : chunk.with(Originals.of(originals.finish(chunk.rows()))));
  }

  private void pass(RecordChunk chunk) {
    if (fromParquet) {
      faults.checkDecoded(chunk.ids(), rowsBefore);
      rowsBefore += chunk.rows();
    }
    sink.accept(chunk);
  }

  private static void endRows(Field field, int rows) {
    while (field.column.rows() < rows) {
      field.column.endRow();
    }
  }
}
