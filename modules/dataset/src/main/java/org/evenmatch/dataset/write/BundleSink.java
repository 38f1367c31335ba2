package org.evenmatch.dataset.write;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.segment.Packer;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;

/** Stores the files of several small batches, most of them in one pack. */
public final class BundleSink implements FileSink {
  /** The pack is held in memory. One batch may take it to twice this size. */
  private static final int FULL_BYTES = 4 << 20;

  private final List<FileRef> saved = new ArrayList<>();
  private final Packer packer;
  private long bytes;

  public BundleSink(FileSink sink) {
    packer =
        new Packer(
            (content, length) -> {
              saved.add(sink.save(content, length));
              return saved.getLast();
            });
  }

  @Override
  public synchronized FileRef save(byte[] content, int length) {
    bytes += length;
    return packer.packBytes() < 2 * FULL_BYTES
        ? packer.save(content, length)
        : packer.saveAlone(content, length);
  }

  /** Whether the next batch should go to another sink. */
  public synchronized boolean isFull() {
    return packer.packBytes() > FULL_BYTES;
  }

  /** All that it has taken. */
  public synchronized long bytes() {
    return bytes;
  }

  /** Saves the pack, and returns all real files. */
  public synchronized List<FileRef> finish() {
    packer.finish();
    return saved;
  }

  /**
   * A batch that was written to a bundle, with its places in the files of {@link #finish}. The
   * older files that it lists stay where they are.
   */
  public static Batch locate(Batch batch, List<FileRef> files) {
    return batch.withParts(
        part -> Packer.isStandIn(part.file()) ? Packer.locate(part.file(), files) : part);
  }
}
