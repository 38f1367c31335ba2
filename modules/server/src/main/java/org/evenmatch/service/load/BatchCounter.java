package org.evenmatch.service.load;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.dump.HeldRecords;
import org.evenmatch.dataset.dump.LackingRecords;
import org.evenmatch.dataset.dump.LostFields;
import org.evenmatch.dataset.legacy.UncheckedRows;
import org.evenmatch.dataset.rename.RenamedSource;
import org.evenmatch.dataset.write.BatchEffect;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.dataset.write.SourcePrefixes;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.io.StoredTitles;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.batch.CurrentBatches;
import org.evenmatch.metadata.batch.ListDatasets;
import org.evenmatch.metadata.batch.ListHeld;
import org.evenmatch.metadata.batch.SourcesWithin;
import org.jspecify.annotations.Nullable;

/** Counts live records, and what a batch would do to them, from the current batches' indexes. */
final class BatchCounter {
  /** A count that is only nice to have reads the indexes of at most so many batches. */
  private static final int CHEAP_BATCHES = 100;

  /** The most counts that one listing of a data set makes up for. */
  private static final int COUNTS_PER_LISTING = 20;

  private static final Duration COUNTING_FOR_A_SCRAPE = Duration.ofMillis(500);

  private static final Snapshot NO_BATCHES = new Snapshot(List.of());

  /**
   * Counts that hold for the data set as it was {@code before}.
   *
   * @param batch the one counted: the staged one, with the versions that its rejects had then
   * @param held the source's held records after it
   * @param lacking set if a dump must still {@link #hold} records; the counts are as if it removed
   *     them
   * @param renamed the source after the batch's renamings, if it may have any
   * @param refusal says how the batch would lose records or fields by mistake
   */
  record Count(
      CurrentBatches.Answer before,
      Batch batch,
      @Nullable BatchEffect effect,
      @Nullable Long live,
      @Nullable Long held,
      @Nullable LackingRecords lacking,
      @Nullable RenamedSource renamed,
      @Nullable String refusal) {}

  private final Metadata metadata;
  private final FileSource files;
  private final StoredVersions stored;
  private final Renamer renamer;
  private final Path scratch;

  BatchCounter(
      Metadata metadata, FileSource files, StoredVersions stored, Renamer renamer, Path scratch) {
    this.renamer = renamer;
    this.scratch = scratch;
    this.metadata = metadata;
    this.files = files;
    this.stored = stored;
  }

  static CurrentBatches query(StagedBatch staged, boolean needed) {
    Batch batch = staged.batch();
    return new CurrentBatches(
        staged.upload().dataset(),
        batch.source(),
        batch.replaces() || staged.unread() != null || staged.renamed() != null
            ? null
            : batch.ids(),
        needed || readsStoredRecords(staged) || Renamer.mayNameFormerIds(batch)
            ? Integer.MAX_VALUE
            : CHEAP_BATCHES);
  }

  /** Whether what the batch stores, or its refusal, depends on the stored records. */
  static boolean readsStoredRecords(StagedBatch staged) {
    return staged.unread() != null || staged.untitled() != null || staged.renamed() != null;
  }

