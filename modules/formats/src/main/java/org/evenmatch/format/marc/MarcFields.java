package org.evenmatch.format.marc;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.marc.MarcValues.Target;
import org.evenmatch.record.Text;

/** Turns a MARC 21 bibliographic record, from any of its forms, into named fields. */
final class MarcFields {
  /** Gives a field one value for each MARC field: the listed subfields, joined by spaces. */
  private record Rule(String name, String tags, String codes) {}

  /** Subfield codes that start with this give one value each instead of being joined. */
  private static final String EACH = "*";

  private static final List<Rule> RULES =
      List.of(
          new Rule("title", "245", "abfgknps"),
          new Rule("title_main", "245", "a"),
          new Rule("title_part", "245", "np"),
          new Rule("responsibility", "245", "c"),
          new Rule("author", "100", "a"),
          new Rule("author", "110", "ab"),
          new Rule("author", "111", "a"),
          new Rule("corporate_author", "110", "ab"),
          new Rule("names", "100 700", "a"),
          new Rule("names", "110 710", "ab"),
          new Rule("names", "111 711", "a"),
          new Rule("meeting", "110 111 711", "ndc"),
          new Rule("uniform_title", "130 240", "amp"),
          new Rule("work_number", "130 240", "nr"),
          new Rule("translation", "041", "h"),
          new Rule("translation", "130 240", "l"),
          new Rule("edition", "250", "a"),
          new Rule("scale", "255", "a"),
          new Rule("place", "260 264", "*a"),
          new Rule("publisher", "260 264", "*b"),
          new Rule("date", "260 264", "*c"),
          new Rule("extent", "300", "a"),
          new Rule("size", "300", "c"),
          new Rule("series", "440 490 830", "*a"),
          new Rule("series_number", "440 490 830", "*v"),
          new Rule("lccn", "010", "*a"),
          new Rule("isbn", "020", "*a"),
          new Rule("issn", "022", "*a"),
          new Rule("publisher_number", "028", "*a"),
          new Rule("document_number", "086", "*a"),
          new Rule("report_number", "027 088", "*a"));

  /** The same for an 880, which repeats the field with these tags in its own script. */
  private static final List<Rule> ORIGINAL_RULES =
      List.of(
          new Rule("title_original", "245", "abfgknps"),
          new Rule("names_original", "100 111 700 711", "a"),
          new Rule("names_original", "110 710", "ab"),
          new Rule("corporate_author", "110", "ab"),
          new Rule("place_original", "260 264", "*a"),
          new Rule("publisher_original", "260 264", "*b"));

  /** The fields that take more than a rule. */
  private enum Computed {
    CORPORATE_AUTHOR,
    OCLC,
    OCLC_FORMER,
    BARCODE,
    HOST_TITLE,
    HOST_PART,
    PERFORMERS,
    YEAR,
    COUNTRY,
    LANGUAGE,
    TYPE,
    LEVEL,
    DESCRIPTION,
    CARRIER,
    FORMAT,
    COMPUTER_MEDIUM,
    RECORDING_FORMAT,
    DISC_FORMAT,
    OTHER_CARRIER,
    DOCUMENT_SCHEME,
    DOCUMENT_FORMER,
    MULTIPART,
    DOI,
    FINGERPRINT
  }

  /** The tags that any field comes from. */
  static final Set<String> TAGS =
      Stream.concat(
              Stream.of("001 003 008 019 024 035 511 773 880", MarcCarrier.TAGS, MarcMedium.TAGS),
              RULES.stream().map(Rule::tags))
          .flatMap(tags -> Stream.of(tags.split(" ")))
          .collect(Collectors.toUnmodifiableSet());

  private static final Pattern OCLC_ID = Pattern.compile("(ocm|ocn|on)[0-9]{8,}");
  private static final Pattern BARE_OCLC_ID = Pattern.compile("[1-9][0-9]*|[0-9]{8}");

