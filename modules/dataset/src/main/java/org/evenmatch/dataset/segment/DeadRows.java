package org.evenmatch.dataset.segment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.jspecify.annotations.Nullable;

/**
 * The replaced, deleted and omitted rows of one segment: a slot in a file of them.
 *
 * <p>The file has a version byte (1), a 4-byte offset for each segment and one for the end, and
 * then for each segment the gaps between its dead rows as {@code var}.
 *
 * @param extent its place in the file, if that is a pack
 */
public record DeadRows(FileRef file, int slot, @Nullable Extent extent) {
  private static final int VERSION = 1;

  public DeadRows(FileRef file, int slot) {
    this(file, slot, null);
  }

  /** Writes a file with a slot for each of some segments, and returns how many rows each has. */
  public static int[] write(FileSink sink, int slots, IntFunction<BitSet> rowsOfSlot) {
    ByteWriter out = new ByteWriter();
    ByteWriter gaps = new ByteWriter();
    int[] counts = new int[slots];
    int start = tableOffset(slots + 1);
    out.writeByte(VERSION);
    out.writeInt(start);
    for (int slot = 0; slot < slots; slot++) {
      BitSet rows = rowsOfSlot.apply(slot);
      for (int last = 0, row = rows.nextSetBit(0); row >= 0; row = rows.nextSetBit(row + 1)) {
        gaps.writeVar(row - last);
        last = row;
        counts[slot]++;
      }
      out.writeInt(start + gaps.size());
    }
    if (gaps.size() > 0) {
      out.write(gaps.array(), 0, gaps.size());
      sink.save(out);
    }
    return counts;
  }

  public BitSet read(FileSource files) {
    return read(files, 1).getFirst();
  }

  /** Reads some slots, starting with this one. */
  public List<BitSet> read(FileSource files, int slots) {
    FileSource source = new Part(file, extent).open(files);
    ByteReader table = new ByteReader(source.read(file, 0, tableOffset(slot + slots + 1)));
    StoredFiles.checkVersion(file, table.readByte(), VERSION);
    table.skip(slot * Integer.BYTES);
    int[] offsets = new int[slots + 1];
    Arrays.setAll(offsets, _ -> table.readInt());
    ByteReader gaps = new ByteReader(source.read(file, offsets[0], offsets[slots] - offsets[0]));
    List<BitSet> all = new ArrayList<>();
    for (int i = 1; i <= slots; i++) {
      BitSet rows = new BitSet();
      for (int row = 0; gaps.position() < offsets[i] - offsets[0]; ) {
        row += gaps.readVarInt();
        rows.set(row);
      }
      all.add(rows);
    }
    return all;
  }

  private static int tableOffset(int slot) {
    return 1 + slot * Integer.BYTES;
  }
}
