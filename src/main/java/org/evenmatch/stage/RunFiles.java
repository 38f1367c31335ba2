package org.evenmatch.stage;

import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.store.FileStore;

/** The file store, as runs use it. */
public interface RunFiles {
  static RunFiles of(FileStore store) {
    return new RunFiles() {
      @Override
      public FileSource source() {
        return store;
      }

      @Override
      public FileSink sink(String run) {
        return store.sink(run);
      }

      @Override
      public FileSink spreadingSink(String run) {
        return store.spreadingSink(run);
      }

      @Override
      public List<FileRef> restore(List<FileRef> files) {
        return store.restore(files);
      }
    };
  }

  FileSource source();

  FileSink sink(String run);

  FileSink spreadingSink(String run);

  /** Gives each file all its copies on live nodes, or throws. Returns the files as they now are. */
  List<FileRef> restore(List<FileRef> files);
}
