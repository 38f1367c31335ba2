package org.evenmatch.service.load;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.BatchWriter;
import org.evenmatch.dataset.RecordLookup;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.metadata.CurrentBatches;
import org.evenmatch.metadata.Metadata;
import org.jspecify.annotations.Nullable;

/** Copies into a replacing batch the stored versions of the records that it could not read. */
final class StoredVersions {
  private final Metadata metadata;
  private final FileSource files;

  StoredVersions(Metadata metadata, FileSource files) {
    this.metadata = metadata;
    this.files = files;
  }

  /**
   * Returns how many it copied.
   *
   * @param needed false if the batch may remove anything, as when it makes up for lost files
   */
  int copy(
      String dataset,
      @Nullable String source,
      Set<String> unread,
      BatchWriter writer,
      boolean needed) {
    if (unread.isEmpty()) {
      return 0;
    }
    List<String> ids = writer.lacking(unread);
    CurrentBatches.Answer now =
        metadata.query(new CurrentBatches(dataset, source, null, Integer.MAX_VALUE));
    AtomicInteger copied = new AtomicInteger();
    try {
      RecordLookup.visit(
          FileWork.Runner.here(files),
          Objects.requireNonNull(now.batches()),
          ids,
          null,
          record -> {
            writer.accept(record);
            copied.incrementAndGet();
            return true;
          });
    } catch (Failure failure) {
      if (needed) {
        throw failure;
      }
    }
    return copied.get();
  }
}
