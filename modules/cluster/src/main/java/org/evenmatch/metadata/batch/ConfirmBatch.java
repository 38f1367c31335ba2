package org.evenmatch.metadata.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.metadata.BatchCommit;
import org.evenmatch.metadata.BatchCommitter;
import org.evenmatch.metadata.BatchInfo;
import org.evenmatch.metadata.BatchKeys;
import org.evenmatch.metadata.BatchList;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.HeldCount;
import org.evenmatch.metadata.RenamingChange;
import org.evenmatch.metadata.StagedBatch;
import org.jspecify.annotations.Nullable;

/**
 * Adds a staged batch to its data set, unless it was overtaken or its counts are out of date.
 * Counts never are if no batch reaches into its range of ids.
 *
 * @param position its client's, as for {@link UnlessOvertaken}; an overtaken batch stays staged
 * @param countedAt the {@link DatasetPosition} for which the counts in {@code info} hold
 * @param exact whether counts that are out of date stop the batch, or are only left out
 * @param implied true if the client sent no position, so that a batch which undoes nothing passes
 * @param completed if not null, it is added in the staged batch's place: the same, with the
 *     versions that its rejects and held records had at {@code countedAt}. It must be {@code
 *     exact}.
 * @param renaming what it renames, as counted at {@code countedAt}
 */
