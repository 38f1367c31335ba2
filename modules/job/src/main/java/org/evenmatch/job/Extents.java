package org.evenmatch.job;

import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads statements of extent, such as "xii, 310 p.". {@link ExtentScan} takes the usual ones. */
final class Extents {
  private static final Pattern VOLUMES =
      Pattern.compile("(?i)^\\W*([0-9]{1,4}) ?(?:v|vols?|volumes?|pts?|bde?|t)\\b");

  static final String VOLUME_WORDS =
      "v|vol|vols|volume|volumes|pt|pts|parts|bd|bde|b\u00E4nde|t|tome|tomes";

  /** What a number may count instead of pages. */
  static final String UNITS =
      VOLUME_WORDS + "|online|microfiche|microfiches|microfilm|cm|mm|x|in|min|mb|kb";

  /** Volumes, counted or not, and no count of pages after them. */
  private static final Pattern ONLY_VOLUMES =
      Pattern.compile(
          "(?iu)\\W*+(?:([0-9]{1,4})[^\\p{L}]*+)?(?:"
              + VOLUME_WORDS
              + ")\\b(?:[^\\p{L}]*+(?:cm\\W*+)?|[^0-9]*+)");

  /** A count of carriers, and in parentheses the volumes on them. */
  private static final Pattern SUBUNITS =
      Pattern.compile(
          "(?iu)\\W*+[0-9]*+ ?+(?!(?:%1$s|p|pages|l|leaves)\\b)\\p{L}[^(0-9]*+\\((\\W*+(?:[0-9]++ ?+(?:%1$s)\\b.*|(?:%1$s)\\b\\W*))\\)[^)]*+"
              .formatted(VOLUME_WORDS));

  /** Plates with any description, as in "unnumbered pages of col. plates". */
  private static final String PLATES =
      "(?:(?:[a-z.]{1,12} ){1,3}of )?(?:(?:col|fold|photo)[a-z.]{0,8} ){0,2}plates";

  private static final Pattern COUNT =
      Pattern.compile(
          "(?iu)(?<![0-9]|(?:v\\.|volumes) in )([0-9]{1,6}+)\\]?+(?! ?(?:%s)\\b)( ?%s\\b)?"
              .formatted(UNITS, PLATES));

  /** The comma of "1,312 p.". A larger number before one mostly counts the front matter. */
  private static final Pattern THOUSANDS =
      Pattern.compile("(?<=(?<![0-9])[1-3])[,.](?=[0-9]{3}(?![0-9]))");

  /** The volumes of an open set that have come so far, as in "v. <1-5>". */
  private static final Pattern HOLDINGS = Pattern.compile("<[-0-9, ]*+");

  /** Typewriters had the letter l for the digit 1. */
  private static final Pattern TYPED_ONE = Pattern.compile("l(?=[0-9])");

  /** A count that is too rare to agree by chance. */
  private static final Pattern SEQUENCE =
      Pattern.compile("(?i)\\b(?:[ivx]{1,8}|[lc][ivxl]{1,8}|[3-9]|[0-9]{2,4})(?=\\b|p)");

  static final int MOST_SEQUENCES = 3;

  /** Smaller counts are mostly what is left of a statement such as "3 p. l., 240 p.". */
  private static final int FEWEST_PAGES = 4;

  /** Fewer pages only introduce a book of plates. */
  private static final int FEWEST_TEXT_PAGES = 10;

  private Extents() {}

  /**
   * The largest count in a statement of extent that is not one of volumes or carriers. Plates count
   * only beside less than a text.
   */
  static String pages(String text) {
    int pages = 0;
    int plates = 0;
    String counts = TYPED_ONE.matcher(HOLDINGS.matcher(text).replaceAll("")).replaceAll("1");
    counts = THOUSANDS.matcher(counts).replaceAll("");
    for (Matcher count = COUNT.matcher(counts); count.find(); ) {
      int number = Integer.parseInt(count.group(1));
      if (count.group(2) == null) {
        pages = Math.max(pages, number);
      } else {
        plates = Math.max(plates, number);
      }
    }
    int largest = largest(pages, plates);
    return largest == 0 ? "" : Integer.toString(largest);
  }

  /** The count that stands for an extent with at most so many pages and plates, or else 0. */
  static int largest(int pages, int plates) {
    int largest = pages >= FEWEST_TEXT_PAGES ? pages : Math.max(pages, plates);
    return largest < FEWEST_PAGES ? 0 : largest;
  }

  /** The largest count with each other one, such as that of the front matter. */
  static List<String> pagination(String text) {
    String pages = pages(text);
    return pages.isEmpty()
        ? List.of()
        : SEQUENCE
            .matcher(THOUSANDS.matcher(text).replaceAll(""))
            .results()
            .map(count -> count.group().toLowerCase(Locale.ROOT))
            .filter(count -> !count.equals(pages))
            .limit(MOST_SEQUENCES)
            .map(count -> pages + " " + count)
            .toList();
  }

  /** The volumes in an extent such as "1 online resource (19 volumes)", or else the extent. */
  static String subunits(String text) {
    Matcher subunits = SUBUNITS.matcher(text);
    return subunits.matches() ? subunits.group(1) : text;
  }

  static String volumes(String text) {
    Matcher volumes = VOLUMES.matcher(text);
    return volumes.find() ? volumes.group(1) : "";
  }

  /**
   * Whether an extent is that of "one" volume or of a "set". It may be of either, as "2 v. in 1".
   */
  static String span(String text) {
    Matcher only = ONLY_VOLUMES.matcher(text);
    if (only.matches()) {
      return "1".equals(only.group(1)) && !text.contains("<") ? "one" : "set";
    }
    String volumes = volumes(text);
    return !pages(text).isEmpty() && (volumes.isEmpty() || volumes.equals("1")) ? "one" : "";
  }
}