  private static final Pattern YEAR = Pattern.compile("(?<![0-9])(1[0-9]|20)[0-9]{2}(?![0-9])");

  /** The wrong year in "1999 [i.e. 2005]". */
  private static final Pattern CORRECTED =
      Pattern.compile("[0-9]{4}(?=\\W{1,4}(?:i\\. ?e\\.|that is)\\W{0,3}c?[0-9]{4})");

  /** Editors of right-to-left text leave marks of direction in a link's $6. */
  private static final Pattern INVISIBLE = Pattern.compile("\\p{Cf}");

  private static final Pattern DECADE = Pattern.compile("[^0-9]*[0-9]{2,3}-");

  /** A rule's field, and the set of its codes. */
  private record Step(Target target, long codes, boolean each) {}

  private static final Step[] NO_STEPS = {};

  private final MarcValues values;

  // By the number of the tag.
  private final Step[][] steps;
  private final Step[][] originalSteps;
  private final Map<Computed, Target> computed = new EnumMap<>(Computed.class);

  /** Whether the record in hand has an OCLC number in 035. */
  private boolean hasOclc;

  MarcFields(ChunkBuilder records) {
    values = new MarcValues(records);
    steps = byTag(RULES);
    originalSteps = byTag(ORIGINAL_RULES);
    for (Computed field : Computed.values()) {
      computed.put(field, values.target(field.name().toLowerCase(Locale.ROOT)));
    }
  }

  private Step[][] byTag(List<Rule> rules) {
    Step[][] byTag = new Step[1000][];
    Arrays.fill(byTag, NO_STEPS);
    for (Rule rule : rules) {
      Step step =
          new Step(
              values.target(rule.name()),
              MarcRecord.codeSet(rule.codes()),
              rule.codes().startsWith(EACH));
      for (String tag : rule.tags().split(" ", -1)) {
        int number = Integer.parseInt(tag);
        byTag[number] = Arrays.copyOf(byTag[number], byTag[number].length + 1);
        byTag[number][byTag[number].length - 1] = step;
      }
    }
    return byTag;
  }

  /** Stages the fields of a record that has a leader. */
  void add(MarcRecord record) {
    char type = record.type();
    char level = record.leader(7);
    String id = Text.strip(record.control(1));
    values.startRecord();
    hasOclc = false;
    for (int field = 0; field < record.fields(); field++) {
      if (MarcRecord.isData(record.key(field))) {
        addDataField(record, field, level);
      }
    }
    if (isOclcNumber(id, record.control(3))) {
      put(Computed.OCLC, id);
    }
    addContributors(record, type, level);
    String fixed = record.control(8);
    put(Computed.YEAR, year(record, fixed));
    put(Computed.COUNTRY, code(fixed, 15, 18));
    String language = language(fixed);
    put(Computed.LANGUAGE, language.equals("und") ? "" : language);
    put(Computed.TYPE, code(String.valueOf(type), 0, 1));
    put(Computed.LEVEL, code(String.valueOf(level), 0, 1));
    putUnhashed(Computed.DESCRIPTION, isFull(record) ? "full" : "partial");
    putUnhashed(Computed.MULTIPART, multipart(record));
    MarcCarrier carrier = new MarcCarrier(record, fixed);
    for (String possible : carrier.carriers()) {
      put(Computed.CARRIER, possible);
    }
    put(Computed.FORMAT, carrier.format());
    MarcMedium medium = new MarcMedium(record);
    List<String> media = medium.computerMedia(carrier);
    for (String possible : media) {
      putUnhashed(Computed.COMPUTER_MEDIUM, possible);
    }
    String recording = medium.recordingFormat();
    putUnhashed(Computed.RECORDING_FORMAT, recording);
    for (String possible : medium.discFormats(media, recording)) {
      putUnhashed(Computed.DISC_FORMAT, possible);
    }
    putUnhashed(Computed.OTHER_CARRIER, carrier.otherCarrier(recording));
    values.putFingerprint(target(Computed.FINGERPRINT), id);
  }

