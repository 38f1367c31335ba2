package org.evenmatch.format;

import dev.hardwood.Validity;
import dev.hardwood.metadata.LogicalType;
import dev.hardwood.metadata.PhysicalType;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.LayerKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.evenmatch.format.ChunkBuilder.Field;
import org.jspecify.annotations.Nullable;

/** One batch of a Parquet leaf column, whose values go to a field as text. */
final class ParquetColumn {
  private static final long JULIAN_DAY_OF_1970 = 2_440_588;

  private final ChunkBuilder records;
  private final Field field;
  private final @Nullable LogicalType type;
  private final int[][] listOffsets;
  private final Validity present;
  private final IntConsumer adder;

  ParquetColumn(ColumnReader batch, Field field, ChunkBuilder records) {
    this.records = records;
    this.field = field;
    type = batch.getColumnSchema().logicalType();
    listOffsets =
        IntStream.range(0, batch.getLayerCount())
            .filter(layer -> batch.getLayerKind(layer) == LayerKind.REPEATED)
            .mapToObj(batch::getLayerOffsets)
            .toArray(int[][]::new);
    present = batch.getLeafValidity();
    adder = adder(batch);
  }

  /** Adds a row's values, however deep in lists they are. */
  void addRow(int row) {
    int from = row;
    int to = row + 1;
    for (int[] offsets : listOffsets) {
      from = offsets[from];
      to = offsets[to];
    }
    for (int value = from; value < to; value++) {
      if (present.isNotNull(value)) {
        adder.accept(value);
      }
    }
  }

  private IntConsumer adder(ColumnReader batch) {
    boolean unsigned = type instanceof LogicalType.IntType integer && !integer.isSigned();
    return switch (batch.getColumnSchema().type()) {
      case BOOLEAN -> {
        boolean[] values = batch.getBooleans();
        yield i -> records.add(field, Boolean.toString(values[i]));
      }
      case INT32 -> {
        int[] values = batch.getInts();
        yield i -> addInteger(unsigned ? Integer.toUnsignedLong(values[i]) : values[i]);
      }
      case INT64 -> {
        long[] values = batch.getLongs();
        yield unsigned
            ? i -> records.add(field, Long.toUnsignedString(values[i]))
            : i -> addInteger(values[i]);
      }
      case FLOAT -> {
        float[] values = batch.getFloats();
        yield i -> addFloating(values[i]);
      }
      case DOUBLE -> {
        double[] values = batch.getDoubles();
        yield i -> addFloating(values[i]);
      }
      case BYTE_ARRAY, FIXED_LEN_BYTE_ARRAY, INT96 -> {
        byte[] bytes = batch.getBinaryValues();
        int[] starts = batch.getBinaryStarts();
        int[] ends = batch.getBinaryEnds();
        yield batch.getColumnSchema().type() == PhysicalType.INT96
            ? i -> addOldTimestamp(littleEndian(bytes, starts[i], ends[i] - starts[i]))
            : i -> addBinary(bytes, starts[i], ends[i] - starts[i]);
      }
    };
  }

  private void addInteger(long value) {
    switch (type) {
      case LogicalType.DecimalType decimal ->
          records.add(field, BigDecimal.valueOf(value, decimal.scale()));
      case LogicalType.DateType _ -> records.add(field, LocalDate.ofEpochDay(value).toString());
      case LogicalType.TimeType time ->
          records.add(
              field,
              DateTimeFormatter.ISO_LOCAL_TIME.format(
                  LocalTime.MIN.plus(value, unit(time.unit()))));
      case LogicalType.TimestampType stamp -> {
        Instant time = Instant.EPOCH.plus(value, unit(stamp.unit()));
        records.add(
            field,
            stamp.isAdjustedToUTC()
                ? time.toString()
                : DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(time.atOffset(ZoneOffset.UTC)));
      }
      case null, default -> records.add(field, Long.toString(value));
    }
  }

  private void addBinary(byte[] bytes, int start, int length) {
    switch (type) {
      case LogicalType.StringType _ -> records.add(field, bytes, start, length);
      case LogicalType.DecimalType decimal -> {
        if (length > InputLimits.NUMBER_DIGITS) {
          throw BadRecord.tooManyDigits();
        }
        records.add(field, new BigDecimal(new BigInteger(bytes, start, length), decimal.scale()));
      }
      case LogicalType.Float16Type _ ->
          addFloating(Float.float16ToFloat(littleEndian(bytes, start, length).getShort()));
      case LogicalType.UuidType _ -> {
        ByteBuffer halves = ByteBuffer.wrap(bytes, start, length);
        records.add(field, new UUID(halves.getLong(), halves.getLong()).toString());
      }
      case LogicalType.IntervalType _ -> {
        ByteBuffer parts = littleEndian(bytes, start, length);
        records.add(
            field,
            "P"
                + parts.getInt()
                + "M"
                + parts.getInt()
                + "D"
                + Duration.ofMillis(Integer.toUnsignedLong(parts.getInt()))
                    .toString()
                    .substring(1));
      }
      case null, default -> records.add(field, bytes, start, length);
    }
  }

  private void addOldTimestamp(ByteBuffer value) {
    Instant timeOfDay = Instant.EPOCH.plusNanos(value.getLong());
    records.add(
        field, timeOfDay.plus(value.getInt() - JULIAN_DAY_OF_1970, ChronoUnit.DAYS).toString());
  }

  /** NaN is how data frames mark a missing number. */
  private void addFloating(Number number) {
    if (Double.isFinite(number.doubleValue())) {
      records.add(field, new BigDecimal(number.toString()));
    } else if (!Double.isNaN(number.doubleValue())) {
      records.add(field, number.toString());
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