public record ConfirmBatch(
    StagedBatch staged,
    @Nullable Long position,
    BatchInfo info,
    long countedAt,
    boolean exact,
    @Nullable Boolean implied,
    @Nullable Batch completed,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RenamingChange renaming)
    implements Command<ConfirmBatch.Answer> {
  public ConfirmBatch(
      StagedBatch staged, @Nullable Long position, BatchInfo info, long countedAt, boolean exact) {
    this(staged, position, info, countedAt, exact, false, null, null);
  }

  /** With neither, it must be counted again. */
  public record Answer(@Nullable BatchReceipt receipt, @Nullable Long overtakenAt) {}

  @Override
  public Answer apply(ClusterState state) {
    DatasetTable table = state.datasets();
    DatasetTable.Upload upload = staged.upload();
    String source = staged.batch().source();
    BatchInfo counts =
        table.changedSince(upload.dataset(), source, countedAt) ? countIfApart(state) : info;
    Runnable rename = () -> {};
    Runnable mark = () -> {};
    if (BatchKeys.receipt(state, upload).isEmpty()) {
      table.requireOpen(upload);
      BatchKeys.check(state, staged);
      if (staged.step() != null) {
        mark = table.progress().prepare(table, upload.dataset(), source, staged.step());
      }
      if (position != null
          && table.overtaken(upload.dataset(), source, position)
          && !mayBeHarmless(table, position, counts)) {
        LibraryShare.check(state, staged, true);
        table.stage(staged);
        return new Answer(null, table.sequence());
      }
      if ((counts == null && exact)
          || meetsUncheckedPrefix(table)
          || (renaming != null && !renaming.isCurrent(table, upload.dataset(), source))) {
        return new Answer(null, null);
      }
      if (staged.deletion()) {
        table.requireKnown(upload.dataset());
      }
      LibraryShare.check(state, staged, false);
      rename = renaming == null ? rename : renaming.prepare(table, upload.dataset(), false);
    }
    BatchInfo kept =
        counts == null
            ? new BatchInfo(info.time(), info.files(), null, null, info.flaws(), heldIfNone(table))
            : counts;
    BatchEffect effect = info.effect();
    long unknown = effect == null || !staged.deletion() ? 0 : effect.unknown();
    if (staged.deletion() && counts == null && staged.fingerprint().coversRest()) {
      unknown = BatchCommit.NOT_COUNTED;
    }
    Batch batch = completed == null ? staged.batch() : completed;
    BatchCommit commit =
        new BatchCommit(
            upload,
            batch,
            staged.rejected(),
            unknown,
            staged.fingerprint(),
            batch.rows() - staged.batch().rows(),
            staged.digest(),
            staged.lossyOriginals(),
            staged.storedTitles(),
            renamed(batch));
    BatchReceipt receipt = new BatchCommitter(state).commit(commit, kept, staged.unknownIds());
    rename.run();
    mark.run();
    return new Answer(receipt, null);
  }

  private BatchCommit.@Nullable Renamed renamed(Batch batch) {
    if (renaming == null) {
      return staged.renamed() == null ? null : new BatchCommit.Renamed(0, List.of(), 0);
    }
    return new BatchCommit.Renamed(
        renaming.steps().stream().mapToLong(Renaming::rows).sum(),
        renaming.files().toList(),
        batch.deletions() - staged.batch().deletions());
  }

  /** Whether a source and records without one may have met since the batch was checked for that. */
  private boolean meetsUncheckedPrefix(DatasetTable table) {
    String dataset = staged.upload().dataset();
    String source = staged.batch().source();
    if (!Boolean.FALSE.equals(staged.prefixedIds())
        || !table.changedSince(dataset, source, countedAt)) {
      return false;
    }
    if (source != null) {
      List<BatchList.Entry> reaching = table.batches(dataset).currentOf(source);
      return reaching.stream().allMatch(entry -> entry.batch().source() == null)
          && reaching.stream().anyMatch(entry -> entry.added() > countedAt);
    }
    return !sourcesWithin(table, countedAt).equals(sourcesWithin(table, table.sequence()));
  }

  private List<String> sourcesWithin(DatasetTable table, long upTo) {
    return SourcePrefixes.within(
        (completed == null ? staged.batch() : completed).ids(),
        table
            .current(staged.upload().dataset())
            .filter(entry -> entry.added() <= upTo)
            .map(BatchList.Entry::batch));
  }

  /**
   * A client that knows nothing of positions cannot go on after it is overtaken, so its batch
   * passes if it undoes nothing: it only adds new ids, and no later change removed any. Counts that
   * are out of date are made again first.
   */
  private boolean mayBeHarmless(DatasetTable table, long since, @Nullable BatchInfo counts) {
    Batch batch = staged.batch();
    if (!Boolean.TRUE.equals(implied)
        || batch.removes()
        || renaming != null
        || table.overtakenByRemoval(staged.upload().dataset(), batch.source(), since)) {
      return false;
    }
    if (counts == null) {
      return exact;
    }
    return counts.effect() != null && counts.effect().replaced() == 0;
  }

  /**
   * Many machines may each load a part of one source. Such a batch only adds, which needs no index.
   */
  private @Nullable BatchInfo countIfApart(ClusterState state) {
    Batch batch = staged.batch();
    if (batch.replaces() || batch.rows() == 0 || staged.renamed() != null) {
      return null;
    }
    CurrentBatches.Answer now =
        new CurrentBatches(staged.upload().dataset(), batch.source(), batch.ids(), 0).read(state);
    long added = (long) batch.rows() - batch.displaced();
    return now.batches() == null
        ? null
        : new BatchInfo(
            info.time(),
            info.files(),
            new BatchEffect(added, 0, 0, 0),
            now.live() == null ? null : now.live() + added,
            null,
            heldIfNone(state.datasets()));
  }

  /** The held records after a batch whose counts are out of date: none, if there are none now. */
  private @Nullable Long heldIfNone(DatasetTable table) {
    String source = staged.batch().source();
    if (source == null || info.held() == null) {
      return null;
    }
    boolean none =
        staged.batch().replaces()
            || HeldCount.of(source, table.batches(staged.upload().dataset()).currentOf(source))
                == null;
    return none ? Long.valueOf(0) : null;
  }

  /** Whether it can be added just as it is. */
  boolean isDue(ClusterState state) {
    DatasetTable table = state.datasets();
    String dataset = staged.upload().dataset();
    String source = staged.batch().source();
    return BatchKeys.isNew(state, staged)
        && !table.changedSince(dataset, source, countedAt)
        && (position == null || !table.overtaken(dataset, source, position));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  /** A batch that only removes records is a way to make room. */
  @Override
  public boolean grows() {
    return staged.batch().rows() > 0 || renaming != null;
  }
}
