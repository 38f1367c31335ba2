package org.evenmatch.service.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.dataset.write.UncheckedRows;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.io.RoundedIds;
import org.evenmatch.io.StoredTitles;
import org.evenmatch.metadata.BatchInfo;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.batch.CurrentBatches;
import org.evenmatch.metadata.batch.ListDatasets;
import org.evenmatch.metadata.batch.SourcesWithin;
import org.jspecify.annotations.Nullable;

/** Counts live records, and what a batch would do to them, from the current batches' indexes. */
final class BatchCounter {
  /** A count that is only nice to have reads the indexes of at most so many batches. */
  private static final int CHEAP_BATCHES = 100;

  /** The most counts that one listing of a data set makes up for. */
  private static final int COUNTS_PER_LISTING = 20;

  /**
   * Counts that hold for the data set as it was {@code before}.
   *
   * @param batch the one counted: the staged one, with the versions that its rejects had then
   * @param flaws see {@link BatchInfo#flaws}
   * @param refusal says how the batch would lose records to damaged input
   */
  record Count(
      CurrentBatches.Answer before,
      Batch batch,
      @Nullable BatchEffect effect,
      @Nullable Long live,
      @Nullable List<Long> flaws,
      @Nullable String refusal) {}

  private final Metadata metadata;
  private final FileSource files;
  private final StoredVersions stored;

  BatchCounter(Metadata metadata, FileSource files, StoredVersions stored) {
    this.metadata = metadata;
    this.files = files;
    this.stored = stored;
  }

  static CurrentBatches query(StagedBatch staged, boolean needed) {
    Batch batch = staged.batch();
    return new CurrentBatches(
        staged.upload().dataset(),
        batch.source(),
        batch.replaces() || staged.unread() != null ? null : batch.ids(),
        needed || readsStoredRecords(staged) ? Integer.MAX_VALUE : CHEAP_BATCHES);
  }

  /** Whether what the batch stores, or its refusal, depends on the stored records. */
  static boolean readsStoredRecords(StagedBatch staged) {
    return staged.unread() != null || staged.untitled() != null;
  }

  /**
   * Counts from the answer to the batch's {@link #query}. Unless the effect is {@code needed}, only
   * what is cheap is counted.
   */
  Count count(
      CurrentBatches query,
      CurrentBatches.Answer answer,
      StagedBatch staged,
      boolean needed,
      LongConsumer unknown) {
    CurrentBatches.Answer before = answer;
    StoredVersions.Unread unread = stored.unread(staged);

    List<String> untitled =
        Stream.of(staged.untitled(), unread.untitled())
            .filter(Objects::nonNull)
            .flatMap(List::stream)
            .toList();
    while (true) {
      Batch batch = null;
      BatchEffect effect = null;
      String refusal = null;
      try {
        batch = stored.complete(staged, unread.ids(), before.batches());
        refusal = lostTitle(untitled, before.batches());
        if (refusal == null && unread.rounded() != null) {
          refusal =
              RoundedIds.refusal(
                  unread.rounded(),
                  batch.source(),
                  files,
                  Objects.requireNonNull(before.batches()));
        }
        effect = effect(before.batches(), batch, needed, unknown);
        if (refusal == null
            && needed
            && batch.replaces()
            && effect != null
            && effect.removed() > 0) {
          EffectCounter counter =
              new EffectCounter(files, Objects.requireNonNull(before.batches()), batch);
          refusal = DamageCheck.refusal(staged, unread, before.lastDump(), counter);
        }
        if (refusal == null && before.lacksChecks() && mistakesOlderRow(staged)) {
          refusal =
              "an id has the hash of another that a release before 0.5.0 stored, and would replace it; nothing was changed. Repeat this once the data set has been compacted";
        }
      } catch (Failure failure) {
        CurrentBatches.Answer now = metadata.query(query);
        if (!fileNames(now).equals(fileNames(before))) {
          // The file may have gone with its batch.
          before = now;
          continue;
        }
        // Otherwise a load goes on, since it may be meant to make up for the damaged batches.
        boolean titlesUnknown = !untitled.isEmpty() && failure.kind() != Failure.Kind.DAMAGED;
        if (needed || batch == null || titlesUnknown) {
          throw failure;
        }
      }
      return new Count(
          before,
          batch,
          effect,
          liveAfter(query.dataset(), batch, before, effect),
          batch.replaces() ? unread.excuses() : null,
          refusal);
    }
  }

