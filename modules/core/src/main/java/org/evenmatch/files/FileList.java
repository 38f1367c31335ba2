package org.evenmatch.files;

import java.util.List;

/** A stored value that refers to files, which must be kept for as long as it is. */
public interface FileList {
  /** All files that it refers to, each once. Never override this. */
  default List<FileRef> files() {
    return FileRefs.in(this);
  }
}
