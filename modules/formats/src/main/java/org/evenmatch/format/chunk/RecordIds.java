package org.evenmatch.format.chunk;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Makes the ids of one file, and refuses those that cannot be the ones that were meant. Their
 * records would replace each other.
 */
public final class RecordIds {
  /** How databases and data frames write a missing value. */
  private static final Set<String> NEVER_IDS =
      Set.of("NULL", "null", "(null)", "<null>", "[NULL]", "\\N", "NaN", "<NA>", "N/A", "n/a");

  /** A spreadsheet's errors in any language: #REF!, #N/A, its longer names, and LibreOffice's. */
  private static final Pattern ERROR =
      Pattern.compile(
          " ?(?:#[¡¿]?\\p{Lu}[\\p{Lu}0-9/_ .]{0,30}[!?]|#\\p{Lu}/\\p{Lu}|#(?:NV|YOK|HIÁNYZIK|NENÍ_K_DISPOZICI)|Err:5[0-9]{2}) ?");

  /** One record may be called so: NA is Namibia, and Null a surname. */
  private static final Set<String> IDS_ONLY_ONCE =
      Set.of(
          "null", "na", "nan", "nat", "none", "nil", "undefined", "unknown", "-", "--", "?", ".");

  private static final int LONGEST_WORD = 10;

  /** The bytes that one of the words may start with. */
  private static final boolean[] FIRST_BYTES = new boolean[256];

  static {
    for (Set<String> words : List.of(NEVER_IDS, IDS_ONLY_ONCE, Set.of(" "))) {
      for (String word : words) {
        FIRST_BYTES[word.charAt(0)] = true;
        FIRST_BYTES[Character.toUpperCase(word.charAt(0))] = true;
      }
    }
  }

  /** Excel's 9.91235E+15, and a double past 2^53 as Python and Java print it. */
  private static final Pattern ROUNDED =
      Pattern.compile(
          " ?(?:[1-9](?:[.,][0-9]+)?[Ee]\\+[0-9]{1,3}|[1-9]\\.[0-9]+[Ee](?:1[6-9]|[2-9][0-9])|9\\.[0-9]+[Ee]15"
              + "|(?:9[0-9]{15}|[1-9][0-9]{16,})\\.0)");

  /** The marks of undecodable bytes, and control characters but for white space. */
  private static final Pattern GARBLED = Pattern.compile("[\\p{Cs}\\uFFFD\\p{Cc}&&\\S]");

  private final ReadOptions options;
  private final byte[] prefix;
  private final Set<String> seenOnce;

  RecordIds(ReadOptions options, List<String> seenOnce) {
    this.options = options;
    prefix =
        (options.source() == null ? "" : options.source() + ":").getBytes(StandardCharsets.UTF_8);
    this.seenOnce = new HashSet<>(seenOnce);
  }

  List<String> seenOnce() {
    return List.copyOf(seenOnce);
  }

  RecordIds copy() {
    return new RecordIds(options, seenOnce());
  }

  /** Takes the number of values in a record's id column. */
  void checkCount(int count) {
    if (count == 0) {
      throw new BadRecord(
          "the record has no id: '"
              + options.idField()
              + "' is missing (--id names another column)");
    }
    if (count > 1) {
      throw new BadRecord("the record has more than one id");
    }
  }

  /**
   * Refuses an id in which zero bytes are no padding. UTF-16 puts one before or behind each ASCII
   * character, so one ends the id of its first row, and starts that of any other.
   */
  static void refuseWideText(byte[] bytes, int start, int length) {
    int end = start + length;
    if (bytes[start] == 0
        || (bytes[end - 1] == 0 && (length == 2 || (bytes[end - 2] != 0 && bytes[end - 3] == 0)))) {
      throw new BadRecord("the id has a zero byte, as after damage or in appended rows of UTF-16");
    }
  }

  /** Adds a row with this id, after its source's name. */
  void add(ColumnBuilder ids, byte[] bytes, int from, int size, boolean deletion) {
    int skipped = hasPrefix(bytes, from, size) ? prefix.length : 0;
    int start = from + skipped;
    int length = size - skipped;
    if (prefix.length + length > InputLimits.ID_BYTES) {
      throw new BadRecord("the id is over the limit of " + InputLimits.ID_BYTES + " bytes");
    }
    if (!deletion) {
      check(bytes, start, length);
    }
    ids.add(prefix, bytes, start, length);
    ids.endRow();
  }

