package org.evenmatch.format.marc;

import java.util.Set;
import java.util.regex.Pattern;
import org.evenmatch.format.BadRecord;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;
import org.marc4j.marc.DataField;
import org.marc4j.marc.MarcFactory;
import org.marc4j.marc.Record;
import org.xml.sax.Attributes;

/** Builds one MARC record from the elements of its leader and fields. */
final class MarcXmlRecord {
  private static final MarcFactory FACTORY = MarcFactory.newInstance();
  private static final Set<String> PARTS =
      Set.of("leader", "controlfield", "datafield", "subfield");
  private static final Pattern WORD = Pattern.compile("(?<![&#\\p{L}\\p{N}])[\\p{L}\\p{N}]{2}");

  private final Set<String> usedTags;
  private final Record record = FACTORY.newRecord();
  private final StringBuilder text = new StringBuilder();
  private @Nullable BadRecord fault;

  // The leader or field in hand.
  private String element = "";
  private String tag = "";
  private boolean used;
  private @Nullable DataField field;
  private char code;

  /** The open elements, from that of the field on. */
  private int depth;

  /** The depth of the element whose text is a value, or 0. */
  private int valueDepth;

  MarcXmlRecord(Set<String> usedTags) {
    this.usedTags = usedTags;
    record.setLeader(null);
  }

  static boolean isPart(String name) {
    return PARTS.contains(name);
  }

  boolean hasLeader() {
    return record.getLeader() != null;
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
      refuseStrayWords();
      text.setLength(0);
      valueDepth = depth;
      code = first(attributes.getValue("code"));
      if (used && attributes.getValue("code") == null) {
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
    element = name;
    String stated = attributes.getValue("tag");
    tag = stated == null ? "" : stated.strip();
    used = name.equals("leader") || usedTags.contains(tag);
    valueDepth = name.equals("datafield") ? 0 : 1;
    if (!used) {
      if (stated == null) {
        spoil("a field has no tag");
      }
    } else if (name.equals("datafield")) {
      field =
          FACTORY.newDataField(
              tag, first(attributes.getValue("ind1")), first(attributes.getValue("ind2")));
      record.getDataFields().add(field);
    }
  }

  void characters(char[] chars, int start, int length) {
    if (used) {
      text.append(chars, start, length);
    }
  }

  void end() {
    if (depth == valueDepth) {
      valueDepth = 0;
      if (used) {
        keep(XmlSource.marked(text.toString()));
      }
      text.setLength(0);
    }
    if (--depth == 0) {
      if (field != null && field.getSubfields().isEmpty() && !Text.isBlank(text)) {
        spoil(BadRecord.noSubfield(tag).reason());
      }
      refuseStrayWords();
      text.setLength(0);
      used = false;
      field = null;
    }
  }

  /** Text beside the subfields would be lost. A stray sign or an escaped line end is none. */
  private void refuseStrayWords() {
    if (field != null && !Text.isBlank(text) && WORD.matcher(text).find()) {
      spoil(BadRecord.noSubfield(tag).reason());
    }
  }

  private void keep(String value) {
    if (field != null) {
      field.addSubfield(FACTORY.newSubfield(code, value));
    } else if (element.equals("leader")) {
      String leader = MarcLeader.repaired(value);
      if (leader == null) {
        fault = MarcLeader.unreadable();
      } else if (hasLeader()
          && !record.getLeader().marshal().equals(FACTORY.newLeader(leader).marshal())) {
        spoil("the record has two leaders");
      } else {
        record.setLeader(FACTORY.newLeader(leader));
      }
    } else {
      record.getControlFields().add(FACTORY.newControlField(tag, value));
    }
  }

  private void spoil(String cause) {
    fault = fault == null ? new BadRecord(cause) : fault;
  }

  Record record() {
    return record;
  }

  /** Why the record is unreadable, if it is. */
  @Nullable BadRecord fault() {
    return fault;
  }

  private static char first(@Nullable String text) {
    return text == null || text.isEmpty() ? ' ' : text.charAt(0);
  }
}
