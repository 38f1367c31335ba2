package org.evenmatch.format.marc;

import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.WorkingMemory;
import org.evenmatch.format.BadRecord;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.chunk.ChunkBuilder;
import org.evenmatch.format.input.LineReader;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;

/**
 * Reads MarcEdit's mnemonic text, whose lines look like {@code =245 10$aTitle}. A record ends only
 * where the next leader starts, so stray text rejects the record before it. marc4j's reader neither
 * bounds a record nor goes on after a bad one.
 */
public final class MarcTextReader {
  private static final Pattern FIELD =
      Pattern.compile("\uFEFF?=(\\w{3})(?:\\h{1,2}(.*))?", Pattern.DOTALL);

  private static final Pattern LENGTH = Pattern.compile("[0-9]{5}");

  /** What the tag 000 has if it is a leader: a length or its place, a status and a type. */
  private static final Pattern LEADER = Pattern.compile("[0-9\\\\\\h*-]{0,8}[a-z]{2}[^$]{0,24}");

  /** Where a record was cut inside a line, and another file's first record follows. */
  private static final Pattern LATE_LEADER = Pattern.compile("=LDR\\h{1,2}[0-9]{5}[a-z]{2}");

  /** What ISO 2709 adds to a field's text: its entry in the directory, and its terminator. */
  private static final int FIELD_FRAME = 13;

  /** The leader, and the terminators of the directory and the record. */
  private static final int RECORD_FRAME = MarcLeader.LENGTH + 2;

  private final ChunkBuilder records;
  private final MarcRecords marc;
  private final WorkingMemory memory = new WorkingMemory("reading the largest MARC record");
  private @Nullable MarcRecord record;
  private @Nullable BadRecord fault;
  private String position = "";
  private long count;

  /** The record's lines so far. */
  private long recordChars;

  private boolean afterBlank;

  /** The bytes by which the length in the record's leader exceeds its lines so far. */
  private long lacking;

  private boolean previousLengthHeld;

  /** Whether a second 001 has come after the title. */
  private boolean lateId;

  public MarcTextReader(ChunkBuilder records, MarcRecords marc) {
    this.records = records;
    this.marc = marc;
  }

  public void read(Reader in) throws IOException {
    try (memory) {
      readLines(in);
    }
  }

  private void readLines(Reader in) throws IOException {
    LineReader lines = new LineReader(new WatchedText(in, records.faults()));
    boolean open = false;
    while (lines.advance()) {
      open = lines.isOpen();
      boolean blank = false;
      try {
        String line = lines.text();
        blank = Text.isBlank(line);
        if (!blank) {
          addLine(afterCut(line, lines), lines);
        }
      } catch (BadRecord e) {
        spoil(lines, e);
      }
      afterBlank = blank;
    }
    if (record != null && !afterBlank) {
      endLastRecord(record, open);
    }
    endRecord();
  }

  /** Ends a record that no blank line follows. If its last line is open, that may be cut short. */
  private void endLastRecord(MarcRecord last, boolean open) {
    if (open && fault == null && !MarcRecords.hasTitle(last)) {
      fault = new BadRecord("the file ends inside this record");
    }
    boolean lacksFields = previousLengthHeld && lacking >= FIELD_FRAME;
    endRecord();
    records.faults().endsUnterminated();
    if (open) {
      records.faults().endsInside(position, "the last line has no line end");
    } else if (lacksFields || marc.endsWithoutTitle()) {
      records
          .faults()
          .endsInside(position, "the last record lacks fields, and no blank line follows it");
    } else if (lacking != 0) {
      records.faults().endsOpen();
    }
  }

  /** The line, or the leader in it before which a record breaks off. */
  private String afterCut(String line, LineReader lines) {
    int start = line.lastIndexOf("=LDR");
    if (start <= (line.charAt(0) == '\uFEFF' ? 1 : 0)
        || !LATE_LEADER.matcher(line).region(start, line.length()).lookingAt()) {
      return line;
    }
    if (line.startsWith("=L")) {
      endRecord();
    }
    spoil(lines, new BadRecord("the record breaks off in " + lines.position()));
    recordChars += start;
    return line.substring(start);
  }

  private void spoil(LineReader lines, BadRecord cause) {
    open(lines);
    fault = fault == null ? cause : fault;
  }