  /** The language in an 008. */
  static String language(String fixed) {
    return code(fixed, 35, 38);
  }

  /** By leader/17-18: made at full or core level from the item itself, under ISBD, AACR2 or RDA. */
  private static boolean isFull(MarcRecord record) {
    return " 4IL".indexOf(record.leader(17)) >= 0 && "aci".indexOf(record.leader(18)) >= 0;
  }

  /** By leader/19: whether the record is for a set or for one of its parts. */
  private static String multipart(MarcRecord record) {
    return switch (record.leader(19)) {
      case 'a' -> "set";
      case 'b', 'c' -> "part";
      default -> "";
    };
  }

  /** Some libraries put their own number in 001, and leave OCLC's name in 003. */
  private boolean isOclcNumber(String id, String owner) {
    return (id.startsWith("o") && OCLC_ID.matcher(id).matches())
        || (owner.strip().equalsIgnoreCase("OCoLC")
            && (id.startsWith("oc") || (!hasOclc && BARE_OCLC_ID.matcher(id).matches())));
  }

  private void addDataField(MarcRecord record, int field, char level) {
    switch (record.key(field)) {
      case 19 ->
          values.putEach(target(Computed.OCLC_FORMER), record, field, MarcRecord.codeSet("a"));
      case 35 -> {
        for (int at = record.firstSubfield(field); at < record.firstSubfield(field + 1); at++) {
          addSystemNumber(record.code(at), record.text(at).strip());
        }
      }
      case 24 -> {
        // The indicators of a UPC, an ISMN and an EAN.
        if ("123".indexOf(record.indicator(field, 1)) >= 0) {
          put(Computed.BARCODE, record.joined(field, "a"));
        } else if (record.joined(field, "2").toLowerCase(Locale.ROOT).startsWith("doi")) {
          putUnhashed(Computed.DOI, MarcValues.clean(record.joined(field, "a")));
        }
      }
      case 86 -> addClassNumber(record, field);
      case 773 -> {
        // In a record for a whole book, a 773 names a library's collection or a vendor's package.
        if ("abd".indexOf(level) >= 0) {
          put(Computed.HOST_TITLE, record.joined(field, "t"));
          put(Computed.HOST_PART, record.joined(field, "gq"));
        }
      }
      case 880 -> {
        String link = record.joined(field, "6");
        String plain = INVISIBLE.matcher(link).replaceAll("");
        if (link.regionMatches(0, plain, 0, 3)) {
          addOriginal(record, field, link);
        } else {
          // Earlier readers passed over such a field, and a copy's fingerprint must equal theirs.
          values.unhashed(() -> addOriginal(record, field, plain));
        }
      }
      default -> addByRules(record, field, record.key(field), steps[record.key(field)]);
    }
  }

  private void addOriginal(MarcRecord record, int field, String link) {
    int tag = UsedTags.number(link.substring(0, Math.min(3, link.length())));
    if (tag >= 0) {
      addByRules(record, field, tag, originalSteps[tag]);
    }
  }

  private void addClassNumber(MarcRecord record, int field) {
    addByRules(record, field, 86, steps[86]);
    putUnhashed(
        Computed.DOCUMENT_SCHEME,
        switch (record.indicator(field, 1)) {
          case '0' -> "sudocs";
          case '1' -> "cacodoc";
          default -> MarcValues.clean(record.joined(field, "2"));
        });
    if (record.count(field, 'z') > 0) {
      long former = MarcRecord.codeSet("z");
      values.unhashed(
          () -> values.putEach(target(Computed.DOCUMENT_FORMER), record, field, former));
    }
  }

  private void addSystemNumber(char code, String number) {
    if (number.regionMatches(true, 0, "(OCoLC)", 0, 7)) {
      if (code == 'a') {
        hasOclc = true;
        put(Computed.OCLC, number.substring(7));
      } else if (code == 'z') {
        put(Computed.OCLC_FORMER, number.substring(7));
      }
    }
  }

