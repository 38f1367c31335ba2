package org.evenmatch.format.marc;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.regex.Pattern;
import org.evenmatch.format.BadRecord;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;
import org.marc4j.marc.MarcFactory;
import org.xml.sax.Attributes;

/** Builds one MARC record from the elements of its leader and fields. */
final class MarcXmlRecord {
  private static final MarcFactory FACTORY = MarcFactory.newInstance();
  private static final Set<String> PARTS =
      Set.of("leader", "controlfield", "datafield", "subfield");
  private static final Pattern ESCAPED_SPACE =
      Pattern.compile("\\\\[nrt]|&(?:nbsp|#0*(?:9|10|13|32|160)|#[xX]0*(?:[9aAdD]|20|[aA]0));");

  private static final int LONGEST_QUOTED = 40;

  /** A longer value is passed on in pieces, as its copies would take many times its size. */
  private static final int PIECE = 1 << 16;

  private final UsedTags usedTags;
  private final Set<String> misplaced = new LinkedHashSet<>();
  private final MarcRecord record = new MarcRecord(MarcRecord.Syntax.MARKUP);
  private final StringBuilder text = new StringBuilder();
  private @Nullable BadRecord fault;
  private String firstLeader = "";

  // The leader or field in hand.
  private String element = "";
  private String tag = "";
  private int key = MarcRecord.UNUSED;
  private boolean hasSubfields;
  private char code;

  /** Whether the record has the start of the value in hand already. */
  private boolean continued;

  /** The open elements, from that of the field on. */
  private int depth;

  /** The depth of the element whose text is a value, or 0. */
  private int valueDepth;

  MarcXmlRecord(UsedTags usedTags) {
    this.usedTags = usedTags;
  }

  static boolean isPart(String name) {
    return PARTS.contains(name);
  }

  boolean hasLeader() {
    return record.hasLeader();
  }

  boolean isInField() {
    return depth > 0;
  }

  /** Takes the start of a part of the record, or of any element inside one. */
  void start(String name, Attributes attributes) {
    depth++;
    if (depth == 1 && !name.equals("subfield")) {
      startField(name, attributes);
    } else if (depth > 1 && valueDepth == 0 && name.equals("subfield")) {
      takeStrayText(false);
      text.setLength(0);
      valueDepth = depth;
      code = first(attributes.getValue("code"));
      if (key != MarcRecord.UNUSED && attributes.getValue("code") == null) {
        spoil("a subfield of field " + tag + " has no code");
      }
    } else if (isPart(name) || name.equals("record")) {
      spoil("the element '" + name + "' is out of place");
    } else if (name.matches("(?i)br|p|div|li")
        && !text.isEmpty()
        && !Text.isSpace(text.charAt(text.length() - 1))) {
      // Other markup in a value adds nothing to its text.
      text.append(' ');
    }
  }

  private void startField(String name, Attributes attributes) {
    endGap();
    element = name;
    String stated = attributes.getValue("tag");
    tag = stated == null ? "" : XmlSource.marked(stated.strip());
    boolean data = name.equals("datafield");
    valueDepth = data ? 0 : 1;
    hasSubfields = false;
    if (name.equals("leader")) {
      return;
    }
    if (stated == null) {
      spoil("a field has no tag");
    }
    key = usedTags.key(tag, !data);
    record.startField(tag);
    if (data) {
      record.addText("" + first(attributes.getValue("ind1")) + first(attributes.getValue("ind2")));
    }
  }

  void characters(char[] chars, int start, int length) {
    text.append(chars, start, length);
    if (text.length() > PIECE && valueDepth > 0 && element.endsWith("field")) {
      // The last character stays, as markup looks at it, and a pair stays whole.
      int end = text.offsetByCodePoints(text.length(), -1);
      end -= XmlSource.startsMark(text.charAt(end - 1)) ? 1 : 0;
      keep(XmlSource.marked(text.substring(0, end)));
      text.delete(0, end);
      continued = true;
    }
  }

  void end() {
    if (depth == valueDepth) {
      valueDepth = 0;
      if (!element.isEmpty()) {
        keep(XmlSource.marked(text.toString()));
      }
      continued = false;
      text.setLength(0);
    }
    if (--depth == 0) {
      takeStrayText(!hasSubfields);
      if (element.endsWith("field")) {
        record.endField(key);
      }
      text.setLength(0);
      key = MarcRecord.UNUSED;
      element = "";
    }
  }

  /**
   * Text beside the subfields would be missing from derived values. In an unused field it stays
   * where it stands. A stray sign is set aside, and an escaped line end is dropped, unless the
   * field has nothing else.
   */
  private void takeStrayText(boolean alone) {
    if (!element.equals("datafield") || Text.isBlank(text)) {
      return;
    }
    String stray = ESCAPED_SPACE.matcher(text).replaceAll("");
    if (!alone && stray.codePoints().noneMatch(Character::isLetterOrDigit)) {
      setAside(XmlSource.marked(stray), tag);
      return;
    }
    if (key == MarcRecord.UNUSED) {
      record.addText((hasSubfields ? " " : "") + XmlSource.marked(Text.strip(text.toString())));
    } else {
      spoil(BadRecord.noSubfield(tag).reason());
    }
  }

  private void setAside(String stray, String inTag) {
    if (!Text.isBlank(stray) && !Text.isBlank(ESCAPED_SPACE.matcher(stray).replaceAll(""))) {
      record.keepStray(stray.strip(), inTag);
      misplaced.add(Text.first(stray.strip(), LONGEST_QUOTED));
    }
  }

  /** The starts of the texts for which the record had no place. */
  Set<String> misplaced() {
    return misplaced;
  }

  /** Ends the text between two fields, for which a record has no place. */
  private void endGap() {
    if (!Text.isBlank(text)) {
      setAside(XmlSource.marked(text.toString()), "");
    }
    text.setLength(0);
  }

  void endRecord() {
    endGap();
    record.addStrays();
  }

  private void keep(String value) {
    if (continued) {
      record.addText(value);
    } else if (element.equals("datafield")) {
      record.addSubfield(code, value);
      hasSubfields = true;
    } else if (element.equals("leader")) {
      String leader = MarcLeader.repaired(value);
      if (leader == null) {
        fault = MarcLeader.unreadable();
      } else if (hasLeader()
          && !FACTORY
              .newLeader(firstLeader)
              .marshal()
              .equals(FACTORY.newLeader(leader).marshal())) {
        spoil("the record has two leaders");
      } else {
        firstLeader = leader;
        record.setLeader(leader);
      }
    } else {
      record.addText(value);
    }
  }

  private void spoil(String cause) {
    fault = fault == null ? new BadRecord(cause) : fault;
  }

  MarcRecord record() {
    return record;
  }

  /** Why the record is unreadable, if it is. */
  @Nullable BadRecord fault() {
    return fault;
  }

  private char first(@Nullable String value) {
    if (value == null || value.isEmpty()) {
      return ' ';
    }
    String marked = XmlSource.marked(value);
    setAside(marked.substring(1), tag);
    return marked.charAt(0);
  }
}
