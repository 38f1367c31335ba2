package org.evenmatch.format.whole;

import java.util.List;

/** A MARC 21 record with all its fields, in their order. */
public record WholeRecord(String leader, List<WholeField> fields) {
  static final int LEADER_BYTES = 24;

  /** The text of the first field with this tag, or "" if there is none. */
  public String control(String tag) {
    for (WholeField field : fields) {
      if (field.tag().equals(tag)) {
        return field.text();
      }
    }
    return "";
  }

  /** The leader as it is written: printable ASCII that announces UTF-8 and MARC 21's structure. */
  byte[] writtenLeader() {
    byte[] written = new byte[LEADER_BYTES];
    String fixed = ".........a22........4500";
    for (int i = 0; i < LEADER_BYTES; i++) {
      char own = i < leader.length() ? leader.charAt(i) : ' ';
      char printable = own < ' ' || own > '~' ? ' ' : own;
      written[i] = (byte) (fixed.charAt(i) == '.' ? printable : fixed.charAt(i));
    }
    return written;
  }
}
