package org.evenmatch.metadata.batch;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.metadata.BatchInfo;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.CredentialTable;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.StagedBatch;

/** Bounds the metadata of a source that has a credential, so that no library fills it for all. */
final class LibraryShare {
  /** An eighth of the least limit on all metadata. */
  private static final int MOST_BYTES = 4 << 20;

  private static final int DATASET_BYTES = 16 << 10;
  private static final int BATCH_BYTES = 512;
  private static final int WAITING_BYTES = 2 << 10;
  private static final int MARK_BYTES = 128;
  private static final int NAME_BYTES = 48;
  private static final int NAME_COPIES = 6;

  private LibraryShare() {}

  /**
   * Throws BAD_INPUT if a library's batches in all data sets would take too much with this one.
   *
   * @param waits whether it is only to be staged
   */
  static void check(ClusterState state, StagedBatch staged, boolean waits) {
    String dataset = staged.upload().dataset();
    Batch batch = staged.batch();
    String source = batch.source();
    // Entries of earlier formats replay without the limit.
    if (staged.prefixedIds() == null
        || source == null
        || new CredentialTable.Find(source, null).read(state).length == 0) {
      return;
    }
    DatasetTable table = state.datasets();
    // Removing records is the way to make room.
    if (!waits && batch.rows() == 0 && batch.fields().isEmpty() && table.contains(dataset)) {
      return;
    }
    Set<String> datasets = new HashSet<>(Set.of(dataset));
    Set<String> names = new HashSet<>(batch.fields());
    long bytes = bytes(batch);
    for (DatasetTable.Upload upload : table.uploads()) {
      StagedBatch other = table.staged(upload.id());
      if (other != null
          && source.equals(other.batch().source())
          && !upload.equals(staged.upload())) {
        names.addAll(other.batch().fields());
        bytes += WAITING_BYTES + bytes(other.batch());
        bytes +=
            other.firstIds() == null
                ? 0
                : other.firstIds().stream().mapToLong(String::length).sum();
      }
    }
    // Compaction bounds the batches, but entries before format 8 must replay as they did.
    boolean countsBatches = batch.ends() == null;
    Set<List<String>> fieldLists = Collections.newSetFromMap(new IdentityHashMap<>());
    for (String each : table.stored()) {
      bytes += BATCH_BYTES * table.renamings().of(each, source).count();
      bytes += (long) MARK_BYTES * table.progress().of(each, source).marks().size();
      for (BatchList.Entry entry : table.batches(each).allOf(source)) {
        datasets.add(each);
        if (fieldLists.add(entry.batch().fields())) {
          names.addAll(entry.batch().fields());
        }
        bytes += (countsBatches ? bytes(entry.batch()) : 0) + flawBytes(entry);
      }
    }
    for (String name : names) {
      bytes += NAME_BYTES + (long) NAME_COPIES * name.getBytes(StandardCharsets.UTF_8).length;
    }
    if (bytes + (long) DATASET_BYTES * datasets.size() > MOST_BYTES) {
      throw Failure.badInput(
          ("%s would be over a library's limit of %d MiB of metadata, with %d different field names in %d data sets;"
                  + " nothing was changed. Give all records the same fields, or ask the operator to drop old data sets and jobs")
              .formatted(source, MOST_BYTES >> 20, names.size(), datasets.size()));
    }
  }

  private static long bytes(Batch batch) {
    return BATCH_BYTES + 2L * batch.fields().size();
  }

  /**
   * Only dumps of format 7 list flaws. Replaced ones do not count, as the operator's jobs keep any
   * number of them.
   */
  private static long flawBytes(BatchList.Entry entry) {
    BatchInfo info = entry.info();
    return !entry.current() || info == null || info.flaws() == null
        ? 0
        : (long) Long.BYTES * info.flaws().size();
  }
}