  private boolean hasPrefix(byte[] bytes, int start, int length) {
    return options.prefixedIds()
        && length > prefix.length
        && Arrays.equals(prefix, 0, prefix.length, bytes, start, start + prefix.length);
  }

  /** Adds a row with an id that need not tell its record from others. */
  void addUnchecked(ColumnBuilder ids, String id) {
    byte[] utf8 = id.getBytes(StandardCharsets.UTF_8);
    add(ids, utf8, 0, utf8.length, true);
  }

  /** The id under which a rejected record would be stored, or null if the text is no valid id. */
  @Nullable String ofReject(@Nullable String id) {
    String source = options.source();
    if (options.prefixedIds() && source != null && id != null && id.startsWith(source + ":")) {
      return stored(source, id.substring(source.length() + 1));
    }
    return stored(source, id);
  }

  /** The id under which a source's record is stored, or null if the text is no valid id. */
  public static @Nullable String stored(@Nullable String source, @Nullable String id) {
    if (id == null
        || Text.isBlank(id)
        || mayMeanMissing(id.strip())
        || ROUNDED.matcher(id).matches()
        || GARBLED.matcher(id).find()) {
      return null;
    }
    String whole = source == null ? id : source + ":" + id;
    return whole.getBytes(StandardCharsets.UTF_8).length > InputLimits.ID_BYTES ? null : whole;
  }

  /** Whether some program writes a missing value so. */
  public static boolean mayMeanMissing(String word) {
    return NEVER_IDS.contains(word)
        || IDS_ONLY_ONCE.contains(word.toLowerCase(Locale.ROOT))
        || ERROR.matcher(word).matches();
  }

  /** The ids of the records that have this id column. */
  Column of(Column column) {
    int rows = column.rows();
    ColumnBuilder ids = new ColumnBuilder(rows, rows, column.byteSize() + rows * prefix.length);
    for (int row = 0; row < rows; row++) {
      checkCount(column.count(row));
      add(ids, column.bytes(), column.start(row), column.length(row), false);
    }
    return ids.build();
  }

  private void check(byte[] bytes, int start, int length) {
    if (mayBeError(bytes, start, length)) {
      String text = new String(bytes, start, length, StandardCharsets.UTF_8);
      if (ERROR.matcher(text).matches()) {
        throw missing(text.strip());
      }
    }
    if (length <= LONGEST_WORD
        && FIRST_BYTES[bytes[start] & 0xFF]
        && !Character.isDigit(bytes[start + length - 1])) {
      String word = new String(bytes, start, length, StandardCharsets.UTF_8).strip();
      String lower = word.toLowerCase(Locale.ROOT);
      if (NEVER_IDS.contains(word) || (IDS_ONLY_ONCE.contains(lower) && !seenOnce.add(word))) {
        throw missing(word);
      }
    } else if (length >= 4 && mayBeRounded(bytes, start, start + length)) {
      String text = new String(bytes, start, length, StandardCharsets.UTF_8);
      if (ROUNDED.matcher(text).matches()) {
        throw rounded(text);
      }
    }
  }

  /** Refuses a floating-point id that stands for several. */
  public static void checkExact(Number id) {
    if (TypedNumbers.hasLostDigits(id)) {
      throw rounded(id.toString());
    }
  }

  private static boolean mayBeRounded(byte[] bytes, int start, int end) {
    return bytes[end - 2] == '.'
        || bytes[end - 2] == '+'
        || bytes[end - 3] == '+'
        || bytes[end - 3] == 'E'
        || (bytes[end - 3] == 'e' && bytes[start + 1] == '.')
        || bytes[end - 4] == '+';
  }

  private static boolean mayBeError(byte[] bytes, int start, int length) {
    int first = start + (length > 1 && bytes[start] == ' ' ? 1 : 0);
    return bytes[first] == '#' || (length > 4 && bytes[first] == 'E' && bytes[first + 3] == ':');
  }

  private static BadRecord missing(String word) {
    return new BadRecord(
        "the id is "
            + word
            + ", which stands for a missing value; give each record an id of its own");
  }

  private static BadRecord rounded(String id) {
    return new BadRecord(
        "the id "
            + id
            + " is a floating-point number that has lost digits, as in a spreadsheet or a double;"
            + " export the ids again as text or as integers");
  }
}
