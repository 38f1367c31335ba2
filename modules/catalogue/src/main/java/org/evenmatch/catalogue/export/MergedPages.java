package org.evenmatch.catalogue.export;

import org.evenmatch.base.Waits;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Compression;
import java.io.IOException;
import org.evenmatch.task.TaskContext;
/** Saves a task's output as files of Zstandard frames, each after its length. */
final class MergedPages {
  /** Before compression. Above 256 KiB the library picks slower parameters. */
  static final int PAGE_BYTES = 240 << 10;

  private static final int FILE_BYTES = 8 << 20;

  private final TaskContext context;
  private final ByteWriter file = new ByteWriter();

  MergedPages(TaskContext context) {
    this.context = context;
  }

  interface Reader {
    void accept(byte[] page) throws IOException;
  }

  static void read(byte[] file, Reader pages) throws IOException {
    for (ByteReader in = new ByteReader(file); in.hasMore(); ) {
      Waits.checkInterrupt();
      int length = in.readVarInt();
      pages.accept(Compression.decompress(file, in.position(), length));
      in.skip(length);
    }
  }

  /** Takes the page's bytes, and empties it. */
  void add(ByteWriter page) {
    if (page.size() == 0) {
      return;
    }
    context.progress(0);
    byte[] frame = Compression.compress(page);
    page.truncate(0);
    if (file.size() + frame.length >= Math.min(FILE_BYTES, context.memory() / 8)) {
      save();
    }
    file.writeSized(frame, 0, frame.length);
  }

  void save() {
    if (file.size() > 0) {
      context.sink().save(file);
      file.truncate(0);
    }
  }
}