  private void addLine(String line, LineReader lines) {
    Matcher field = FIELD.matcher(line);
    String tag = field.matches() ? field.group(1) : "";
    String data = tag.isEmpty() || field.group(2) == null ? "" : field.group(2);
    boolean leader = isLeader(tag, data);
    if (leader) {
      endRecord();
    }
    boolean first = record == null;
    MarcRecord open = open(lines);
    if (recordChars + line.length() > InputLimits.RECORD_BYTES) {
      throw BadRecord.tooLarge();
    }
    memory.need(MarcRecords.HEAP_PER_CHARACTER * (recordChars + line.length()));
    recordChars += line.length() + 1;
    if (tag.isEmpty()) {
      throw new BadRecord(lines.position() + " does not start with = and a tag, as .mrk lines do");
    }
    if (tag.equals("000") && !leader) {
      throw new BadRecord(lines.position() + " has the tag 000, but is no leader");
    }
    lacking = leader ? statedLength(data) - RECORD_FRAME : lacking - FIELD_FRAME - bytes(data);
    if (leader) {
      open.setLeader(MarcLeader.repaired(data.replace('\\', ' ')));
    }
    if (first && !open.hasLeader()) {
      throw MarcLeader.missing();
    }
    if (afterBlank && !first) {
      throw new BadRecord(
          "a blank line splits the record, or the one at " + lines.position() + " has no leader");
    }
    if (tag.equals("245") && lateId) {
      throw new BadRecord("a second record with no leader runs into it before " + lines.position());
    }
    lateId |= tag.equals("001") && MarcRecords.hasTitle(open) && open.has(MarcRecord.CONTROL + 1);
    if (!leader) {
      addField(open, tag, data);
    }
  }

  /** Some systems tag the leader 000, and others a field, which must not cut its record. */
  private boolean isLeader(String tag, String data) {
    if (!tag.equals("000")) {
      return tag.equalsIgnoreCase("LDR");
    }
    return record == null
        || (afterBlank && !data.contains("$"))
        || (LEADER.matcher(data).matches() && MarcLeader.repaired(data.replace('\\', ' ')) != null);
  }

  private static int statedLength(String leader) {
    Matcher digits = LENGTH.matcher(leader);
    return digits.lookingAt() ? Integer.parseInt(digits.group()) : 0;
  }

  /** About the size of a field's text in ISO 2709, where a mnemonic is one byte. */
  private static int bytes(String data) {
    return (data.indexOf('{') < 0 ? data : Mnemonics.ONE.matcher(data).replaceAll("?"))
        .getBytes(StandardCharsets.UTF_8)
        .length;
  }

  private void addField(MarcRecord open, String tag, String data) {
    int key = marc.tags().key(tag);
    boolean used = key != MarcRecord.UNUSED;
    if (tag.startsWith("00")) {
      open.addField(tag, text(data.replace('\\', ' '), used), key);
      return;
    }
    String[] parts = data.split("\\$", -1);
    String indicators = parts[0].replace('\\', ' ');
    if (used) {
      MarcRecords.requireIndicators(tag, indicators, parts.length > 1);
    }
    open.startField(tag);
    open.addText(
        (used ? indicators : text(indicators, false))
            + " ".repeat(Math.max(0, 2 - indicators.length())));
    for (int i = 1; i < parts.length; i++) {
      if (!parts[i].isEmpty()) {
        open.addSubfield(parts[i].charAt(0), text(parts[i].substring(1), used));
      }
    }
    open.endField(key);
  }

  /**
   * In a field that is not used, text in another script stays as it is spelled, which is a loss.
   */
  private String text(String spelled, boolean used) {
    try {
      return spelled.indexOf('{') < 0 ? spelled : Mnemonics.text(spelled);
    } catch (BadRecord e) {
      if (used) {
        throw e;
      }
      Objects.requireNonNull(record).markLossy();
      return spelled;
    }
  }

  private MarcRecord open(LineReader lines) {
    if (record == null) {
      record = marc.blank(MarcRecord.Syntax.LINES);
      position = "record " + ++count + " at " + lines.position();
      recordChars = 0;
      lateId = false;
    }
    return record;
  }

  private void endRecord() {
    if (record == null) {
      return;
    }
    try {
      if (fault != null) {
        throw fault;
      }
      marc.add(record);
    } catch (BadRecord e) {
      records.reject(position, e);
    }
    previousLengthHeld = lacking == 0;
    record = null;
    fault = null;
  }
}
