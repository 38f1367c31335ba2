package org.evenmatch.service.load;

import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.BatchWriter;
import org.evenmatch.dataset.ChunkSlots;
import org.evenmatch.dataset.RecordLookup;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileWork;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.jspecify.annotations.Nullable;

/**
 * Completes a replacing batch with the stored versions of the records that it could not read. Such
 * a copy holds only for the state that it was made of, so each try at confirming makes its own.
 */
final class StoredVersions {
  record Unread(List<String> ids) {}

  private final Datasets.Storage storage;
  private final FileWork.Runner runner;
  private final Path scratch;
  private final ChunkSlots slots;

  StoredVersions(Datasets.Storage storage, Path scratch, ChunkSlots slots) {
    this.storage = storage;
    this.scratch = scratch;
    this.slots = slots;
    runner = FileWork.Runner.here(storage.files());
  }

  /** Stores those of the rejects' ids that the dump lacks, if any, for whichever node confirms. */
  @Nullable FileRef saveUnread(Upload upload, Batch dump, Collection<String> rejected) {
    List<String> ids = RecordLookup.lacking(runner, dump, rejected);
    if (ids.isEmpty()) {
      return null;
    }
    byte[] bytes = Wire.compress(new Unread(ids));
    return storage.sink(upload.id()).save(bytes, bytes.length);
  }

  /** The staged batch, with those of its unread records that are live {@code before}. */
  Batch complete(StagedBatch staged, @Nullable Snapshot before) {
    Batch dump = staged.batch();
    FileRef unread = staged.unread();
    if (unread == null) {
      return dump;
    }
    List<String> ids = Wire.decode(storage.files().read(unread), Unread.class).ids();
    try (BatchWriter writer = new BatchWriter(storage.sink(staged.upload().id()), scratch, slots)) {
      if (!copy(ids, Objects.requireNonNull(before), writer)) {
        return dump;
      }
      writer.append(dump, storage.files());
      return writer.finish(dump.source(), true);
    }
  }

  /** Returns whether any of the ids is live. */
  private boolean copy(List<String> ids, Snapshot from, BatchWriter writer) {
    boolean[] found = {false};
    try {
      RecordLookup.visit(
          runner,
          from,
          ids,
          null,
          record -> {
            writer.accept(record);
            found[0] = true;
            return true;
          });
    } catch (Failure failure) {
      throw failure.kind() != Failure.Kind.DAMAGED
          ? failure
          : new Failure(
              failure.kind(),
              "the rejected records cannot keep their stored versions, as "
                  + failure.getMessage()
                  + "; to do without them, first empty the source with --replace --max-shrink 100"
                  + " and a CSV file that has only the header 'id'",
              failure);
    }
    return found[0];
  }
}
