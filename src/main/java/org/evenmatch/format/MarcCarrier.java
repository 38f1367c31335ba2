package org.evenmatch.format;

import java.util.Locale;
import org.marc4j.marc.ControlField;
import org.marc4j.marc.DataField;
import org.marc4j.marc.Record;

/** Works out what a resource is issued on, from the places where cataloguers have recorded it. */
final class MarcCarrier {
  private MarcCarrier() {}

  /** The form of item decides; without one the carrier type, the 245's medium, or the extent. */
  static String of(Record record, String fixed) {
    char type = record.getLeader().getTypeOfRecord();
    int position = "efgkor".indexOf(type) >= 0 ? 29 : 23;
    char form = fixed.length() > position ? fixed.charAt(position) : ' ';
    String carrier =
        switch (form) {
          case 'a', 'b', 'c' -> "microform";
          case 'd' -> "large print";
          case 'f' -> "braille";
          case 'o', 's' -> "online";
          case 'q' -> "disc";
          default -> "";
        };
    if (!carrier.isEmpty() && form != 's') {
      return carrier;
    }
    for (DataField field : record.getDataFields()) {
      String codes =
          switch (field.getTag()) {
            case "245" -> "h";
            case "300" -> "a";
            case "338" -> "a";
            default -> "";
          };
      String named =
          codes.isEmpty() ? "" : named(MarcFields.joined(field, codes).toLowerCase(Locale.ROOT));
      if (!named.isEmpty() && (carrier.isEmpty() || carrier.equals("online"))) {
        carrier = named;
      }
    }
    return carrier.isEmpty() ? unnamed(record, type) : carrier;
  }

  private static String named(String text) {
    if (text.contains("microf") || text.contains("microopaque")) {
      return "microform";
    }
    if (text.contains("online") || text.contains("electronic resource")) {
      return "online";
    }
    return text.contains("cd-rom")
            || text.contains("dvd-rom")
            || text.contains("computer disc")
            || text.contains("optical disc")
        ? "disc"
        : "";
  }

  /** Recordings are told apart by 007. In printed matter a 007 often describes only a link. */
  private static String unnamed(Record record, char type) {
    if ("gijm".indexOf(type) < 0) {
      return "print";
    }
    for (ControlField field : record.getControlFields()) {
      String code = field.getData();
      if (field.getTag().equals("007") && code.length() >= 5) {
        switch (code.substring(0, 2)) {
          case "sd" -> {
            return code.charAt(3) == 'f' ? "audio cd" : "audio disc";
          }
          case "ss" -> {
            return "audiocassette";
          }
          case "vd" -> {
            return code.charAt(4) == 's' ? "blu-ray" : "videodisc";
          }
          case "vf" -> {
            return "videocassette";
          }
          default -> {}
        }
      }
    }
    return "";
  }
}
