package org.evenmatch.format.marc;

import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/** Works out what a resource is issued on, from the places where cataloguers have recorded it. */
final class MarcCarrier {
  static final String TAGS = "006 007 254 338 340 347 530 533 538 753 776 856";

  private static final String PRINT = "print";
  private static final String LARGE_PRINT = "large print";
  private static final String ONLINE = "online";
  private static final String DISC = "disc";
  private static final String MICROFILM = "microfilm";
  private static final String MICROFICHE = "microfiche";
  private static final String MICROOPAQUE = "microopaque";
  private static final String MICROFORM = "microform";

  private static final Phrases MICROFORM_WORDS =
      new Phrases("microf", "mikrof", "microo", "micro-o", "microcard", "microprint");
  private static final Phrases ONLINE_WORDS =
      new Phrases(
          "online",
          "electronic re",
          "computer file",
          "en ligne",
          "en línea",
          "lectronique",
          "elektronische ress",
          "recurso electr",
          "risorsa elettr");
  private static final Phrases DISC_WORDS =
      new Phrases("cd-rom", "dvd-rom", "computer dis", "optical disc");
  private static final Phrases LARGE_PRINT_WORDS =
      new Phrases(
          "large print",
          "large-print",
          "large type",
          "lg. print",
          "grossdruck",
          "großdruck",
          "gros caract",
          "letra grande");

  private static final Phrases CARRIER_WORDS =
      Phrases.union(
          MICROFORM_WORDS, ONLINE_WORDS, DISC_WORDS, LARGE_PRINT_WORDS, new Phrases("braille"));

  /** Starts what accompanies an item, unless it only adds up pages. */
  private static final Pattern PLUS =
      Pattern.compile("\\+(?! *\\[?[0-9]+]? *(?:p|pages|l|leaves)\\b)");

  private final MarcRecord record;
  private final char type;

  /** The form of item in 008. */
  private final char form;

  /** Whether there is one 338, which then is about the item itself. */
  private final boolean soleCarrierType;

  /** The first 300, and the item's own extent in it. */
  private final int extent;

  private String firstExtent = "";

  /** The carrier of what only comes with the item, as a book's disc. */
  private String accompanying = "";

  /** What the description says in words, or 338 in a code. */
  private String named = "";

  /** What 006 or 007 says, which may be about another version. */
  private String coded = "";

  private String recording = "";
  private String platform = "";

  /** The words that describe a recording or a score. */
  private String description = "";

  private boolean hasOtherVersion;

  MarcCarrier(MarcRecord record, String fixed) {
    this.record = record;
    type = record.type();
    int position = "efgkor".indexOf(type) >= 0 ? 29 : 23;
    form = fixed.length() > position ? fixed.charAt(position) : ' ';
    int carrierTypes = 0;
    for (int field = 0; field < record.fields(); field++) {
      if (record.key(field) == 338) {
        carrierTypes += Math.max(1, Math.max(record.count(field, 'a'), record.count(field, 'b')));
      }
    }
    soleCarrierType = carrierTypes == 1;
    extent = record.find(300);
    if (extent >= 0) {
      readAccompanying();
    }
    for (int field = 0; field < record.fields(); field++) {
      int tag = record.key(field) - MarcRecord.CONTROL;
      if (tag == 6 || tag == 7) {
        readControl(tag, record.content(field));
      }
    }
    for (int field = 0; field < record.fields(); field++) {
      readData(field);
    }
  }

  /** The carrier, or all that are possible if the record says too little. */
  List<String> carriers() {
    String carrier = exactCarrier();
    if (!carrier.isEmpty()) {
      return List.of(carrier.startsWith("micro") ? MICROFORM : carrier);
    }
    if (type == 'm') {
      return List.of(DISC, ONLINE);
    }
    if (type == 'g') {
      return List.of("videodisc", "blu-ray", "videocassette");
    }
    return has(description, "disc", "disk", "disque", "platte")
        ? List.of("audio cd", "audio disc")
        : List.of("audio cd", "audio disc", "audiocassette");
  }

