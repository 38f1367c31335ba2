package org.evenmatch.cli.output;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Text for people. Control characters in it are made visible, so none reaches the terminal. */
public final class Display {
  private Display() {}

  /** Prints a line of data. */
  public static void line(String text) {
    System.out.println(safe(text));
  }

  /** Prints a message. */
  public static void note(String text) {
    System.err.println(safe(text));
  }

  /** Prints a labelled line of data. */
  public static void fact(String label, String value) {
    line("%-15s%s".formatted(label, value));
  }

  public static void json(JsonNode value) {
    System.out.println(value.toPrettyString());
  }

  /** Prints rows under a header. A column whose heading starts with '>' is aligned right. */
  public static void table(List<String> header, List<List<String>> rows) {
    System.out.print(aligned(header, rows));
  }

  /** The same on standard error. */
  public static void noteTable(List<String> header, List<List<String>> rows) {
    System.err.print(aligned(header, rows));
  }

  private static String aligned(List<String> header, List<List<String>> rows) {
    List<List<String>> lines = new ArrayList<>();
    lines.add(header.stream().map(name -> name.replace(">", "")).toList());
    rows.forEach(row -> lines.add(row.stream().map(cell -> safe(cell, false)).toList()));
    int[] widths = new int[header.size()];
    for (List<String> line : lines) {
      Arrays.setAll(widths, i -> Math.max(widths[i], width(line.get(i))));
    }
    StringBuilder all = new StringBuilder();
    for (List<String> line : lines) {
      StringBuilder text = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        String gap = " ".repeat(widths[i] - width(line.get(i)));
        text.append(header.get(i).startsWith(">") ? gap + line.get(i) : line.get(i) + gap);
        text.append("  ");
      }
      all.append(text.toString().stripTrailing()).append('\n');
    }
    return all.toString();
  }

  public static String count(JsonNode number) {
    return count(number.asLong(0));
  }

  public static String count(long number) {
    return String.format(Locale.ROOT, "%,d", number);
  }

  /** A count with its noun, such as "1 record" or "2 records". */
  public static String count(JsonNode number, String noun) {
    return count(number.asLong(0), noun);
  }

  public static String count(long number, String noun) {
    return count(number) + " " + noun + (number == 1 ? "" : "s");
  }

  public static void warn(String text) {
    note("Warning: " + text);
  }

  public static String decimal(double number) {
    return String.format(Locale.ROOT, "%.2f", number);
  }

  public static String bytes(JsonNode number) {
    return bytes(number.asDouble(0));
  }

  public static String bytes(double bytes) {
    double size = bytes;
    List<String> units = List.of("B", "KiB", "MiB", "GiB", "TiB");
    int unit = 0;
    for (; size >= 1024 && unit + 1 < units.size(); unit++) {
      size /= 1024;
    }
    return String.format(Locale.ROOT, unit == 0 ? "%.0f %s" : "%.1f %s", size, units.get(unit));
  }

  /** The elements of an array, or a single value, as text. */
  public static String texts(JsonNode values, String separator) {
    return values.isArray()
        ? values
            .valueStream()
            .map(value -> texts(value, separator))
            .collect(Collectors.joining(separator))
        : values.asString("");
  }

  public static String bar(double share, int width) {
    int filled = Math.clamp(Math.round(share * width), 0, width);
    return "█".repeat(filled) + " ".repeat(width - filled);
  }

  static String safe(String text) {
    return safe(text, true);
  }

  private static String safe(String text, boolean keepLines) {
    StringBuilder safe = new StringBuilder(text.length());
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (Character.isISOControl(c) && !(keepLines && c == '\n')) {
        safe.append(String.format("\\u%04x", (int) c));
      } else {
        safe.append(c);
      }
    }
    return safe.toString();
  }

  private static int width(String text) {
    return text.codePointCount(0, text.length());
  }
}
