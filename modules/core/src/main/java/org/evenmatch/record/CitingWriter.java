package org.evenmatch.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;

/** Writes a {@link CitedColumn}. It compares bytes, so it need not know how a field is derived. */
public final class CitingWriter {
  /** Shorter values cost less than citing them does. */
  private static final int LEAST_MEAN_BYTES = 10;

  /** A search by number reads a whole column, and a cited one takes the heads of all pages. */
  private static final Set<String> NUMBERS = Set.of("isbn", "issn", "lccn", "oclc", "oclc_former");

  /** A column is given up once it has so many more bytes of its own than cited ones. */
  private static final int TRIAL_BYTES = 2048;

  private final String name;
  private final Column column;
  private final ByteWriter pageEnds = new ByteWriter();
  private final ByteWriter steps = new ByteWriter();
  private final ByteWriter lengths = new ByteWriter();
  private final ByteWriter gaps = new ByteWriter();
  private final ByteWriter texts = new ByteWriter();
  private final int[] cursors = new int[CitedColumn.STREAMS];

  /** By how many bytes citing leads in the pages that have a head. */
  private long lead;

  private CitingWriter(String name, Column column) {
    this.name = name;
    this.column = column;
  }

  /** The stored form of the fields whose text is mostly in these pages, which have all rows. */
  public static Map<String, byte[]> write(Map<String, Column> fields, List<Originals.Page> pages) {
    List<CitingWriter> writers = new ArrayList<>();
    if (pages.stream().anyMatch(page -> page.headBytes() > 0)) {
      fields.forEach(
          (name, column) -> {
            if (!NUMBERS.contains(name)
                && column.values() > 0
                && column.byteSize() / column.values() >= LEAST_MEAN_BYTES) {
              writers.add(new CitingWriter(name, column));
            }
          });
    }
    Subfields subfields = new Subfields();
    int first = 0;
    for (int at = 0; at < pages.size() && !writers.isEmpty(); at++) {
      Originals.Page page = pages.get(at);
      int head = page.headBytes();
      subfields.open(
          head == 0 ? new byte[0] : Compression.decompress(page.frame(), 0, head), page.rows());
      for (CitingWriter writer : writers) {
        writer.addPage(subfields, first, page.rows(), head > 0);
      }
      writers.removeIf(writer -> writer.lead < -TRIAL_BYTES);
      first += page.rows();
    }
    Map<String, byte[]> stored = new HashMap<>();
    writers.stream()
        .filter(writer -> writer.lead > 0)
        .forEach(writer -> stored.put(writer.name, writer.finish()));
    return stored;
  }

  private void addPage(Subfields subfields, int first, int rows, boolean hasHead) {
    Arrays.fill(cursors, 0);
    int ownBefore = texts.size();
    int[] values = column.rowStarts();
    for (int row = 0; row < rows; row++) {
      addRow(subfields, row, values[first + row], values[first + row + 1]);
    }
    int bytes = column.start(values[first + rows]) - column.start(values[first]);
    lead += hasHead ? bytes - 2L * (texts.size() - ownBefore) : 0;
    List.of(steps, lengths, gaps, texts).forEach(part -> pageEnds.writeVar(part.size()));
  }

  private void addRow(Subfields subfields, int row, int first, int end) {
    if (first == end) {
      steps.writeByte(CitedColumn.EMPTY_ROW);
    }
    for (int value = first; value < end; value++) {
      int ending = value + 1 < end ? CitedColumn.ENDS_VALUE : CitedColumn.ENDS_ROW;
      addValue(subfields, row, column.start(value), column.start(value + 1), ending);
    }
  }

  private void addValue(Subfields subfields, int row, int from, int to, int ending) {
    byte[] bytes = column.bytes();
    int at = from;
    while (to - at >= Subfields.LEAST_BYTES) {
      int end = at + subfields.longest(row, bytes, at, to, cursors);
      while (end < to && end > at && bytes[end] != ' ') {
        end--;
      }
      if (end - at < Subfields.LEAST_BYTES) {
        break;
      }
      int stream = subfields.stream();
      steps.writeByte(stream << CitedColumn.ENDING_BITS | (end < to ? CitedColumn.SPACE : ending));
      lengths.writeVar(end - at);
      gaps.writeVar(subfields.start() - cursors[stream]);
      cursors[stream] = subfields.start() + end - at;
      if (end == to) {
        return;
      }
      at = end + 1;
    }
    steps.writeByte(ending);
    lengths.writeVar(to - at);
    texts.write(bytes, at, to - at);
  }

  private byte[] finish() {
    ByteWriter out = new ByteWriter();
    out.writeByte(CitedColumn.MARK);
    out.writeVar(column.values());
    out.writeVar(column.byteSize());
    out.writeSized(pageEnds.array(), 0, pageEnds.size());
    for (ByteWriter part : List.of(steps, lengths, gaps, texts)) {
      byte[] frame = Compression.compress(part);
      out.writeSized(frame, 0, frame.length);
    }
    return out.toArray();
  }
}
