package org.evenmatch.format;

import dev.hardwood.internal.reader.Page;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Turns the pages of one Parquet leaf column into rows of texts. */
final class ParquetTexts {
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;

  private final ColumnSpool.Writer out;
  private final PhysicalType stored;
  private final @Nullable LogicalType type;

  ParquetTexts(ColumnSchema column, ColumnSpool.Writer out) {
    this.out = out;
    stored = column.type();
    type = column.logicalType();
  }

  /** Adds each value to its row, however deep in lists it is. A row may go on in the next page. */
  void add(Page page) {
    IntConsumer adder = adder(page);
    int[] repeats = page.repetitionLevels();
    int[] levels = page.definitionLevels();
    int present = page.maxDefinitionLevel();
    for (int i = 0, size = page.size(); i < size; i++) {
      if (repeats == null || repeats[i] == 0) {
        out.startRow();
      }
      try {
        if (levels == null || levels[i] >= present) {
          adder.accept(i);
        }
      } catch (BadRecord e) {
        out.spoilRow(e);
      } catch (DateTimeException
          | ArithmeticException
          | BufferUnderflowException
          | NumberFormatException e) {
        out.spoilRow(new BadRecord("a value does not fit its column's type"));
      }
    }
  }

  private IntConsumer adder(Page page) {
    boolean unsigned = type instanceof LogicalType.IntType integer && !integer.isSigned();
    return switch (page) {
      case Page.BooleanPage values -> i -> out.add(Boolean.toString(values.get(i)));
      case Page.IntPage values ->
          i -> addInteger(unsigned ? Integer.toUnsignedLong(values.get(i)) : values.get(i));
      case Page.LongPage values when unsigned -> i -> out.add(Long.toUnsignedString(values.get(i)));
      case Page.LongPage values -> i -> addInteger(values.get(i));
      case Page.FloatPage values -> i -> addFloating(values.get(i));
      case Page.DoublePage values -> i -> addFloating(values.get(i));
      case Page.ByteArrayPage values -> i -> addBinary(values.get(i), 0, values.get(i).length);
      case Page.DictionaryByteArrayPage values -> {
        byte[] bytes = values.dictionary().entryBytes();
        int[] starts = values.dictionary().entryOffsets();
        int[] entries = values.dictIndices();
        yield i ->
            addBinary(bytes, starts[entries[i]], starts[entries[i] + 1] - starts[entries[i]]);
      }
    };
  }

  private void addInteger(long value) {
    switch (type) {
      case LogicalType.DecimalType decimal -> out.add(BigDecimal.valueOf(value, decimal.scale()));
      case LogicalType.DateType _ -> out.add(LocalDate.ofEpochDay(value).toString());
      case LogicalType.TimeType time ->
          out.add(
              DateTimeFormatter.ISO_LOCAL_TIME.format(
                  LocalTime.MIN.plus(value, unit(time.unit()))));
      case LogicalType.TimestampType stamp -> {
        Instant time = Instant.EPOCH.plus(value, unit(stamp.unit()));
        out.add(
            stamp.isAdjustedToUTC()
                ? time.toString()
                : DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time.atOffset(ZoneOffset.UTC)));
      }
      case null, default -> out.add(value);
    }
  }

  private void addBinary(byte[] bytes, int start, int length) {
    if (stored == PhysicalType.INT96) {
      addOldTimestamp(littleEndian(bytes, start, length));
      return;
    }
    switch (type) {
      case LogicalType.StringType _ -> out.add(bytes, start, length);
      case LogicalType.DecimalType decimal -> {
        if (length > InputLimits.NUMBER_DIGITS) {
          throw BadRecord.tooManyDigits();
        }
        out.add(new BigDecimal(new BigInteger(bytes, start, length), decimal.scale()));
      }
      case LogicalType.Float16Type _ ->
          addFloating(Float.float16ToFloat(littleEndian(bytes, start, length).getShort()));
      case LogicalType.UuidType _ -> {
        ByteBuffer halves = ByteBuffer.wrap(bytes, start, length);
        out.add(new UUID(halves.getLong(), halves.getLong()).toString());
      }
      case LogicalType.IntervalType _ -> {
        ByteBuffer parts = littleEndian(bytes, start, length);
        out.add(
            "P"
                + parts.getInt()
                + "M"
                + parts.getInt()
                + "D"
                + Duration.ofMillis(Integer.toUnsignedLong(parts.getInt()))
                    .toString()
                    .substring(1));
      }
      case null, default -> out.add(bytes, start, length);
    }
  }

  private void addOldTimestamp(ByteBuffer value) {
    Instant timeOfDay = Instant.EPOCH.plusNanos(value.getLong());
    out.add(timeOfDay.plus(value.getInt() - JULIAN_DAY_OF_1970, ChronoUnit.DAYS).toString());
  }

  /** NaN is how data frames mark a missing number. */
  private void addFloating(Number number) {
    if (Double.isFinite(number.doubleValue())) {
      out.add(new BigDecimal(number.toString()));
    } else if (!Double.isNaN(number.doubleValue())) {
      out.add(number.toString());
    }
  }

  private static ByteBuffer littleEndian(byte[] bytes, int start, int length) {
    return ByteBuffer.wrap(bytes, start, length).order(ByteOrder.LITTLE_ENDIAN);
  }

  private static ChronoUnit unit(LogicalType.TimeUnit unit) {
    return switch (unit) {
      case MILLIS -> ChronoUnit.MILLIS;
      case MICROS -> ChronoUnit.MICROS;
      case NANOS -> ChronoUnit.NANOS;
    };
  }
}
