package org.evenmatch.files;

import java.util.List;

/** The file store, as runs use it. */
public interface RunFiles extends FileSource {
  FileSink sink(String owner);

  /** For files that many nodes read. */
  FileSink spreadingSink(String owner);

  /** Gives each file all its copies on live nodes, or throws. Returns the files as they now are. */
  List<FileRef> restore(List<FileRef> files);
}
