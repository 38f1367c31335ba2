package org.evenmatch.format.marc;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tells the kinds of disc and tape apart, which {@link MarcCarrier} does not. A code in 007
 * decides. The description counts where the code is missing or says "unknown" or "other".
 */
final class MarcMedium {
  static final String TAGS = "007 250 300 338 347 538";

  private static final String ONLINE = "online";
  private static final String DISC = "disc";
  private static final String MAGNETIC_DISK = "magnetic disk";
  private static final String TAPE = "computer tape";
  private static final String CHIP = "chip";
  private static final List<String> DIRECT_ACCESS = List.of(DISC, MAGNETIC_DISK, TAPE, CHIP);

  private static final List<String> DATA_DISCS = List.of("cd-rom", "dvd-rom");

  /** By 007/04 of a videorecording. */
  private static final Map<Character, String> VIDEO_FORMATS =
      Map.ofEntries(
          Map.entry('a', "beta"),
          Map.entry('b', "vhs"),
          Map.entry('c', "u-matic"),
          Map.entry('d', "eiaj"),
          Map.entry('e', "type c"),
          Map.entry('f', "quadruplex"),
          Map.entry('g', "laserdisc"),
          Map.entry('h', "ced"),
          Map.entry('i', "betacam"),
          Map.entry('j', "betacam sp"),
          Map.entry('k', "super-vhs"),
          Map.entry('m', "m-ii"),
          Map.entry('o', "d-2"),
          Map.entry('p', "8 mm"),
          Map.entry('q', "hi-8"),
          Map.entry('s', "blu-ray"),
          Map.entry('t', "4k ultra hd"),
          Map.entry('v', "dvd"));

  /** The formats that a description may name, each before any whose name it contains. */
  private static final String NAMED_VIDEO_FORMATS = "tsvgkbjiac";

  private final MarcRecord record;
  private final char type;

  MarcMedium(MarcRecord record) {
    this.record = record;
    type = record.type();
  }

  /** What an electronic resource is on, or all that are possible if it says only "disc". */
  List<String> computerMedia(MarcCarrier carrier) {
    if (carrier.isCodedOnline()) {
      return List.of(ONLINE);
    }
    List<String> carriers = carrier.carriers();
    if (!carriers.contains(DISC) && !carriers.contains(ONLINE)) {
      return List.of();
    }
    List<String> codes = codes("c");
    String extent = text(300, "a").split("\\+", 2)[0];
    boolean described = extent.contains("disc") || extent.contains("disk");
    // A disc's record may also have a 007 for the online version, and the other way round.
    boolean remote =
        extent.contains("online") || codes.stream().anyMatch(code -> code.startsWith("cr"));
    if (remote && !described && !carriers.equals(List.of(DISC))) {
      return List.of(ONLINE);
    }
    List<String> coded =
        codes.stream().flatMap(code -> computerMedia(code.charAt(1)).stream()).distinct().toList();
    if (!coded.isEmpty()) {
      return coded;
    }
    return described || carriers.equals(List.of(DISC)) ? DIRECT_ACCESS : List.of();
  }

  /** The discs that share a code in 007, by the first field that names one. Else all may be. */
  List<String> discFormats(List<String> computerMedia, String recordingFormat) {
    boolean video = recordingFormat.equals("dvd");
    if (!video && !computerMedia.contains(DISC)) {
      return List.of();
    }
    List<String> texts =
        Stream.of(text(300, "a").split("\\+", 2)[0], text(347, "b"), text(250, "a"), text(538, "a"))
            .map(text -> text.replace(' ', '-'))
            .toList();
    if (video) {
      return List.of(
          texts.stream().anyMatch(text -> startsAWord("hd-dvd", text)) ? "hd-dvd" : "dvd-video");
    }
    return texts.stream()
        .map(text -> DATA_DISCS.stream().filter(disc -> startsAWord(disc, text)).toList())
        .filter(named -> !named.isEmpty())
        .findFirst()
        .orElse(DATA_DISCS);
  }

