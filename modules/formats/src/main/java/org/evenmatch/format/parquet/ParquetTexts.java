package org.evenmatch.format.parquet;

import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.schema.ColumnSchema;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.apache.commons.codec.digest.DigestUtils;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.HexIds;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.RecordIds;
import org.evenmatch.format.chunk.TypedNumbers;
import org.evenmatch.format.chunk.Utf8Check;
import org.evenmatch.record.HexSpelling;
import org.jspecify.annotations.Nullable;

/** Turns the pages of one Parquet leaf column into rows of texts. */
final class ParquetTexts {
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;
  private static final int LONGEST_HEX = 64;

  private final ParquetCells out;
  private final PhysicalType stored;
  private final @Nullable LogicalType type;
  private final @Nullable ColumnHint hint;
  private final SparkCalendar calendar;
  private final boolean unsigned;
  private final byte[] digits = new byte[19];

  /** Null unless this is the id column. */
  private final @Nullable Set<HexIds> hexIds;

  ParquetTexts(
      ColumnSchema column,
      @Nullable ColumnHint hint,
      SparkCalendar calendar,
      @Nullable Set<HexIds> hexIds,
      ParquetCells out) {
    this.hint = hint;
    this.calendar = calendar;
    this.hexIds = hexIds;
    this.out = out;
    stored = column.type();
    type = column.logicalType();
    unsigned = type instanceof LogicalType.IntType integer && !integer.isSigned();
  }

