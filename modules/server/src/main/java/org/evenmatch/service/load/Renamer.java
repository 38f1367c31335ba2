package org.evenmatch.service.load;

import java.nio.file.Path;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.dump.HeldRecords;
import org.evenmatch.dataset.dump.LackingRecords;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.rename.RenamedSource;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.dataset.write.ChunkSlots;
import org.evenmatch.dataset.write.EffectCounter;
import org.evenmatch.files.FileSink;
import org.evenmatch.io.FormerIds;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RenamingChange;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.batch.LatestDumpDigest;
import org.evenmatch.metadata.batch.OverriddenIds;
import org.evenmatch.metadata.batch.UndoableRenamings;
import org.jspecify.annotations.Nullable;

/**
 * Works out the renamings of loads and undos, for the log to apply. See journal/renamed-records.md.
 */
final class Renamer {
  /** If more records that ended files get new ids, any record counts as one until the next dump. */
  private static final int MOST_ENDS = 1000;

  /** Decisions name a record so after an undo has removed it, and given its id back to another. */
  private static final String UNDONE = " (undone)";

  private final Metadata metadata;
  private final Datasets.Storage storage;
  private final Path scratch;
  private final ChunkSlots slots;

  Renamer(Metadata metadata, Datasets.Storage storage, Path scratch, ChunkSlots slots) {
    this.metadata = metadata;
    this.storage = storage;
    this.scratch = scratch;
    this.slots = slots;
  }

  /** Notes a dump's new rows, and passes all else on. */
  static final class NewRows implements EffectCounter.Watcher {
    private final EffectCounter.Watcher next;
    private final BitSet rows = new BitSet();

    NewRows(EffectCounter.Watcher next) {
      this.next = next;
    }

    @Override
    public void lacked(int batch, int row, IdHash id) {
      next.lacked(batch, row, id);
    }

    @Override
    public void met(int batch, int row, IdHash id, boolean byRecord) {
      next.met(batch, row, id, byRecord);
    }

    @Override
    public synchronized void added(int row) {
      rows.set(row);
    }
  }

  /** Whether its records may name {@link FormerIds}. */
  static boolean mayNameFormerIds(Batch batch) {
    return batch.replaces() && batch.marcReader() != Batch.NO_MARC;
  }

  /** The source after the table that came with a batch, or null without one. */
  @Nullable RenamedSource byTable(StagedBatch staged, @Nullable Snapshot before) {
    Renaming table = staged.renamed();
    if (table == null) {
      return null;
    }
    RenamedSource source = open(staged, Objects.requireNonNull(before));
    Fingerprint.WithTable own = Fingerprint.WithTable.of(Objects.requireNonNull(staged.digest()));
    Fingerprint.WithTable latest = replacedDump(staged);
    // A dump that comes again must not swap its ids back, however it is read.
    if (latest != null && latest.equals(own)) {
      return source;
    }
    source.rename(table);
    if (latest != null
        && own != null
        && latest.table().equals(own.table())
        && !source.steps().isEmpty()) {
      throw Failure.badInput(
          ("the latest dump of %s came with this table, which would now rename records again."
                  + " Nothing was changed. Load a mended dump without --renamed;"
                  + " to rename again, first load the table without --replace")
              .formatted(staged.batch().source()));
    }
    return source;
  }

  /**
   * The source after the renaming that a dump's new rows imply, or null if they imply none.
   *
   * @param renamed the answer of {@link #byTable}
   * @param dump with the stored versions of its rejects
   * @param alone false in a bundle, which can store nothing more, so that any renaming throws
   */
  @Nullable RenamedSource byFormerIds(
      StagedBatch staged,
      Snapshot before,
      @Nullable RenamedSource renamed,
      Batch dump,
      NewRows added,
      boolean alone) {
    FileSink sink =
        alone
            ? storage.sink(staged.upload().id())
            : (_, _) -> {
              throw Failure.notNow("a dump that renames records is loaded alone");
            };
    Renaming table =
        FormerIds.find(
            workspace(sink), renamed == null ? before : renamed.batches(), dump, added.rows);
    if (table.rows() == 0) {
      return null;
    }
    RenamedSource source = renamed == null ? open(staged, before) : renamed;
    source.rename(table);
    return source;
  }