  /** By 007/01 of an electronic resource. */
  private static List<String> computerMedia(char code) {
    return switch (code) {
      case 'c', 'm', 'o' -> List.of(DISC);
      case 'j' -> List.of(MAGNETIC_DISK);
      case 'd', 'e' -> List.of(DISC, MAGNETIC_DISK);
      case 'a', 'f', 'h' -> List.of(TAPE);
      case 'b', 'k' -> List.of(CHIP);
      default -> List.of();
    };
  }

  /** The format of a moving image or a sound recording, or "" if the record names none. */
  String recordingFormat() {
    if ("gij".indexOf(type) < 0) {
      return "";
    }
    for (String code : codes(type == 'g' ? "vm" : "s")) {
      String format = code.length() < 5 ? "" : recordingFormat(code);
      if (!format.isEmpty()) {
        return format;
      }
    }
    return type == 'g' ? namedVideoFormat() : namedSoundFormat();
  }

  /** A disc's kind, by its size or its speed. */
  private String namedSoundFormat() {
    String description = text(300, "abc");
    if (!description.contains("dis")) {
      return "";
    }
    if (description.contains("4 3/4") || description.contains("12 cm")) {
      return "cd";
    }
    return Stream.of("33 rpm", "45 rpm", "78 rpm")
        .filter(description.replace("33 1/3", "33")::contains)
        .findFirst()
        .orElse("");
  }

  private String recordingFormat(String code) {
    return switch (code.substring(0, 2)) {
      case "vd", "vf", "vc", "vr" -> videoFormat(code.charAt(4));
      case "mr", "mc", "mf", "mo" -> "film";
      case "se" -> "cylinder";
      case "sg" -> "cartridge";
      case "ss" -> "cassette";
      case "st" -> "tape reel";
      case "sd" ->
          switch (code.charAt(3)) {
            case 'a' -> "16 rpm";
            case 'b' -> "33 rpm";
            case 'c' -> "45 rpm";
            case 'd' -> "78 rpm";
            case 'e' -> "8 rpm";
            case 'f' -> "cd";
            default -> "";
          };
      default -> "";
    };
  }

  /**
   * Before MARC 21 had codes of their own, DVDs were coded as laserdiscs and 4K discs as Blu-ray.
   */
  private String videoFormat(char code) {
    String named = code == 'g' || code == 's' ? namedVideoFormat() : "";
    boolean newer = named.equals(VIDEO_FORMATS.get(code == 'g' ? 'v' : 't'));
    return newer ? named : VIDEO_FORMATS.getOrDefault(code, "");
  }

  private String namedVideoFormat() {
    String description =
        String.join(" ", text(538, "a"), text(347, "b"), text(250, "a"), text(300, "a"))
            .replace("4k uhd", "4k ultra hd")
            .replace("ultra hd blu", "4k ultra hd blu");
    return NAMED_VIDEO_FORMATS
        .chars()
        .mapToObj(code -> VIDEO_FORMATS.getOrDefault((char) code, ""))
        .filter(name -> startsAWord(name, description))
        .findFirst()
        .orElse("");
  }

  private static boolean startsAWord(String name, String text) {
    int at = text.indexOf(name);
    while (at > 0 && Character.isLetter(text.charAt(at - 1))) {
      at = text.indexOf(name, at + 1);
    }
    return at >= 0;
  }

  /** The 007s of these categories, or else the carrier codes in 338, which start alike. */
  private List<String> codes(String categories) {
    List<String> codes =
        IntStream.range(0, record.fields())
            .filter(field -> record.key(field) == MarcRecord.CONTROL + 7)
            .mapToObj(record::content)
            .filter(code -> isOf(code, categories))
            .toList();
    return codes.isEmpty()
        ? List.of(text(338, "b").split(" ")).stream()
            .filter(code -> isOf(code, categories))
            .toList()
        : codes;
  }

  private static boolean isOf(String code, String categories) {
    return code.length() >= 2 && categories.indexOf(code.charAt(0)) >= 0;
  }

  private String text(int tag, String codes) {
    StringBuilder text = new StringBuilder();
    for (int field = 0; field < record.fields(); field++) {
      if (record.key(field) == tag) {
        text.append(record.joined(field, codes)).append(' ');
      }
    }
    return text.toString().toLowerCase(Locale.ROOT);
  }
}
