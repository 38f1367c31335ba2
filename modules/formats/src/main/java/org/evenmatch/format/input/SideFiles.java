package org.evenmatch.format.input;

import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;

/**
 * Tells which files of a folder, a feed or an archive hold no records. A <i>head</i> is a file's
 * start, each byte as a character.
 */
final class SideFiles {
  private static final Set<String> HIDDEN_FOLDERS =
      Set.of("__MACOSX", "_spark_metadata", "_temporary", "_delta_log");

  /** What Hadoop, Spark, file managers and their like write, and documents. */
  private static final Pattern KNOWN =
      Pattern.compile(
          "_(SUCCESS|(common_)?metadata|manifest|(started|committed)_\\w+)"
              + "|(?is:.*_\\$folder\\$|.*\\.(pdf|crc|md5|sha\\d+)|thumbs\\.db|desktop\\.ini)");

  // The names that a file of records can have too.
  private static final Pattern MARKERS = Pattern.compile("_[A-Z_]+");
  private static final Pattern NOTES =
      Pattern.compile(
          "(?is)(readme|licen[cs]e|copying|(md5|sha\\d+)sums)(\\.(txt|html))?|(readme.*|licen[cs]e|copying|change(log|s)|notice)\\.md");

  /** How a zip file, Parquet, JSON and each form of MARC start, and a table with a column id. */
  private static final Pattern RECORDS =
      Pattern.compile(
          "PK\\x03|PAR1|[\\[\\s]*+\\{\\s*+\"|[0-9 ]{5}[a-z]{2}.{3}22|=(LDR|000) "
              + "|(<[?!][^>]*+>\\s*+)*+<([\\w-]++:)?(collection|record|OAI-PMH|searchRetrieveResponse)[\\s>]"
              + "|(?i:\"?id\"?\\R+.|(.*[,;\\t|] ?)?\"?id\"?( ?[,;\\t|].*)?\\R+.*[,;\\t|])");

  /** A line with a delimiter that no space follows, or a lone number or code. */
  private static final Pattern ROW = Pattern.compile(".*[^\\s-][,;\\t|][^\\s-].*|(?=.*[0-9])\\S+");

  /** An image, a link, a count such as "1,563 records", and a file's checksum. */
  private static final Pattern NO_ROW =
      Pattern.compile(
          "\\[?!\\[.*|https?://[^\\s,;|]++|[^,;\\t|]*\\b[0-9]{1,3}(,[0-9]{3})+ [^,;\\t|]*"
              + "|\\p{XDigit}{32,}\\t[^\\s,;|]+\\.\\w++");

  /** What follows the header of a table in Markdown. */
  private static final Pattern TABLE_RULE = Pattern.compile("\\|[ :]*+-[-:| ]*+");

  private SideFiles() {}

  /** Whether its path alone shows that a file has no records. */
  static boolean isKnown(String relativePath) {
    return List.of(relativePath.split("/", -1)).stream().anyMatch(SideFiles::isHidden)
        || KNOWN.matcher(nameOf(relativePath)).matches();
  }

  static boolean isNamedLikeNote(String path) {
    return NOTES.matcher(nameOf(path)).matches() || MARKERS.matcher(nameOf(path)).matches();
  }

  /** Whether a file is a note or a marker. Refuses one whose name says so, and its bytes not. */
  static boolean isNote(String path, String head) {
    if (!isNamedLikeNote(path)) {
      return false;
    }
    if (hasRecords(path, head)) {
      throw Failure.badInput(
          path
              + " is named like a marker or a note, but seems to hold records; rename it, or move it away");
    }
    return true;
  }

  private static boolean hasRecords(String path, String head) {
    // Without byte order marks and the zeros of UTF-16.
    String text = head.replace("\0", "").replaceFirst("^[\\xEF\\xBB\\xBF\\xFE\\xFF]+", "").strip();
    if (Packing.of(head) != null
        || head.startsWith("ustar", 257)
        || RECORDS.matcher(text).lookingAt()) {
      return true;
    }
    List<String> lines = text.lines().filter(line -> !line.isBlank()).toList();
    if ((text.startsWith("<") && path.toLowerCase(Locale.ROOT).endsWith(".html"))
        || (lines.size() < 2 && head.length() < UnpackedInput.HEAD_BYTES)) {
      return false;
    }
    if (MARKERS.matcher(nameOf(path)).matches()) {
      return !lines.isEmpty();
    }
    boolean hasRule = lines.stream().anyMatch(TABLE_RULE.asMatchPredicate());
    long rows =
        lines.stream().filter(line -> isRow(line) && !(hasRule && line.startsWith("|"))).count();
    return 2 * rows > lines.size();
  }

  private static boolean isRow(String line) {
    return ROW.matcher(line).matches() && !NO_ROW.matcher(line).matches();
  }

  private static String nameOf(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }

  private static boolean isHidden(String name) {
    return HIDDEN_FOLDERS.contains(name) || (name.startsWith(".") && !name.matches("\\.\\.?"));
  }
}