  /** What the log needs to confirm a batch with its renamings, or null if nothing is renamed. */
  @Nullable RenamingChange change(StagedBatch staged, @Nullable RenamedSource source) {
    if (source == null || source.steps().isEmpty()) {
      return null;
    }
    List<Long> ends = staged.batch().replaces() ? List.of() : source.newEnds();
    List<Renaming> steps = source.steps();
    OverriddenIds.Answer named = overridden(staged.upload().dataset(), steps);
    Map<String, String> ids = newIds(steps, named.ids());
    // The decisions that an undo set aside get their id back once a record has freed it.
    List<String> aside =
        named.ids().stream()
            .filter(id -> id.endsWith(UNDONE))
            .map(id -> id.substring(0, id.length() - UNDONE.length()))
            .toList();
    Set<String> taken = taken(steps, aside);
    moved(steps, aside).keySet().stream()
        .filter(id -> !taken.contains(id))
        .forEach(id -> ids.put(id + UNDONE, id));
    return new RenamingChange(steps, ids, named.position(), ends.size() > MOST_ENDS ? null : ends);
  }

  /** The same for an undo. */
  @Nullable RenamingChange undoing(String dataset, String source) {
    List<Renaming> steps = inverses(dataset, source);
    try {
      return steps.isEmpty() ? null : undoing(dataset, steps);
    } catch (Failure failure) {
      // Nothing pins the tables, so a later batch may have freed them.
      throw inverses(dataset, source).equals(steps)
          ? failure
          : Failure.notNow(source + " changed while it was read");
    }
  }

  private List<Renaming> inverses(String dataset, String source) {
    return inverse(
        Stream.of(metadata.query(new UndoableRenamings(dataset, source)))
            .map(step -> step.renaming())
            .toList());
  }

  private RenamingChange undoing(String dataset, List<Renaming> steps) {
    OverriddenIds.Answer named = overridden(dataset, steps);
    Map<String, String> ids = newIds(steps, named.ids());
    // The renaming moved every decision off an id that it freed. So those on it now mean another
    // record, whether that one is live or not.
    ids.replaceAll((id, next) -> id.equals(next) ? id + UNDONE : next);
    return new RenamingChange(steps, ids, named.position(), List.of());
  }

  private OverriddenIds.Answer overridden(String dataset, List<Renaming> steps) {
    return metadata.query(new OverriddenIds(dataset, steps.getFirst().source()));
  }

  /** An id that only gets a record is there under itself. */
  private Map<String, String> newIds(List<Renaming> steps, List<String> named) {
    Map<String, String> ids = moved(steps, named);
    taken(steps, named.stream().filter(id -> !ids.containsKey(id)).toList())
        .forEach(resting -> ids.put(resting, resting));
    return ids;
  }

  /** Those of some ids that renamings give to a record. */
  private Set<String> taken(List<Renaming> steps, List<String> ids) {
    return moved(inverse(steps), ids).keySet();
  }

  /** The new ids of the records that have some ids. An id that one only passes through is none. */
  private Map<String, String> moved(List<Renaming> steps, List<String> ids) {
    Map<String, String> moved = Renaming.follow(steps, ids, storage.files());
    if (steps.size() > 1) {
      Map<String, String> back = Renaming.follow(inverse(steps), moved.values(), storage.files());
      moved.entrySet().removeIf(each -> !each.getKey().equals(back.get(each.getValue())));
    }
    return moved;
  }

  private static List<Renaming> inverse(List<Renaming> steps) {
    return steps.reversed().stream().map(Renaming::inverse).toList();
  }

  /** Null unless the batch replaces a dump that came with a table. */
  private Fingerprint.@Nullable WithTable replacedDump(StagedBatch staged) {
    String source = staged.batch().source();
    return source == null || !staged.batch().replaces()
        ? null
        : Fingerprint.WithTable.of(
            metadata.query(new LatestDumpDigest(staged.upload().dataset(), source)));
  }

  private RenamedSource open(StagedBatch staged, Snapshot before) {
    return new RenamedSource(
        workspace(storage.sink(staged.upload().id())),
        before,
        staged.batch(),
        HeldRecords.rowsOf(before),
        LackingRecords.endsOf(before, storage.files()).toSet());
  }

  private RenamedSource.Workspace workspace(FileSink sink) {
    return new RenamedSource.Workspace(storage.files(), sink, scratch, slots);
  }
}