  /**
   * Adds each value to its row, however deep in lists it is. A row may go on in the next page.
   *
   * @param present the definition level of a value that is there
   * @param adder passes the value at an index to the method for its type
   */
  void addPage(
      int size, int @Nullable [] repeats, int @Nullable [] levels, int present, IntConsumer adder) {
    for (int i = 0; i < size; i++) {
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

  void addBoolean(boolean value) {
    add(Boolean.toString(value));
  }

  void addInt(int value) {
    if (hint instanceof ColumnHint.DurationUnit(ChronoUnit unit) && unit == ChronoUnit.MONTHS) {
      addDuration(value, Duration.ZERO);
    } else {
      addInteger(unsigned ? Integer.toUnsignedLong(value) : value);
    }
  }

  void addLong(long value) {
    if (hint instanceof ColumnHint.DurationUnit(ChronoUnit unit) && type == null) {
      addDuration(0, Duration.of(value, unit));
    } else if (hint instanceof ColumnHint.PeriodText period) {
      add(period.text().apply(value));
    } else if (unsigned) {
      add(Long.toUnsignedString(value));
    } else {
      addInteger(value);
    }
  }

  private void addInteger(long value) {
    if (value >= 0 && (type == null || type instanceof LogicalType.IntType)) {
      int start = digits.length;
      long rest = value;
      do {
        digits[--start] = (byte) ('0' + rest % 10);
        rest /= 10;
      } while (rest > 0);
      out.add(digits, start, digits.length - start);
    } else {
      addOtherInteger(value);
    }
  }

  private void addOtherInteger(long value) {
    switch (type) {
      case LogicalType.DecimalType decimal -> add(BigDecimal.valueOf(value, decimal.scale()));
      case LogicalType.DateType _ -> add(calendar.date(value).toString());
      case LogicalType.TimeType time -> {
        Duration length = Duration.of(value, unit(time.unit()));
        // fastparquet stores durations as times of day.
        if (length.isNegative() || length.toDays() > 0) {
          addDuration(0, length);
        } else {
          add(DateTimeFormatter.ISO_LOCAL_TIME.format(LocalTime.MIN.plus(length)));
        }
      }
      case LogicalType.TimestampType stamp ->
          addTimestamp(Instant.EPOCH.plus(value, unit(stamp.unit())), stamp.isAdjustedToUTC());
      case null, default -> add(Long.toString(value));
    }
  }

  void addBinary(byte[] bytes, int start, int length) {
    if (stored == PhysicalType.INT96) {
      addOldTimestamp(littleEndian(bytes, start, length));
    } else if (type instanceof LogicalType.StringType) {
      out.add(bytes, start, length);
    } else {
      addOtherBinary(bytes, start, length);
    }
  }

  private void addOtherBinary(byte[] bytes, int start, int length) {
    switch (type) {
      case LogicalType.DecimalType decimal -> {
        if (length > InputLimits.NUMBER_DIGITS) {
          throw BadRecord.tooManyDigits();
        }
        add(new BigDecimal(new BigInteger(bytes, start, length), decimal.scale()));
      }
      case LogicalType.Float16Type _ ->
          addFloating(Float.float16ToFloat(littleEndian(bytes, start, length).getShort()));
      case LogicalType.UuidType _ -> {
        ByteBuffer halves = ByteBuffer.wrap(bytes, start, length);
        add(new UUID(halves.getLong(), halves.getLong()).toString());
      }
      case LogicalType.IntervalType _ -> {
        ByteBuffer parts = littleEndian(bytes, start, length);
        addDuration(
            parts.getInt(),
            Duration.ofDays(parts.getInt()).plusMillis(Integer.toUnsignedLong(parts.getInt())));
      }
      case null, default -> addUntyped(bytes, start, length);
    }
  }

  /** Old writers leave text untyped. Other bytes get a text that is equal where they are. */
  private void addUntyped(byte[] bytes, int start, int length) {
    if (isText(bytes, start, length)) {
      out.add(bytes, start, length);
      if (hexIds != null
          && length <= 2 * LONGEST_HEX
          && !hexIds.contains(new HexIds(length, false))
          && HexSpelling.fits(new String(bytes, start, length, StandardCharsets.UTF_8))) {
        hexIds.add(new HexIds(length, false));
      }
      return;
    }
    String text =
        length <= LONGEST_HEX
            ? HexFormat.of().formatHex(bytes, start, start + length)
            : "sha256:" + DigestUtils.sha256Hex(Arrays.copyOfRange(bytes, start, start + length));
    if (hexIds != null) {
      hexIds.add(new HexIds(text.length(), true));
    }
    add(text);
  }

  private static boolean isText(byte[] bytes, int start, int length) {
    for (int i = start; i < start + length; i++) {
      if (bytes[i] >= 0 && bytes[i] < '\t') {
        return false;
      }
    }
    return Utf8Check.isValid(bytes, start, start + length);
  }

  private void addTimestamp(Instant count, boolean utc) {
    // Spark's times without a zone are always Gregorian.
    Instant time = utc ? calendar.instant(count) : count;
    ZonedDateTime shown =
        time.atZone(
            utc && hint instanceof ColumnHint.DisplayZone(ZoneId zone) ? zone : ZoneOffset.UTC);
    add(TypedNumbers.timestamp(shown.toLocalDateTime(), utc ? shown.getOffset() : null));
  }

  private void addDuration(int months, Duration duration) {
    long days = duration.abs().toDays();
    Duration rest = duration.abs().minusDays(days);
    String date = (months == 0 ? "" : months + "M") + (days == 0 ? "" : days + "D");
    String time = rest.isZero() && !date.isEmpty() ? "" : rest.toString().substring(1);
    add((duration.isNegative() ? "-P" : "P") + date + time);
  }

  private void addOldTimestamp(ByteBuffer value) {
    Instant timeOfDay = Instant.EPOCH.plusNanos(value.getLong());
    addTimestamp(timeOfDay.plus(value.getInt() - JULIAN_DAY_OF_1970, ChronoUnit.DAYS), true);
  }

  /** NaN is how data frames mark a missing number. */
  void addFloating(Number number) {
    if (hexIds != null) {
      RecordIds.checkExact(number);
    }
    if (Double.isFinite(number.doubleValue())) {
      add(new BigDecimal(number.toString()));
    } else if (!Double.isNaN(number.doubleValue())) {
      add(number.toString());
    }
  }

  private void add(BigDecimal number) {
    add(TypedNumbers.plainText(number));
  }

  private void add(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    out.add(bytes, 0, bytes.length);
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
