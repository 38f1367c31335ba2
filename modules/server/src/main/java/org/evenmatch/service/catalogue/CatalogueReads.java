package org.evenmatch.service.catalogue;

import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.files.DamagedFile;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.file.FindFiles;
import org.evenmatch.store.FileStore;

/**
 * The store as the readers of publications use it. They hold nothing, so later changes of a
 * catalogue may free a file under them. That is no damage, and a new read succeeds.
 */
record CatalogueReads(FileStore store, Metadata metadata) implements FileSource {
  @Override
  public byte[] read(FileRef file, int offset, int length) {
    return unlessFreed(file, () -> store.read(file, offset, length));
  }

  @Override
  public boolean isAtHand(FileRef file, int offset, int length) {
    return store.isAtHand(file, offset, length);
  }

  @Override
  public byte[] readShared(FileRef file, int offset, int length) {
    return unlessFreed(file, () -> store.readShared(file, offset, length));
  }

  private byte[] unlessFreed(FileRef file, Supplier<byte[]> read) {
    try {
      return read.get();
    } catch (DamagedFile failure) {
      if (metadata.query(new FindFiles(List.of(file.name()))).known().isEmpty()) {
        throw Failure.notNow(
            "the publication was replaced or trimmed during this read; read again");
      }
      throw failure;
    }
  }
}
