package org.evenmatch.format;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowReader;
import dev.hardwood.row.PqList;
import dev.hardwood.row.PqMap;
import dev.hardwood.row.PqStruct;
import dev.hardwood.row.StructAccessor;
import dev.hardwood.schema.SchemaNode;
import dev.hardwood.schema.SchemaNode.GroupNode;
import dev.hardwood.schema.SchemaNode.PrimitiveNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.evenmatch.format.ChunkBuilder.Field;

/** Reads Parquet. Lists are lists, and the members of a struct or map become "a.b". */
final class ParquetReader {
  /** Adds the values of one node of the schema. */
  @FunctionalInterface
  private interface Adder {
    void add(Object value);
  }

  /** A node's adder, and whether it wants the stored bytes instead of the decoded value. */
  private record Member(Adder adder, boolean raw) {}

  private final ChunkBuilder records;
  private boolean hasId;
  private long row;

  ParquetReader(ChunkBuilder records) {
    this.records = records;
  }

  /** Parquet's directory is at its end, so the stream goes to a file first. */
  void read(InputStream in, Path tempDir) throws IOException {
    Path file = Files.createTempFile(Files.createDirectories(tempDir), "upload", ".parquet");
    try {
      try (OutputStream out = Files.newOutputStream(file)) {
        in.transferTo(out);
      }
      read(file);
    } finally {
      Files.deleteIfExists(file);
    }
  }

  private void read(Path file) throws IOException {
    try (HardwoodContext context = HardwoodContext.create(1);
        ParquetFileReader reader =
            parse(file, () -> ParquetFileReader.open(InputFile.of(file), context))) {
      Member[] columns = parse(file, () -> members(reader.getFileSchema().getRootNode(), "", 1));
      if (!hasId) {
        throw records.unreadable(
            "schema",
            "there is no column '" + records.id().name() + "'; name the id column with --id");
      }
      try (var _ = lease(parse(file, () -> ParquetMemory.need(reader.getFileMetaData())));
          RowReader rows = parse(file, reader::rowReader)) {
        for (row = 1; ; row++) {
          try {
            if (!parse(file, () -> next(rows, columns))) {
              return;
            }
            records.endRecord();
          } catch (BadRecord e) {
            records.reject("row " + row, e);
          }
        }
      }
    }
  }

  private ParquetMemory.Lease lease(long bytes) {
    try {
      return ParquetMemory.OF_PROCESS.take(bytes);
    } catch (BadRecord e) {
      throw records.unreadable("footer", e.reason());
    }
  }

  private static boolean next(RowReader rows, Member[] columns) throws IOException {
    if (!rows.hasNext()) {
      return false;
    }
    rows.next();
    add(rows, columns);
    return true;
  }

  /** Runs a step of the library, whose failures on a damaged file are of many types. */
  private <T> T parse(Path file, Callable<T> step) {
    try {
      return step.call();
    } catch (BadRecord e) {
      throw row == 0 ? records.unreadable("schema", e.reason()) : e;
    } catch (Exception e) {
      String detail =
          String.valueOf(e.getMessage())
              .replace("[" + file.getFileName() + "] ", "")
              .replace(file.getFileName().toString(), "file");
      throw records.unreadable(
          row == 0 ? "footer" : "row " + row,
          "not a whole, readable Parquet file (" + detail + ")");
    }
  }

  private Member[] members(GroupNode struct, String prefix, int depth) {
    return struct.children().stream()
        .map(child -> member(child, prefix + child.name(), depth))
        .toArray(Member[]::new);
  }

  private static void add(StructAccessor struct, Member[] members) {
    for (int i = 0; i < members.length; i++) {
      if (!struct.isNull(i)) {
        members[i].adder().add(members[i].raw() ? struct.getRawValue(i) : struct.getValue(i));
      }
    }
  }

  private Member member(SchemaNode node, String name, int depth) {
    if (depth > InputLimits.NESTING) {
      throw new BadRecord(
          "a column is over the limit of " + InputLimits.NESTING + " levels of nesting");
    }
    if (node instanceof PrimitiveNode leaf) {
      Field field = records.field(name);
      hasId |= field == records.id();
      boolean text =
          leaf.type() == PhysicalType.BYTE_ARRAY
              && !(leaf.logicalType() instanceof LogicalType.DecimalType);
      boolean unsigned = leaf.logicalType() instanceof LogicalType.IntType type && !type.isSigned();
      return new Member(value -> add(field, value, unsigned), text || unsigned);
    }
    GroupNode group = (GroupNode) node;
    if (group.isList()) {
      Member element = member(group.getListElement(), name, depth + 1);
      return new Member(value -> add((PqList) value, element), false);
    }
    if (group.isMap()) {
      return new Member(value -> add((PqMap) value, group.getMapValue(), name, depth), false);
    }
    if (group.isVariant()) {
      throw new BadRecord(
          "the column '" + name + "' has the type VARIANT; cast it to text or leave it out");
    }
    Member[] members = members(group, name + ".", depth + 1);
    return new Member(value -> add((PqStruct) value, members), false);
  }

  private static void add(PqList list, Member element) {
    for (int i = 0; i < list.size(); i++) {
      if (!list.isNull(i)) {
        element.adder().add(element.raw() ? list.getRaw(i) : list.get(i));
      }
    }
  }

  private void add(PqMap map, SchemaNode valueType, String name, int depth) {
    for (PqMap.Entry entry : map.getEntries()) {
      if (!entry.isValueNull()) {
        Member value = member(valueType, name + "." + entry.getKey(), depth + 1);
        value.adder().add(value.raw() ? entry.getRawValue() : entry.getValue());
      }
    }
  }

  private void add(Field field, Object value, boolean unsigned) {
    switch (value) {
      case byte[] bytes -> records.add(field, bytes);
      case Integer number when unsigned -> records.add(field, Integer.toUnsignedString(number));
      case Long number when unsigned -> records.add(field, Long.toUnsignedString(number));
      case BigDecimal number -> records.add(field, number);
      case Double number -> addFloating(field, number);
      case Float number -> addFloating(field, number);
      case LocalDateTime time ->
          records.add(field, DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time));
      case LocalTime time -> records.add(field, DateTimeFormatter.ISO_LOCAL_TIME.format(time));
      case dev.hardwood.row.PqInterval span ->
          records.add(
              field,
              "P"
                  + span.months()
                  + "M"
                  + span.days()
                  + "D"
                  + Duration.ofMillis(span.milliseconds()).toString().substring(1));
      case PqList list ->
          list.values().stream()
              .filter(Objects::nonNull)
              .forEach(element -> add(field, element, unsigned));
      default -> records.add(field, value.toString());
    }
  }

  /** NaN is how data frames mark a missing number. */
  private void addFloating(Field field, Number number) {
    if (Double.isFinite(number.doubleValue())) {
      records.add(field, new BigDecimal(number.toString()));
    } else if (!Double.isNaN(number.doubleValue())) {
      records.add(field, number.toString());
    }
  }
}
