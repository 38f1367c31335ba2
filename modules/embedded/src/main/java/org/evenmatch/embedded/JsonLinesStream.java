package org.evenmatch.embedded;

import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.sql.Timestamp;
import java.time.Instant;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Iterator;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.chunk.TypedNumbers;
import org.evenmatch.record.FieldNames;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** Records as JSON Lines, so that they meet the same rules as those of a file. */
final class JsonLinesStream extends InputStream {
  /** A JDBC date is a local midnight, which in UTC may be the day before. */
  private static final JsonMapper JSON =
      Json.builder()
          .disable(JsonWriteFeature.WRITE_NAN_AS_STRINGS)
          .addModule(
              new SimpleModule()
                  .addSerializer(java.sql.Date.class, ToStringSerializer.instance)
                  .addSerializer(Timestamp.class, new TimestampSerializer()))
          .build();

  /** Half a surrogate pair. An escape shows it to the reader, where UTF-8 would make it a '?'. */
  private static final Pattern HALF = Pattern.compile("\\p{Cs}");

  /** Like any other {@code Date}, but with the digits after the milliseconds. */
  private static final class TimestampSerializer extends ValueSerializer<Timestamp> {
    private static final Instant GREGORIAN = Instant.parse("1582-10-15T00:00:00Z");
    private static final DateTimeFormatter MILLIS =
        new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

    @Override
    public void serialize(Timestamp time, JsonGenerator out, SerializationContext context) {
      // Before 1582, toInstant would move the day, as a Timestamp counts Julian years.
      Instant instant =
          time.toInstant().isBefore(GREGORIAN)
              ? time.toLocalDateTime().atZone(ZoneId.systemDefault()).toInstant()
              : time.toInstant();
      out.writeString(time.getNanos() == 0 ? MILLIS.format(instant) : instant.toString());
    }
  }

  private final Iterator<? extends Map<String, ?>> records;
  private long count;
  private ByteArrayInputStream line = new ByteArrayInputStream(new byte[0]);

  JsonLinesStream(Iterator<? extends Map<String, ?>> records) {
    this.records = records;
  }

  /** How to read such a stream. */
  static ReadOptions options(@Nullable String source) {
    return new ReadOptions(Format.JSONL, null, source, null, null, 0);
  }

  @Override
  public int read() {
    return current().read();
  }

  @Override
  public int read(byte[] bytes, int offset, int length) {
    return length == 0 ? 0 : current().read(bytes, offset, length);
  }

  private ByteArrayInputStream current() {
    if (line.available() == 0 && records.hasNext()) {
      line = new ByteArrayInputStream(encode(records.next()));
    }
    return line;
  }

  /** As JSON, it would pass for an exact whole number. */
  private void refuseRoundedId(String name, @Nullable Object value) {
    if (value instanceof Float id
        && TypedNumbers.hasLostDigits(id)
        && FieldNames.canonical(String.valueOf(name)).equals("id")) {
      throw Failure.badInput(
          "records, line %d: the id %s is a float that has lost digits".formatted(count, id));
    }
  }

  private byte[] encode(Map<String, ?> record) {
    count++;
    if (record != null) {
      record.forEach(this::refuseRoundedId);
    }
    try {
      return HALF.matcher(JSON.writeValueAsString(record) + "\n")
          .replaceAll(half -> "\\\\u%04x".formatted((int) half.group().charAt(0)))
          .getBytes(StandardCharsets.UTF_8);
    } catch (JacksonException e) {
      throw new Failure(
          Failure.Kind.BAD_INPUT, "records, line " + count + ": " + e.getOriginalMessage(), e);
    }
  }
}
