package org.evenmatch.files;

import java.util.List;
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

  /** Saves several files as if in this order. A sink may overlap their waits. */
  default List<FileRef> saveAll(List<byte[]> contents) {
    return contents.stream().map(content -> save(content, content.length)).toList();
  }
}
