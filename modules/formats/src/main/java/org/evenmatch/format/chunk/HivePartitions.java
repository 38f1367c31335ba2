package org.evenmatch.format.chunk;

import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.net.PercentCodec;
import org.evenmatch.base.Failure;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.Format;
import org.evenmatch.format.ReadOptions;

/** The columns that a partitioned table keeps in the names of its folders, as in year=2004/. */
public final class HivePartitions {
  private static final String MISSING = "__HIVE_DEFAULT_PARTITION__";

  /** No writer pads a number, or leaves out both the point and the exponent's sign. */
  private static final Pattern FRACTION =
      Pattern.compile(
          "-?(?:0|[1-9][0-9]*+)(?:\\.[0-9]++(?:[eE][+-]?[0-9]{1,3})?|[eE][+-][0-9]{1,3})");

  private static final Pattern TIMESTAMP =
      Pattern.compile("([0-9-]{10})[ T]([0-9:.]+)(Z|\\+00(?::?00)?)?");

  /** Turns a folder's text into a field's value. */
  public interface Type {
    Type TEXT = text -> text;
    Type TYPED = zoned(ZoneOffset.UTC);

    /** Refuses a text on which the other two differ. */
    Type UNKNOWN = HivePartitions::requireOneReading;

    /** A folder names an instant in UTC, whatever zone its column is shown in. */
    static Type zoned(ZoneId zone) {
      return text -> typed(text, zone);
    }

    /** The type of a column about which a file says nothing. */
    static Type of(Format format, ReadOptions options) {
      return switch (options.partitions()) {
        case TEXT -> TEXT;
        case TYPED -> TYPED;
        case null -> format.hasTypes() ? UNKNOWN : TEXT;
      };
    }

    String value(String text);
  }

  private HivePartitions() {}

  private static String requireOneReading(String text) {
    String typed = typed(text, ZoneOffset.UTC);
    if (!typed.equals(text)) {
      throw new BadRecord(
          "a folder's '%s' could be text, or the typed value %s; add --partitions text or --partitions typed"
              .formatted(text, typed));
    }
    return text;
  }

  /** What a typed column gives for the value that is written so. */
  private static String typed(String text, ZoneId zone) {
    if (FRACTION.matcher(text).matches()) {
      return TypedNumbers.plainText(new BigDecimal(text));
    }
    Matcher time = TIMESTAMP.matcher(text);
    if (!time.matches()) {
      return text;
    }
    try {
      LocalDateTime local = LocalDateTime.parse(time.group(1) + "T" + time.group(2));
      if (time.group(3) == null) {
        return TypedNumbers.timestamp(local, null);
      }
      ZonedDateTime shown = local.atOffset(ZoneOffset.UTC).atZoneSameInstant(zone);
      return TypedNumbers.timestamp(shown.toLocalDateTime(), shown.getOffset());
    } catch (DateTimeParseException _) {
      return text;
    }
  }

  public static Map<String, String> of(String path) {
    Map<String, String> columns = new LinkedHashMap<>();
    String[] names = path.split("/", -1);
    for (int i = 0; i < names.length - 1; i++) {
      int sign = names[i].indexOf('=');
      if (sign > 0) {
        if (!isUtf8(names[i])) {
          throw Failure.badInput(
              "%s: the name of the partition %s is not UTF-8; rename the folder"
                  .formatted(path, names[i]));
        }
        String value = names[i].substring(sign + 1);
        // DuckDB writes NULL.
        boolean missing = value.equals(MISSING) || value.equals("NULL");
        columns.put(unescaped(names[i].substring(0, sign)), missing ? "" : unescaped(value));
      }
    }
    return columns;
  }

  /** A file's path, escaped so that it can stand before other names without being a partition. */
  public static String asPlainFolder(String path) {
    int name = path.lastIndexOf('/') + 1;
    return path.substring(0, name) + path.substring(name).replace("=", "%3D");
  }

  /** Whoever decoded the path has left U+FFFD for other bytes. */
  private static boolean isUtf8(String name) {
    return !name.contains("\uFFFD")
        && Arrays.equals(bytesOf(name), unescaped(name).getBytes(StandardCharsets.UTF_8));
  }

  private static String unescaped(String name) {
    return new String(bytesOf(name), StandardCharsets.UTF_8);
  }

  private static byte[] bytesOf(String name) {
    byte[] escaped = name.getBytes(StandardCharsets.UTF_8);
    try {
      return new PercentCodec().decode(escaped);
    } catch (DecoderException _) {
      // A percent sign that escapes nothing.
      return escaped;
    }
  }
}
