package org.evenmatch.format.marc;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.chunk.ChunkBuilder.Field;
import org.evenmatch.record.Text;
import org.marc4j.marc.ControlField;
import org.marc4j.marc.DataField;
import org.marc4j.marc.Record;
import org.marc4j.marc.Subfield;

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

  private static final List<String> COMPUTED =
      List.of(
          "oclc",
          "oclc_former",
          "barcode",
          "host_title",
          "host_part",
          "performers",
          "year",
          "country",
          "language",
          "type",
          "level",
          "description",
          "carrier",
          "format",
          "computer_medium",
          "recording_format",
          "multipart",
          "doi",
          "fingerprint");

  /** The tags that any field comes from. Readers may drop the others unread. */
  static final Set<String> TAGS =
      Stream.concat(
              Stream.of("001 003 008 019 024 035 511 773 880", MarcCarrier.TAGS, MarcMedium.TAGS),
              RULES.stream().map(Rule::tags))
          .flatMap(tags -> Stream.of(tags.split(" ")))
          .collect(Collectors.toUnmodifiableSet());

  private static final Pattern OCLC_ID = Pattern.compile("(ocm|ocn|on)[0-9]{8,}");
  private static final Pattern BARE_OCLC_ID = Pattern.compile("[1-9][0-9]*|[0-9]{8}");
  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final Base64.Encoder BASE64 = Base64.getUrlEncoder().withoutPadding();

  /** A record with no other field is too bare to be known by its content. */
  private static final Set<String> BARE =
      Set.of("title", "title_main", "country", "language", "type", "level", "carrier");

  private static final Pattern YEAR = Pattern.compile("(?<![0-9])(1[0-9]|20)[0-9]{2}(?![0-9])");

  /** The wrong year in "1999 [i.e. 2005]". */
  private static final Pattern CORRECTED =
      Pattern.compile("[0-9]{4}(?=\\W{1,4}(?:i\\. ?e\\.|that is)\\W{0,3}c?[0-9]{4})");

  private static final Pattern DECADE = Pattern.compile("[^0-9]*[0-9]{2,3}-");

  /** YAZ writes a reference of five digits without its semicolon. */
  private static final Pattern REFERENCE =
      Pattern.compile(
          "&#x(0{0,3}(?:10\\p{XDigit}{4}|\\p{XDigit}{1,5})(?=(?:%x)?;)|[12]\\p{XDigit}{4}(?!\\p{XDigit}))(?:(?:%x)?;)?|&(amp|lt|gt|apos|quot);");

  private static final Map<String, String> ENTITIES =
      Map.of("amp", "&", "lt", "<", "gt", ">", "apos", "'", "quot", "\"");

  private record Target(Field field, String codes) {}

  private final ChunkBuilder records;
  private final Map<String, List<Target>> targets;
  private final Map<String, List<Target>> originalTargets;

  // The record in hand.
  private long fingerprint;
  private boolean bare;
  private boolean hasOclc;

  MarcFields(ChunkBuilder records) {
    this.records = records;
    targets = byTag(RULES);
    originalTargets = byTag(ORIGINAL_RULES);
    COMPUTED.forEach(records::field);
  }

  private Map<String, List<Target>> byTag(List<Rule> rules) {
    Map<String, List<Target>> byTag = new HashMap<>();
    for (Rule rule : rules) {
      for (String tag : rule.tags().split(" ", -1)) {
        byTag
            .computeIfAbsent(tag, _ -> new ArrayList<>())
            .add(new Target(records.field(rule.name()), rule.codes()));
      }
    }
    return byTag;
  }

  /** Stages the fields of a record that has a leader. */
  void add(Record record) {
    char type = record.getLeader().getTypeOfRecord();
    String id = Text.strip(control(record, "001"));
    fingerprint = 0;
    bare = true;
    hasOclc = false;
    char level = record.getLeader().getImplDefined1()[0];
    for (DataField field : record.getDataFields()) {
      addDataField(field, level);
    }
    if (isOclcNumber(id, control(record, "003"))) {
      put("oclc", id);
    }
    addContributors(record, type, level);
    String fixed = control(record, "008");
    put("year", year(record, fixed));
    put("country", code(fixed, 15, 18));
    String language = language(record);
    put("language", language.equals("und") ? "" : language);
    put("type", code(String.valueOf(type), 0, 1));
    put("level", code(String.valueOf(level), 0, 1));
    char[] codes = record.getLeader().getImplDefined2();
    putUnhashed("description", isFull(codes) ? "full" : "partial");
    putUnhashed("multipart", multipart(codes));
    MarcCarrier carrier = new MarcCarrier(record, fixed);
    carrier.carriers().forEach(possible -> put("carrier", possible));
    put("format", carrier.format());
    MarcMedium medium = new MarcMedium(record);
    medium.computerMedia(carrier).forEach(possible -> putUnhashed("computer_medium", possible));
    putUnhashed("recording_format", medium.recordingFormat());
    long hash = bare ? fingerprint + HASHER.hashCharsToLong(id) : fingerprint;
    records.add(
        records.field("fingerprint"),
        BASE64.encodeToString(ByteBuffer.allocate(Long.BYTES).putLong(hash).array()));
  }

  static String language(Record record) {
    return code(control(record, "008"), 35, 38);
  }

  /** By leader/17-18: made at full or core level from the item itself, under ISBD, AACR2 or RDA. */
  private static boolean isFull(char[] codes) {
    return " 4IL".indexOf(codes[0]) >= 0 && "aci".indexOf(codes[1]) >= 0;
  }

  /** By leader/19: whether the record is for a set or for one of its parts. */
  private static String multipart(char[] codes) {
    return switch (codes[2]) {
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

  private void addDataField(DataField field, char level) {
    for (Subfield subfield : field.getSubfields()) {
      subfield.setCode(Character.toLowerCase(subfield.getCode()));
    }
    switch (field.getTag()) {
      case "019" -> field.getSubfields('a').forEach(number -> put("oclc_former", number.getData()));
      case "035" -> field.getSubfields().forEach(this::addSystemNumber);
      case "024" -> {
        // The indicators of a UPC, an ISMN and an EAN.
        if ("123".indexOf(field.getIndicator1()) >= 0) {
          put("barcode", joined(field, "a"));
        } else if (joined(field, "2").toLowerCase(Locale.ROOT).startsWith("doi")) {
          putUnhashed("doi", clean(joined(field, "a")));
        }
      }
      case "773" -> {
        // In a record for a whole book, a 773 names a library's collection or a vendor's package.
        if ("abd".indexOf(level) >= 0) {
          put("host_title", joined(field, "t"));
          put("host_part", joined(field, "gq"));
        }
      }
      case "880" -> {
        String link = joined(field, "6");
        addByRules(field, link.substring(0, Math.min(3, link.length())), originalTargets);
      }
      default -> addByRules(field, field.getTag(), targets);
    }
  }

  private void addSystemNumber(Subfield subfield) {
    String number = subfield.getData().strip();
    if (number.regionMatches(true, 0, "(OCoLC)", 0, 7)) {
      if (subfield.getCode() == 'a') {
        hasOclc = true;
        put("oclc", number.substring(7));
      } else if (subfield.getCode() == 'z') {
        put("oclc_former", number.substring(7));
      }
    }
  }

  private void addByRules(DataField field, String tag, Map<String, List<Target>> byTag) {
    // A 264 may also name a printer, a distributor or a copyright date.
    if (tag.equals("264") && "234".indexOf(field.getIndicator2()) >= 0) {
      return;
    }
    for (Target target : byTag.getOrDefault(tag, List.of())) {
      if (target.codes().startsWith(EACH)) {
        for (Subfield subfield : field.getSubfields()) {
          if (subfield.getCode() == target.codes().charAt(1)) {
            put(target.field(), subfield.getData());
          }
        }
      } else {
        put(target.field(), joined(field, target.codes()));
      }
    }
  }

  /** Added entries stand in for a serial's missing main entry and a recording's missing 511. */
  private void addContributors(Record record, char type, char level) {
    boolean hasAuthor = false;
    String performers = "";
    String added = "";
    for (DataField field : record.getDataFields()) {
      switch (field.getTag()) {
        case "100", "110", "111" -> hasAuthor = true;
        case "511" -> performers += " " + joined(field, "a");
        case "700", "710" -> {
          if (level == 's' && !hasAuthor && field.getTag().equals("710")) {
            put("corporate_author", joined(field, "ab"));
          }
          if ((type == 'i' || type == 'j') && field.getSubfield('t') == null) {
            added += " " + joined(field, "a");
          }
        }
        default -> {}
      }
    }
    put("performers", performers.isEmpty() ? added : performers);
  }

  private void put(String name, String value) {
    put(records.field(name), value);
  }

  private void put(Field field, String value) {
    String text = value.isEmpty() ? value : clean(value);
    if (!text.isEmpty()) {
      records.add(field, text);
      // A sum does not depend on the order of the fields.
      fingerprint += HASHER.hashCharsToLong(text) * (field.name().hashCode() | 1);
      bare = bare && BARE.contains(field.name());
    }
  }

  /** Stays out of the fingerprint, which must equal that of a copy stored without this field. */
  private void putUnhashed(String name, String value) {
    if (!value.isEmpty()) {
      records.add(records.field(name), value);
    }
  }

  private static String year(Record record, String fixed) {
    // With the date type q, the coded year is only the start of a range, such as 1800 to 1899.
    String coded = fixed.length() < 11 || fixed.charAt(6) == 'q' ? "" : fixed.substring(7, 11);
    if (YEAR.matcher(coded).matches() && !isGuess(record, coded)) {
      // A reprint has its own year and the original's, which cataloguers put in either order.
      String second = fixed.length() < 15 || fixed.charAt(6) != 'r' ? "" : fixed.substring(11, 15);
      return second.compareTo(coded) > 0 && YEAR.matcher(second).matches() ? second : coded;
    }
    for (DataField field : record.getDataFields()) {
      if (isImprint(field)) {
        Matcher year = YEAR.matcher(CORRECTED.matcher(joined(field, "c")).replaceFirst(""));
        if (year.find()) {
          return year.group();
        }
      }
    }
    return "";
  }

  /** Whether a round year only stands for an imprint's decade or century, such as "[189-?]". */
  private static boolean isGuess(Record record, String year) {
    return year.endsWith("0")
        && record.getDataFields().stream()
            .anyMatch(field -> isImprint(field) && DECADE.matcher(joined(field, "c")).lookingAt());
  }

  private static boolean isImprint(DataField field) {
    return field.getTag().equals("260") || field.getTag().equals("264");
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

  private static String control(Record record, String tag) {
    for (ControlField field : record.getControlFields()) {
      if (field.getTag().equals(tag)) {
        return field.getData();
      }
    }
    return "";
  }

  static String joined(DataField field, String codes) {
    String joined = "";
    for (Subfield subfield : field.getSubfields()) {
      if (codes.indexOf(subfield.getCode()) >= 0 && !subfield.getData().isBlank()) {
        joined =
            joined.isEmpty()
                ? subfield.getData().strip()
                : joined + " " + subfield.getData().strip();
      }
    }
    return joined;
  }

  /** Removes the differences that come from a record's form or encoding, and ISBD separators. */
  private static String clean(String value) {
    String text =
        value.indexOf('&') < 0
            ? value
            : REFERENCE.matcher(value).replaceAll(MarcFields::referenced);
    if (text.getBytes(StandardCharsets.UTF_8).length != text.length()) {
      // Two-letter ligatures and tildes come as one mark or as two halves.
      text =
          text.replace('\uFE20', '\u0361')
              .replace('\uFE22', '\u0360')
              .replace("\uFE21", "")
              .replace("\uFE23", "");
      text = Normalizer.normalize(text, Normalizer.Form.NFC);
    }
    int end = text.length();
    while (end > 0
        && ("/:;,=".indexOf(text.charAt(end - 1)) >= 0 || Text.isSpace(text.charAt(end - 1)))) {
      end--;
    }
    return text.substring(0, end).strip();
  }

  private static String referenced(MatchResult reference) {
    return Matcher.quoteReplacement(
        reference.group(1) == null
            ? ENTITIES.getOrDefault(reference.group(2), "")
            : Character.toString(Integer.parseInt(reference.group(1), 16)));
  }
}