  /**
   * A disc's carrier that {@link #carriers} overlooks, as it takes every 007 that does not code a
   * CD or a Blu-ray disc for another disc.
   */
  String otherCarrier(String recordingFormat) {
    if (recording.isEmpty() || !recording.equals(exactCarrier())) {
      return "";
    }
    return switch (recording + "/" + recordingFormat) {
      case "audio disc/cd" -> "audio cd";
      case "audio disc/" -> hasGramophoneSize() ? "" : "audio cd";
      case "videodisc/blu-ray", "videodisc/4k ultra hd" -> "blu-ray";
      default -> "";
    };
  }

  /** Whether the form of item says "online", and not just "electronic". */
  boolean isCodedOnline() {
    return form == 'o';
  }

  /** The kind of microform or of score, or the platform of a program. */
  String format() {
    String carrier = exactCarrier();
    if (carrier.startsWith("micro")) {
      return carrier.equals(MICROFORM) ? "" : carrier;
    }
    return type == 'c' || type == 'd' ? score() : platform;
  }

  /** The form of item decides; without one the description, and then 006 and 007. */
  private String exactCarrier() {
    String stated = !named.isEmpty() || hasOtherVersion ? named : coded;
    return switch (form) {
      case 'a' -> microform(stated, MICROFILM);
      case 'b' -> microform(stated, MICROFICHE);
      case 'c' -> microform(stated, MICROOPAQUE);
      case 'd' -> LARGE_PRINT;
      case 'f' -> "braille";
      case 'o' -> ONLINE;
      case 'q' -> DISC;
      case 's' ->
          named.equals(DISC) || (named.isEmpty() && accompanying.equals(DISC))
              ? DISC
              : named.startsWith("micro") ? named : ONLINE;
      default -> !stated.isEmpty() ? stated : "gijm".indexOf(type) < 0 ? PRINT : recording();
    };
  }

  private static String microform(String stated, String usual) {
    return stated.startsWith("micro") && !stated.equals(MICROFORM) ? stated : usual;
  }

  private void readAccompanying() {
    String[] parts = splitExtent(extent);
    firstExtent = parts[0];
    String beside = text(extent, "e");
    if ((parts.length > 1 || !beside.isEmpty()) && type != 'm' && ofWords(parts[0]).isEmpty()) {
      accompanying = ofWords((parts.length > 1 ? parts[1] : "") + " " + beside);
    }
  }

  /** The item's own extent, and that of what accompanies it if that follows. */
  private String[] splitExtent(int field) {
    String whole = text(field, "a");
    return whole.indexOf('+') < 0 ? new String[] {whole} : PLUS.split(whole, 2);
  }

  /** The carrier of a 007 or a 338, which are also given for what accompanies the item. */
  private String own(String carrier) {
    boolean bothMicro = carrier.startsWith("micro") && accompanying.startsWith("micro");
    return bothMicro || carrier.equals(accompanying) ? "" : carrier;
  }

  private void readControl(int tag, String code) {
    if (tag == 6) {
      if (code.length() > 6 && code.charAt(0) == 'm' && code.charAt(6) == 'o') {
        coded = ONLINE;
      }
    } else if (code.length() >= 2) {
      String carrier = own(ofCode(code.substring(0, 2)));
      if ("tf".indexOf(code.charAt(0)) >= 0 && !carrier.isEmpty()) {
        name(carrier);
      } else if (carrier.equals(ONLINE) || carrier.startsWith("micro")) {
        coded = carrier;
      } else if (recording.isEmpty() && code.length() >= 5) {
        recording =
            switch (code.substring(0, 2)) {
              case "sd" -> code.charAt(3) == 'f' ? "audio cd" : "audio disc";
              case "ss" -> "audiocassette";
              case "vd" -> code.charAt(4) == 's' ? "blu-ray" : "videodisc";
              case "vf" -> "videocassette";
              default -> "";
            };
      }
    }
  }

