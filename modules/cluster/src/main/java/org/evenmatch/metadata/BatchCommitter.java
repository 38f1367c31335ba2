package org.evenmatch.metadata;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.jspecify.annotations.Nullable;

/**
 * Ends an upload by adding its batches to the {@link DatasetTable}, with their files and receipts.
 */
public final class BatchCommitter {
  private static final int GIVES_UP_UNDO_SINCE = 8;

  private final ClusterState state;
  private final DatasetTable table;

  public BatchCommitter(ClusterState state) {
    this.state = state;
    table = state.datasets();
  }

  /** A staged batch whose counts are up to date, and the position at which it began. */
  public record Counted(StagedBatch staged, BatchInfo info, long began) {
    public Counted storedAs(Batch copy) {
      return new Counted(staged.with(copy, staged.unknownIds()), info, began);
    }
  }

  /** Adds a batch, unless one with the upload's key was added before. */
  public BatchReceipt commit(
      BatchCommit commit, @Nullable BatchInfo info, List<String> unknownIds) {
    FileTable files = state.files();
    Upload upload = commit.upload();
    Batch batch = commit.batch();
    Optional<BatchReceipt> earlier = BatchKeys.receipt(state, upload);
    if (earlier.isPresent()) {
      table.abandon(upload.id(), files);
      return earlier.get();
    }
    table.requireOpen(upload);
    if (table.pinOf(upload.id()).isPresent()) {
      table.requireKnown(upload.dataset());
    }
    List<FileRef> tables = commit.renamed() == null ? List.of() : commit.renamed().tables();
    long start =
        keepFiles(upload, Stream.concat(batch.files().stream(), tables.stream()).toList(), files);
    return add(commit, start, info, unknownIds);
  }

  /** Adds batches whose files are all of one upload. */
  public List<BatchReceipt> commitAll(Upload upload, List<Counted> batches) {
    table.requireOpen(upload);
    List<FileRef> used =
        batches.stream()
            .flatMap(each -> each.staged().batch().files().stream())
            .distinct()
            .toList();
    keepFiles(upload, used, state.files());
    List<BatchReceipt> receipts = new ArrayList<>();
    for (Counted each : batches) {
      StagedBatch own = each.staged();
      BatchEffect effect = each.info().effect();
      BatchCommit commit =
          new BatchCommit(
              own.upload(),
              own.batch(),
              own.rejected(),
              effect != null && own.deletion() ? effect.unknown() : 0,
              own.fingerprint(),
              0,
              own.digest(),
              own.lossyOriginals(),
              own.storedTitles(),
              null);
      receipts.add(add(commit, each.began(), each.info(), own.unknownIds()));
    }
    return receipts;
  }

  /**
   * Closes an upload with some of its files, and returns the sequence at which it began. Only an
   * upload with {@code HeldBatches} may name files of others.
   */
  private long keepFiles(Upload upload, List<FileRef> kept, FileTable files) {
    List<FileRef> own = new ArrayList<>();
    for (FileRef file : kept) {
      if (FileNames.owner(file.name()).equals(upload.id())
          || table.pinOf(DatasetTable.heldPin(upload.id())).isEmpty()) {
        own.add(file);
      } else if (files.find(file.name()).isEmpty()) {
        throw Failure.notNow("file " + file.name() + " is no longer kept; send the dump again");
      }
    }
    Adoption.confirm(state, upload.id(), own);
    files.close(upload.id(), own.stream().map(FileRef::name).toList());
    long start = table.startOf(upload.id());
    table.forget(upload.id());
    return start;
  }

  private BatchReceipt add(
      BatchCommit commit, long start, @Nullable BatchInfo info, List<String> unknownIds) {
    Upload upload = commit.upload();
    Batch batch = commit.batch();
    table.advance(upload.dataset(), batch.source(), start, batch.removes());
    state.keepRecovery();
    state.files().closeUploadsBefore(Math.max(0, table.sequence() - DatasetTable.OPENING_CHANGES));
    BatchReceipt receipt = BatchReceipt.of(commit, table.batchNumber(), info, unknownIds);
    Batch stored = batch.withFiles(file -> new FileRef(file.name(), file.size(), List.of()));
    BatchFingerprint fingerprint = commit.fingerprint();
    table.addTo(
        upload.dataset(),
        list ->
            list.add(
                upload.id(),
                stored,
                table.sequence(),
                table.batchNumber(),
                info == null ? null : info.rejecting(commit.rejected()),
                fingerprint != null && fingerprint.coversRest() ? fingerprint.content() : null,
                commit.digest()));
    // The same dump again is one step for an undo with its first load.
    if (batch.source() != null
        && table.batches(upload.dataset()).all().getLast().replacedAt() == table.sequence()) {
      table.progress().settle(upload.dataset(), batch.source());
    }
    // An undo that lacks a file would fail every backup. An expired node may still have the file.
    if (batch.source() != null
        && state.requests().entryFormat() >= GIVES_UP_UNDO_SINCE
        && state.members().expired().isEmpty()) {
      table
          .batches(upload.dataset())
          .giveUpUndo(batch.source(), name -> state.files().holders(name).isEmpty());
    }
    BatchKeys.save(state, upload, batch.source(), receipt);
    return receipt;
  }
}
