package org.evenmatch.dataset.index;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.Batch;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;

/** Texts that have one XXH3 hash, and the indexes of version 1 that cannot tell them apart. */
public final class CraftedIds {
  private record Entry(long high, long low, int position) {}

  private CraftedIds() {}

  /**
   * One of ten texts that collide after a common start of so many bytes. XXH3 multiplies both
   * letters by the same number and adds them.
   */
  public static String colliding(int bytesBefore, int number) {
    return "x".repeat(32 - bytesBefore)
        + "0AAA"
        + (char) ('e' + number)
        + "x".repeat(59)
        + "ybwr"
        + (char) ('Z' - number)
        + "x".repeat(200);
  }

  /** A batch of ids that do not collide, as the releases before 0.5.0 stored it. */
  public static Batch unchecked(Batch batch, FileSource files, FileSink sink) {
    List<Entry> entries = new ArrayList<>();
    IndexMerge.run(
        files,
        List.of(batch.index()),
        HashRange.ALL,
        (id, _, position, _) -> entries.add(new Entry(id.high(), id.low(), position)));
    return new Batch(
        batch.source(),
        batch.replaces(),
        batch.segments(),
        entries.isEmpty() ? List.of() : List.of(save(entries, sink)),
        batch.ids(),
        batch.idBytes(),
        batch.fieldBytes(),
        batch.rows(),
        batch.deletions(),
        batch.displaced(),
        batch.marcReader());
  }

  private static IndexFile save(List<Entry> entries, FileSink sink) {
    ByteWriter out = new ByteWriter();
    for (Entry entry : entries) {
      out.writeLong(entry.high());
      out.writeLong(entry.low());
      out.writeInt(entry.position());
    }
    for (int entry = 0; entry < entries.size(); entry += IndexFile.PAGE_ENTRIES) {
      out.writeLong(entries.get(entry).high());
    }
    out.writeByte(1);
    return new IndexFile(
        sink.save(out), entries.size(), entries.getFirst().high(), entries.getLast().high());
  }
}