  private void readData(int field) {
    switch (record.key(field)) {
      case 245 -> name(ofWords(text(field, "h")));
      case 250 -> name(ofLettering(describe(field, "a")));
      case 254, 347, 538 -> describe(field, "ab");
      case 300 -> {
        name(ofWords(field == extent ? firstExtent : splitExtent(field)[0]));
        name(ofLettering(text(field, "b")));
        describe(field, "ac");
      }
      case 338 -> {
        String code = text(field, "b");
        boolean alone = soleCarrierType && record.count(field, '3') == 0;
        for (String carrier : List.of(ofWords(describe(field, "a")), ofCode(code))) {
          name(alone ? carrier : own(carrier));
        }
        hasOtherVersion |= code.equals("nc");
        switch (code) {
          case "sd" -> description += " audio disc";
          case "ss" -> description += " audiocassette";
          case "vd" -> description += " videodisc";
          case "vf" -> description += " videocassette";
          default -> {}
        }
      }
      case 340 -> name(ofLettering(text(field, "n")));
      case 530, 776 ->
          hasOtherVersion =
              hasOtherVersion || !has(text(field, "ai"), "print", "original", "paper");
      case 533 -> name(ofWords(text(field, "a")));
      case 753 -> platform = platform.isEmpty() ? record.joined(field, "a") : platform;
      case 856 ->
          hasOtherVersion = hasOtherVersion || "12".indexOf(record.indicator(field, 2)) >= 0;
      default -> {}
    }
  }

  /** A later name replaces only a vaguer one: "electronic resource" is also said of discs. */
  private void name(String carrier) {
    if (!carrier.isEmpty()
        && (named.isEmpty()
            || named.equals(ONLINE)
            || (named.equals(MICROFORM) && carrier.startsWith("micro")))) {
      named = carrier;
    }
  }

  private String describe(int field, String codes) {
    boolean wanted = "cdgijm".indexOf(type) >= 0;
    String text = wanted || codes.equals("a") ? text(field, codes) : "";
    if (wanted) {
      description += " " + text;
    }
    return text;
  }

  /** The codes that 007 and 338 $b share. */
  private static String ofCode(String code) {
    return switch (code) {
      case "cr" -> ONLINE;
      case "cd" -> DISC;
      case "hb", "hc", "hd", "hh", "hj" -> MICROFILM;
      case "he", "hf" -> MICROFICHE;
      case "hg" -> MICROOPAQUE;
      case "ha", "hu", "hz", "h|" -> MICROFORM;
      case "tb" -> LARGE_PRINT;
      case "tc", "fb", "fc" -> "braille";
      default -> "";
    };
  }

  private static String ofWords(String text) {
    if (text.length() < 6 || !CARRIER_WORDS.anyIn(text)) {
      return "";
    }
    if (MICROFORM_WORDS.anyIn(text)) {
      if (has(text, "fich", "fisch")) {
        return MICROFICHE;
      }
      return text.contains("film")
          ? MICROFILM
          : has(text, "opaque", "card", "microprint") ? MICROOPAQUE : MICROFORM;
    }
    if (ONLINE_WORDS.anyIn(text)) {
      return ONLINE;
    }
    return DISC_WORDS.anyIn(text) ? DISC : ofLettering(text);
  }

  private static String ofLettering(String text) {
    if (text.isEmpty()) {
      return "";
    }
    if (LARGE_PRINT_WORDS.anyIn(text)) {
      return LARGE_PRINT;
    }
    return text.contains("braille") ? "braille" : "";
  }

  private String recording() {
    if (!recording.isEmpty()) {
      return recording;
    }
    if (has(description, "videodis", "dvd", "blu-ray")) {
      return description.contains("blu-ray") ? "blu-ray" : "videodisc";
    }
    if (has(description, "cassette", "kassette", "casete")) {
      return type == 'g' || description.contains("video") ? "videocassette" : "audiocassette";
    }
    if (has(description, "sound disc", "audio disc")) {
      return has(description, "4 3/4", "12 cm")
          ? "audio cd"
          : hasGramophoneSize() ? "audio disc" : "";
    }
    return "";
  }

  private boolean hasGramophoneSize() {
    return has(description, "12 in", "10 in", " 7 in", "30 cm");
  }

  private String score() {
    if (has(
        description, "vocal score", "piano score", "reduction", "klavierauszug", "chorus score")) {
      return "reduced score";
    }
    if (has(description, "score", "partitur", "partition")) {
      return "full score";
    }
    return has(description, " part", "stimme") ? "parts" : "";
  }

  private String text(int field, String codes) {
    return record.joined(field, codes).toLowerCase(Locale.ROOT);
  }

  private static boolean has(String text, String... words) {
    for (String word : words) {
      if (text.contains(word)) {
        return true;
      }
    }
    return false;
  }
}
