package org.evenmatch.format.chunk;

import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.net.PercentCodec;
import org.evenmatch.base.Failure;

/** The columns that a partitioned table keeps in the names of its folders, as in year=2004/. */
public final class HivePartitions {
  private static final String MISSING = "__HIVE_DEFAULT_PARTITION__";
  private static final Pattern WHOLE_NUMBER = Pattern.compile("(-?[0-9]+)\\.0+");
  private static final Pattern TIMESTAMP =
      Pattern.compile("([0-9-]{10})[ T]([0-9:.]+)(Z|\\+00(?::?00)?)?");

  /** Turns a folder's text into a field's values. */
  public interface Type {
    Type TEXT = List::of;
    Type UNKNOWN = zoned(ZoneOffset.UTC);

    /** A folder names an instant in UTC, whatever zone its column is shown in. */
    static Type zoned(ZoneId zone) {
      return text -> spellings(text, zone);
    }

    List<String> values(String text);
  }

  private HivePartitions() {}

  /**
   * A folder's text, and what a typed column gives for it where that differs. The name does not
   * tell whether 2004.0 was text or a double, so the field gets both.
   */
  private static List<String> spellings(String text, ZoneId zone) {
    Matcher number = WHOLE_NUMBER.matcher(text);
    if (number.matches()) {
      return List.of(text, number.group(1));
    }
    Matcher time = TIMESTAMP.matcher(text);
    if (!time.matches()) {
      return List.of(text);
    }
    try {
      LocalDateTime local = LocalDateTime.parse(time.group(1) + "T" + time.group(2));
      if (time.group(3) == null) {
        return List.of(text, TypedNumbers.timestamp(local, null));
      }
      ZonedDateTime shown = local.atOffset(ZoneOffset.UTC).atZoneSameInstant(zone);
      return List.of(text, TypedNumbers.timestamp(shown.toLocalDateTime(), shown.getOffset()));
    } catch (DateTimeParseException _) {
      return List.of(text);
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
