package org.evenmatch.service.load;

import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.service.load.Datasets.File;

/** Is told what an upload takes, from any thread, and throws DISK_FULL once that is too much. */
interface UploadMeter extends AutoCloseable {
  UploadMeter NONE =
      new UploadMeter() {
        @Override
        public Iterator<File> reading(Iterator<File> files) {
          return files;
        }
      };

  enum Kind {
    LOAD,
    DUMP,
    DELETION,
    /** Its key has saved a batch, so it is read only to be compared. */
    REPEAT
  }

  /** Comes before the first file is read. */
  default void begin(Kind kind) {}

  default void read(long bytes) {}

  default void stored(long bytes) {}

  /** Comes once all is stored, when other uploads may have been saved. */
  default void end() {}

  @Override
  default void close() {}

  /** The same files, which break off once too much is read. */
  default Iterator<File> reading(Iterator<File> files) {
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return files.hasNext();
      }

      @Override
      public File next() {
        File file = files.next();
        return new File(file.name(), metered(file.bytes()), file.footer(), file.mayLackLineEnds());
      }
    };
  }

  private InputStream metered(InputStream bytes) {
    return new ProxyInputStream(bytes) {
      @Override
      protected void afterRead(int count) throws IOException {
        try {
          UploadMeter.this.read(Math.max(0, count));
        } catch (Failure full) {
          // As from a broken connection, so that no reader takes it for a bad record.
          throw new IOException(full);
        }
      }
    };
  }
}
