package org.evenmatch.record;

import java.util.Arrays;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;

/** An unpacked page of {@link Originals}, in either form of {@link TagStreams}. */
sealed interface OpenPage {
  /** A copy of one of its originals. */
  byte[] get(int row);

  static OpenPage of(Originals.Page page) {
    byte[] content = Compression.decompressFrames(page.frame());
    return TagStreams.isGrouped(content)
        ? new Grouped(content, page.rows())
        : new Plain(content, page.rows());
  }

  /** One original after another. */
  final class Plain implements OpenPage {
    private final byte[] content;
    private final int[] starts;

    private Plain(byte[] content, int rows) {
      this.content = content;
      starts = new int[rows + 1];
      ByteReader in = new ByteReader(content);
      for (int row = 1; row <= rows; row++) {
        in.skip(in.readInt());
        starts[row] = in.position();
      }
    }

    @Override
    public byte[] get(int row) {
      return Arrays.copyOfRange(content, starts[row] + Integer.BYTES, starts[row + 1]);
    }
  }

  /** Knows where each field lies, and puts only the originals together that are asked for. */
  final class Grouped implements OpenPage {
    /** Its tag, start and length. */
    private static final int A_FIELD = 3;

    private final byte[] content;
    private final int leaders;
    private final int[] firsts;
    private final int[] sizes;
    private final int[] fields;

    private Grouped(byte[] content, int rows) {
      this.content = content;
      TagStreams.Head head = TagStreams.Head.of(content, rows);
      leaders = head.leaders();
      firsts = new int[rows + 1];
      sizes = new int[rows];
      fields = new int[A_FIELD * (head.order().end() - head.order().position())];
      MarcMarks terminators = new MarcMarks(false);
      int[] ends = terminators.find(content, content.length);
      int[] next = terminators.firsts(head.cursors());
      for (int row = 0; row < rows; row++) {
        findFields(row, head, ends, next);
      }
    }

    private void findFields(int row, TagStreams.Head head, int[] ends, int[] next) {
      int[] cursors = head.cursors();
      int at = firsts[row];
      int size = TagStreams.LEADER_BYTES;
      for (int stream; (stream = head.order().readVarInt()) != 0; at += A_FIELD) {
        int length = ends[next[stream]++] + 1 - cursors[stream];
        fields[at] = head.tags()[stream];
        fields[at + 1] = cursors[stream];
        fields[at + 2] = length;
        cursors[stream] += length;
        size += TagStreams.tagBytes(fields[at]) + length;
      }
      firsts[row + 1] = at;
      sizes[row] = size;
    }

    @Override
    public byte[] get(int row) {
      byte[] original = new byte[sizes[row]];
      int size = TagStreams.LEADER_BYTES;
      System.arraycopy(content, leaders + row * size, original, 0, size);
      for (int at = firsts[row]; at < firsts[row + 1]; at += A_FIELD) {
        int tag = fields[at];
        if (TagStreams.tagBytes(tag) > 0) {
          // The field has at least a terminator, which replaces the fourth byte.
          ByteWriter.setInt(
              original, size, 0x303030 | tag / 100 | tag / 10 % 10 << 8 | tag % 10 << 16);
          size += TagStreams.tagBytes(tag);
        }
        System.arraycopy(content, fields[at + 1], original, size, fields[at + 2]);
        size += fields[at + 2];
      }
      return original;
    }
  }
}