  private void addByRules(MarcRecord record, int field, int tag, Step[] ofTag) {
    // A 264 may also name a printer, a distributor or a copyright date.
    if (tag == 264 && "234".indexOf(record.indicator(field, 2)) >= 0) {
      return;
    }
    for (Step step : ofTag) {
      if (!record.hasAny(field, step.codes())) {
        continue;
      }
      if (step.each()) {
        values.putEach(step.target(), record, field, step.codes());
      } else {
        values.putJoined(step.target(), record, field, step.codes());
      }
    }
  }

  /** Added entries stand in for a serial's missing main entry and a recording's missing 511. */
  private void addContributors(MarcRecord record, char type, char level) {
    boolean hasAuthor = false;
    String performers = "";
    String added = "";
    for (int field = 0; field < record.fields(); field++) {
      switch (record.key(field)) {
        case 100, 110, 111 -> hasAuthor = true;
        case 511 -> performers += " " + record.joined(field, "a");
        case 700, 710 -> {
          if (level == 's' && !hasAuthor && record.key(field) == 710) {
            put(Computed.CORPORATE_AUTHOR, record.joined(field, "ab"));
          }
          if ((type == 'i' || type == 'j') && record.count(field, 't') == 0) {
            added += " " + record.joined(field, "a");
          }
        }
        default -> {}
      }
    }
    put(Computed.PERFORMERS, performers.isEmpty() ? added : performers);
  }

  private void put(Computed field, String value) {
    values.put(target(field), value);
  }

  private void putUnhashed(Computed field, String value) {
    values.putUnhashed(target(field), value);
  }

  private Target target(Computed field) {
    return Objects.requireNonNull(computed.get(field));
  }

  private static String year(MarcRecord record, String fixed) {
    // With the date type q, the coded year is only the start of a range, such as 1800 to 1899.
    String coded = fixed.length() < 11 || fixed.charAt(6) == 'q' ? "" : fixed.substring(7, 11);
    if (isYear(coded) && !isGuess(record, coded)) {
      // A reprint has its own year and the original's, which cataloguers put in either order.
      String second = fixed.length() < 15 || fixed.charAt(6) != 'r' ? "" : fixed.substring(11, 15);
      return second.compareTo(coded) > 0 && isYear(second) ? second : coded;
    }
    for (int field = 0; field < record.fields(); field++) {
      if (isImprint(record.key(field))) {
        Matcher year = YEAR.matcher(CORRECTED.matcher(record.joined(field, "c")).replaceFirst(""));
        if (year.find()) {
          return year.group();
        }
      }
    }
    return "";
  }

  /** Whether a code of four characters, or of none, is a {@link #YEAR}. */
  private static boolean isYear(String code) {
    byte[] digits = code.getBytes(StandardCharsets.ISO_8859_1);
    int year = Iso2709Layout.number(digits, 0, digits.length);
    return year >= 1000 && year < 2100;
  }

  /** Whether a round year only stands for an imprint's decade or century, such as "[189-?]". */
  private static boolean isGuess(MarcRecord record, String year) {
    for (int field = 0; year.endsWith("0") && field < record.fields(); field++) {
      if (isImprint(record.key(field)) && DECADE.matcher(record.joined(field, "c")).lookingAt()) {
        return true;
      }
    }
    return false;
  }

  private static boolean isImprint(int key) {
    return key == 260 || key == 264;
  }

  /** A code at fixed positions, or nothing if they are blank, filled or cut off. */
  private static String code(String fixed, int from, int to) {
    int end = from;
    while (end < Math.min(to, fixed.length())
        && fixed.charAt(end) >= 'a'
        && fixed.charAt(end) <= 'z') {
      end++;
    }
    return end == from ? "" : fixed.substring(from, end);
  }
}
