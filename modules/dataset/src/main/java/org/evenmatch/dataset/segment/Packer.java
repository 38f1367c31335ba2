package org.evenmatch.dataset.segment;

import java.util.List;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;

/**
 * Stores the parts that one task writes: a large one in a file of its own, and the small ones end
 * to end in one file, a pack. It gives out stand-ins, which {@link #locate} turns into the real
 * places once the task is accepted.
 *
 * <p>A <i>pack</i> holds segments and index files of under 64 KiB end to end, unchanged and with no
 * directory. The batch gives each one's offset and size. Several batches share a pack, which is
 * freed with the last of them.
 */
public final class Packer implements FileSink {
  /** A part of this size or more has its own file. */
  public static final int LARGE_BYTES = 64 << 10;

  private static final String IN_PACK = "@";

  private final FileSink sink;
  private final ByteWriter pack = new ByteWriter();
  private int ownFiles;

  public Packer(FileSink sink) {
    this.sink = sink;
  }

  @Override
  public FileRef save(byte[] content, int length) {
    if (length >= LARGE_BYTES) {
      return saveAlone(content, length);
    }
    FileRef standIn = new FileRef(IN_PACK + pack.size(), length, List.of());
    pack.write(content, 0, length);
    return standIn;
  }

  public FileRef saveAlone(byte[] content, int length) {
    sink.save(content, length);
    return new FileRef(Integer.toString(ownFiles++), length, List.of());
  }

  public int packBytes() {
    return pack.size();
  }

  /** Saves the pack, as the task's last file. */
  public void finish() {
    if (pack.size() > 0) {
      sink.save(pack);
    }
  }

  public static boolean isStandIn(FileRef file) {
    return file.name().matches(IN_PACK + "?[0-9]+");
  }

  /** The place of a stand-in among the files that its task saved. */
  public static Part locate(FileRef standIn, List<FileRef> saved) {
    String name = standIn.name();
    return name.startsWith(IN_PACK)
        ? new Part(
            saved.getLast(),
            new Extent(Integer.parseInt(name.substring(IN_PACK.length())), standIn.size()))
        : new Part(saved.get(Integer.parseInt(name)), null);
  }
}