  /**
   * Counts from the answer to the batch's {@link #query}. Unless the effect is {@code needed}, only
   * what is cheap is counted.
   *
   * @param alone false for a batch of a bundle
   */
  Count count(
      CurrentBatches query,
      CurrentBatches.Answer answer,
      StagedBatch staged,
      boolean needed,
      boolean alone,
      LongConsumer unknown) {
    CurrentBatches.Answer before = answer;
    boolean mayRename = Renamer.mayNameFormerIds(staged.batch());
    StoredVersions.Unread unread = stored.unread(staged);
    List<String> untitled = unread.untitledOf(staged);
    Supplier<Snapshot> all = () -> allBatches(query.dataset(), query.source());
    while (true) {
      Batch batch = null;
      BatchEffect effect = null;
      String refusal = null;
      LackingRecords lacking = null;
      RenamedSource renamed = null;
      HeldRecords held = new HeldRecords(Objects.requireNonNullElse(before.batches(), NO_BATCHES));
      try {
        renamed = renamer.byTable(staged, before.batches());
        batch =
            stored.complete(
                staged, unread.ids(), renamed == null ? before.batches() : renamed.batches());
        refusal = lostTitle(untitled, before.batches());
        if (refusal == null) {
          refusal = MistakenIds.refusal(files, staged, unread, before, all);
        }
        Function<@Nullable RenamedSource, Pass> pass =
            passes(staged, unread, before.batches(), batch, needed, held, unknown);
        Pass counted = pass.apply(renamed);
        if (mayRename && counted.addsAndRemoves()) {
          RenamedSource more =
              renamer.byFormerIds(
                  staged,
                  Objects.requireNonNull(before.batches()),
                  renamed,
                  batch,
                  counted.added,
                  alone);
          Pass after = more == null ? null : pass.apply(more);
          if (after != null && after.mayBeChance(counted)) {
            renamed = renamer.byTable(staged, before.batches());
            counted = pass.apply(renamed);
          } else if (after != null) {
            counted = after;
            renamed = more;
          }
        }
        effect = counted.effect;
        lacking = counted.lacking;
        if (renamed != null && !batch.replaces()) {
          batch = renamed.completedLoad();
        }
        if (refusal == null && lacking != null && mustKeepFields(staged)) {
          long live = Objects.requireNonNull(effect).replaced() + effect.removed();
          refusal =
              LostFields.refusal(
                  files, Objects.requireNonNull(before.batches()), live, staged.batch(), scratch);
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
        boolean reads =
            mayRename || !untitled.isEmpty() || MistakenIds.doubts(staged, unread, before);
        boolean mustKnow = reads && failure.kind() != Failure.Kind.DAMAGED;
        if (needed || batch == null || mustKnow) {
          throw failure;
        }
      }
      return new Count(
          before,
          batch,
          effect,
          liveAfter(query.dataset(), batch, before, effect),
          heldAfter(
              query.dataset(),
              batch,
              before,
              effect == null
                  ? null
                  : held.released() + (renamed == null ? 0 : renamed.renamedHeld())),
          lacking == null || lacking.verdict() == null ? null : lacking,
          renamed,
          refusal);
    }
  }

  /** What one merge of the indexes has found. */
  private record Pass(
      @Nullable BatchEffect effect, @Nullable LackingRecords lacking, Renamer.NewRows added) {
    boolean addsAndRemoves() {
      return effect != null && effect.added() > 0 && effect.removed() > 0;
    }

    /**
     * A doubtful dump may have lost the very records that its 035s name. So it shows a renaming
     * only if that explains most of what it lacked before.
     */
    boolean mayBeChance(Pass before) {
      LackingRecords.Verdict verdict = lacking == null ? null : lacking.verdict();
      return verdict != null
          && verdict.others()
          && 2 * Objects.requireNonNull(effect).removed()
              >= Objects.requireNonNull(before.effect).removed();
    }
  }

  /** Counts a batch against its source, as some renamings or for null none have left it. */
  private Function<@Nullable RenamedSource, Pass> passes(
      StagedBatch staged,
      StoredVersions.Unread unread,
      @Nullable Snapshot before,
      Batch batch,
      boolean needed,
      HeldRecords held,
      LongConsumer unknown) {
    boolean mayRename = Renamer.mayNameFormerIds(staged.batch());
    return renamed -> {
      LackingRecords lacking =
          needed && batch.replaces()
              ? new LackingRecords(
                  files, Objects.requireNonNull(before), batch, unread.signsOf(staged), renamed)
              : null;
      EffectCounter.Watcher watcher = lacking == null ? held : lacking;
      Renamer.NewRows added = new Renamer.NewRows(watcher);
      return new Pass(
          effect(
              renamed == null ? before : renamed.batches(),
              batch,
              needed || mayRename,
              unknown,
              mayRename ? added : watcher),
          lacking,
          added);
    };
  }

  /**
   * The count of a dump together with the records that it holds, or null if their batches have
   * changed meanwhile.
   */
  @Nullable Count hold(CurrentBatches query, StagedBatch staged, Count count) {
    LackingRecords lacking = count.lacking();
    if (lacking == null) {
      return count;
    }
    Batch dump;
    try {
      dump = stored.hold(staged.upload(), lacking, Objects.requireNonNull(lacking.verdict()));
    } catch (Failure failure) {
      if (fileNames(metadata.query(query)).equals(fileNames(count.before()))) {
        throw failure;
      }
      return null;
    }
    long held = (long) dump.rows() - count.batch().rows();
    BatchEffect effect = Objects.requireNonNull(count.effect());
    return new Count(
        count.before(),
        dump,
        new BatchEffect(
            effect.added(), effect.replaced(), effect.removed() - held, effect.unknown()),
        (long) dump.rows() - dump.displaced(),
        held,
        null,
        count.renamed(),
        null);
  }

  /** A caller who lets a dump remove every record lets it remove any field. */
  private static boolean mustKeepFields(StagedBatch staged) {
    return staged.maxShrink() < 100 && !staged.dumpFacts().allowsLostFields();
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

  private Snapshot allBatches(String dataset, @Nullable String source) {
    CurrentBatches query = new CurrentBatches(dataset, source, null, Integer.MAX_VALUE);
    return Objects.requireNonNull(metadata.query(query).batches());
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
      @Nullable Snapshot before,
      Batch batch,
      boolean needed,
      LongConsumer unknown,
      EffectCounter.Watcher watcher) {
    EffectCounter counter = before == null ? null : new EffectCounter(files, before, batch);
    return counter != null && (needed || counter.isCheap())
        ? counter.count(unknown, watcher)
        : null;
  }

  /**
   * Adds the live and held counts that the log lacks, as far as they are cheap and still those of
   * the listing's position.
   */
  ListDatasets.Dataset complete(ListDatasets.Dataset set, long position) {
    List<ListDatasets.Source> sources = new ArrayList<>();
    int counts = 0;
    for (ListDatasets.Source source : set.sources()) {
      sources.add(
          (source.live() != null && source.held() != null) || ++counts > COUNTS_PER_LISTING
              ? source
              : source.withCounts(
                  source.live() != null ? source.live() : live(set.name(), source.name(), position),
                  source.held() != null
                      ? source.held()
                      : held(set.name(), source.name(), position)));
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

  /** Counts held records where the log has only a bound, for as long as a scrape can wait. */
  List<ListHeld.Source> complete(ListHeld.Answer listing) {
    long start = System.nanoTime();
    List<ListHeld.Source> sources = new ArrayList<>();
    for (ListHeld.Source source : listing.sources()) {
      Long held =
          source.exact() || Threads.passed(COUNTING_FOR_A_SCRAPE, start)
              ? null
              : held(source.dataset(), source.name(), listing.position());
      if (held == null) {
        sources.add(source);
      } else if (held > 0) {
        sources.add(
            new ListHeld.Source(source.dataset(), source.name(), held, true, source.since()));
      }
    }
    return sources;
  }

  /** Whether the id's record has a title now, as far as that can be read. */
  boolean hasTitle(String dataset, @Nullable String source, String id) {
    try {
      return StoredTitles.has(files, allBatches(dataset, source), id);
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

  /** {@code released} is null if the batch's effect is not known. */
  private @Nullable Long heldAfter(
      String dataset, Batch batch, CurrentBatches.Answer state, @Nullable Long released) {
    String source = batch.source();
    if (source == null) {
      return null;
    }
    if (batch.replaces() || state.held() == null) {
      return 0L;
    }
    if (released == null) {
      return null;
    }
    Long before =
        state.held().records() != null
            ? state.held().records()
            : held(dataset, source, state.position());
    return before == null ? null : before - released;
  }

  private @Nullable Long live(String dataset, @Nullable String source, long position) {
    return recount(
        dataset, source, position, batches -> EffectCounter.liveIfCheap(files, batches, source));
  }

  private @Nullable Long held(String dataset, String source, long position) {
    return recount(
        dataset, source, position, batches -> HeldRecords.countIfCheap(files, batches, source));
  }

  private @Nullable Long recount(
      String dataset,
      @Nullable String source,
      long position,
      Function<Snapshot, @Nullable Long> count) {
    try {
      CurrentBatches.Answer now =
          metadata.query(new CurrentBatches(dataset, source, null, CHEAP_BATCHES));
      Snapshot batches = now.batches();
      return batches == null || now.changedAt() > position ? null : count.apply(batches);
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