  /**
   * Applies the rules of {@link SourcePrefixes} to a state that is no older than {@code before}.
   */
  void checkPrefixes(String dataset, Batch batch, CurrentBatches.Answer before) {
    String source = batch.source();
    if (source == null && before.datasetExists()) {
      SourcePrefixes.checkIds(
          files, batch, List.of(metadata.query(new SourcesWithin(dataset, batch.ids()))));
    } else if (source != null && !before.sourceExists() && !Objects.equals(before.live(), 0L)) {
      CurrentBatches query = new CurrentBatches(dataset, source, null, Integer.MAX_VALUE);
      CurrentBatches.Answer now = metadata.query(query);
      try {
        SourcePrefixes.checkName(files, source, Objects.requireNonNull(now.batches()).batches());
      } catch (Failure failure) {
        if (fileNames(metadata.query(query)).equals(fileNames(now))) {
          throw failure;
        }
        // The file may have gone with its batch.
        checkPrefixes(dataset, batch, before);
      }
    }
  }

  private boolean mistakesOlderRow(StagedBatch staged) {
    Batch batch = staged.batch();
    return Objects.requireNonNull(metadata.query(query(staged, true)).batches()).batches().stream()
        .filter(old -> old.lacksChecks() && (!batch.replaces() || old.source() == null))
        .anyMatch(old -> UncheckedRows.mistakes(files, old, batch));
  }

  /** A record's start may have been stored while its continuation was read. */
  private @Nullable String lostTitle(List<String> untitled, @Nullable Snapshot before) {
    return untitled.stream()
        .filter(id -> StoredTitles.has(files, Objects.requireNonNull(before), id))
        .findFirst()
        .map(
            id ->
                id
                    + " has no 245, and seems to continue a record that was loaded meanwhile; nothing was changed."
                    + " Join the parts of a split file with cat")
        .orElse(null);
  }

  private @Nullable BatchEffect effect(
      @Nullable Snapshot before, Batch batch, boolean needed, LongConsumer unknown) {
    EffectCounter counter = before == null ? null : new EffectCounter(files, before, batch);
    return counter != null && (needed || counter.isCheap()) ? counter.count(unknown) : null;
  }

  /**
   * Adds the live counts that the log lacks, as far as they are cheap and still those of the
   * listing's position.
   */
  ListDatasets.Dataset complete(ListDatasets.Dataset set, long position) {
    List<ListDatasets.Source> sources = new ArrayList<>();
    int counts = 0;
    for (ListDatasets.Source source : set.sources()) {
      sources.add(
          source.live() != null || ++counts > COUNTS_PER_LISTING
              ? source
              : new ListDatasets.Source(
                  source.name(), live(set.name(), source.name(), position), source.counts()));
    }
    Long live = set.live();
    if (live == null) {
      boolean sourcesOnly =
          set.batches().stream().allMatch(batch -> batch.source() != null)
              && sources.stream().allMatch(source -> source.live() != null);
      live =
          sourcesOnly
              ? sources.stream().map(ListDatasets.Source::live).reduce(0L, Long::sum)
              : live(set.name(), null, position);
    }
    return new ListDatasets.Dataset(
        set.name(), live, set.counts(), set.fields(), sources, set.batches());
  }

  /** Whether the id's record has a title now, as far as that can be read. */
  boolean hasTitle(String dataset, @Nullable String source, String id) {
    try {
      CurrentBatches query = new CurrentBatches(dataset, source, null, Integer.MAX_VALUE);
      return StoredTitles.has(files, Objects.requireNonNull(metadata.query(query).batches()), id);
    } catch (Failure _) {
      // A file may have gone with its batch. The confirmation looks again.
      return false;
    }
  }

  private @Nullable Long liveAfter(
      String dataset, Batch batch, CurrentBatches.Answer state, @Nullable BatchEffect effect) {
    if (batch.replaces()) {
      return (long) batch.rows() - batch.displaced();
    }
    if (effect == null) {
      return null;
    }
    Long before =
        state.live() != null ? state.live() : live(dataset, batch.source(), state.position());
    return before == null ? null : before + effect.added() - effect.removed();
  }

  private @Nullable Long live(String dataset, @Nullable String source, long position) {
    try {
      CurrentBatches.Answer now =
          metadata.query(new CurrentBatches(dataset, source, null, CHEAP_BATCHES));
      Snapshot batches = now.batches();
      return batches == null || now.changedAt() > position
          ? null
          : EffectCounter.liveIfCheap(files, batches, source);
    } catch (Failure _) {
      // A listing must work while files are out of reach.
      return null;
    }
  }

  static List<String> fileNames(CurrentBatches.Answer answer) {
    Snapshot batches = answer.batches();
    return batches == null
        ? List.of()
        : batches.batches().stream()
            .flatMap(batch -> batch.files().stream())
            .map(FileRef::name)
            .toList();
  }
}
