package org.evenmatch.files;

import org.evenmatch.base.ByteWriter;

/** Stores files for one owner: an upload or a run. */
public interface FileSink {
  /** The largest file. Writers should aim at a few MiB. */
  int MAX_BYTES = 128 << 20;

  /** Returns once every copy is synced. The array may be reused afterwards. */
  FileRef save(byte[] content, int length);

  default FileRef save(ByteWriter content) {
    return save(content.array(), content.size());
  }
}
