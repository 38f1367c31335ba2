package org.evenmatch.catalogue.history;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiFunction;
import org.evenmatch.catalogue.Archive;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueFile;
import org.evenmatch.catalogue.HistorySegment;
import org.evenmatch.catalogue.PublicationHistory;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.PublishedJob;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.jspecify.annotations.Nullable;

/**
 * Moves a catalogue's oldest recent publications into its archive, frees what the archive keeps no
 * more, and commits an {@link Archive.Fold}.
 *
 * @param snapshots gives the batches of some sources, or for null of all, that are kept with an
 *     edition
 * @param plain whether it must read no edition and no earlier segment, as after a loss
 */
public record ArchiveFlow(
    Catalogue catalogue,
    BiFunction<Catalogue.Kept, @Nullable Set<String>, Snapshot> snapshots,
    boolean plain,
    Limits limits)
    implements Flow {
  /**
   * When to fold, and how large its parts may be.
   *
   * @param recent a fold is due with more recent publications than this
   * @param stay so many stay recent, for the reads that hold nothing. It is at least 2.
   * @param step a publication with more changes keeps its table, and the edition before it
   * @param rewind a spare anchor is set after so many changes
   * @param segment no merge writes more rows
   */
  public record Limits(int recent, int stay, long step, long rewind, long segment) {
    public static final Limits DEFAULT = new Limits(16, 4, 20_000, 200_000, 1_000_000);
  }

  private static final int MOST_AT_ONCE = 64;

  /** The look-ups for one changed record take as long as scanning so many rows. */
  private static final long COST_IN_ROWS = 4_000;

  /** Whether a fold would move or free anything. */
  public static boolean isDue(Catalogue catalogue, Limits limits, FileSource files) {
    if (catalogue.publications().size() > limits.recent) {
      return true;
    }
    List<HistorySegment> segments = catalogue.history(files).segments();
    return !segments.equals(stillNeeded(segments, catalogue.archive()));
  }

  @Override
  public boolean startsSmall() {
    return true;
  }

  @Override
  public Commit run(FlowContext flow) {
    FileSource files = flow.files();
    PublicationHistory history = catalogue.history(files);
    List<CatalogueFile.Volume> volumes = history.volumes();
    List<HistorySegment> segments =
        new ArrayList<>(stillNeeded(history.segments(), catalogue.archive()));
    Set<String> shrunk = new TreeSet<>(volumes.isEmpty() ? Set.of() : volumes.getLast().shrunk());
    long sinceAnchor = volumes.isEmpty() ? 0 : volumes.getLast().sinceAnchor();

    List<PublicationInfo> recent = catalogue.publications();
    int count =
        recent.size() > limits.recent ? Math.min(MOST_AT_ONCE, recent.size() - limits.stay) : 0;
    List<PublishedChanges.Step> steps =
        history.steps(recent.getFirst().number(), recent.get(count).number());
    NavigableMap<Long, Catalogue.Kept> whole = catalogue.whole();
    List<Long> anchored = new ArrayList<>();
    List<Long> spare = new ArrayList<>();
    List<LocateImages.Wanted> imaged = new ArrayList<>();
    for (int at = 0; at < count; at++) {
      Catalogue.Kept edition = whole.get(recent.get(at).number());
      sinceAnchor += steps.get(at + 1).rows().rows();
      LocateImages.Wanted wanted =
          edition == null ? null : rewritten(edition, recent.get(at + 1), steps.get(at + 1), files);
      if (wanted == null) {
        anchored.add(recent.get(at).number());
        sinceAnchor = 0;
      } else {
        imaged.add(wanted);
        if (sinceAnchor > limits.rewind) {
          spare.add(recent.get(at).number());
          sinceAnchor = 0;
        }
      }
    }
    Iterator<List<StoredImages>> images = LocateImages.run(flow, "locate", imaged).iterator();
    List<SendPublication> group = new ArrayList<>();
    Saves saves = new Saves(flow, segments);
    for (int at = 0; at < count; at++) {
      PublicationInfo info = recent.get(at);
      Catalogue.Kept edition = whole.get(info.number());
      SendPublication.Next next =
          edition == null || anchored.contains(info.number())
              ? null
              : new SendPublication.Next(
                  steps.get(at + 1),
                  edition,
                  images.next(),
                  BandImages.tableOf(catalogue.edition(recent.get(at + 1).number())));
      HistorySegment.Entry entry = entry(history, info, edition);
      entry.sources().entrySet().stream()
          .filter(source -> source.getValue().removed() > 0)
          .forEach(source -> shrunk.add(source.getKey()));
      if (steps.get(at).rows().rows() <= limits.step) {
        group.add(new SendPublication(entry, steps.get(at), next));
      } else {
        saves.add(group, null);
        saves.add(List.of(new SendPublication(entry, null, next)), steps.get(at));
        group = new ArrayList<>();
      }
    }
    saves.add(group, null);
    List<FileRef> saved =
        saveVolumes(flow, volumes, new CatalogueFile.Volume(segments, shrunk, sinceAnchor));
    List<FileRef> keep = new ArrayList<>(FileRefs.in(saved, segments));
    keep.removeAll(Set.copyOf(FileRefs.in(catalogue.archive().volumes(), volumes, steps)));
    List<Long> numbers = recent.stream().limit(count).map(PublicationInfo::number).toList();
    return new Commit(
        new Archive.Fold(catalogue.archive().volumes(), saved, numbers, anchored, spare), keep);
  }

  private static List<HistorySegment> stillNeeded(List<HistorySegment> segments, Archive archive) {
    return segments.stream()
        .filter(each -> each.last() >= archive.oldest())
        .map(each -> each.last() < archive.rewindFrom() ? each.withoutImages() : each)
        .toList();
  }

  private static HistorySegment.Entry entry(
      PublicationHistory history, PublicationInfo info, Catalogue.@Nullable Kept edition) {
    PublishedJob job = edition == null ? null : edition.job();
    return new HistorySegment.Entry(
        info.archived(),
        history.sources(info),
        history.shapeOf(info.number()),
        job == null ? null : new PublishedJob(job.id(), job.position(), job.lastChange()));
  }

  /** Null unless images of its changed rows turn the next edition back into this one. */
  private LocateImages.@Nullable Wanted rewritten(
      Catalogue.Kept edition,
      PublicationInfo info,
      PublishedChanges.Step changes,
      FileSource files) {
    if (plain
        || info.reverts() != null
        || changes.rows().rows() > limits.step
        || !differInRowsOnly(edition, catalogue.edition(info.number()), files)) {
      return null;
    }
    Set<String> sources = info.sources(files).keySet();
    Snapshot pinned = snapshots.apply(edition, sources.contains("") ? null : sources);
    return LocateImages.Wanted.of(files, changes, edition.snapshot(files, pinned));
  }

  private static boolean differInRowsOnly(
      Catalogue.Kept one, Catalogue.Kept other, FileSource files) {
    PublishedEntities before = PublishedEntities.open(files, one);
    PublishedEntities after = PublishedEntities.open(files, other);
    return before.shape() != null
        && after.shape() != null
        && before.jobFile().equals(after.jobFile())
        && before.renamedIds().table().storedRows() == after.renamedIds().table().storedRows()
        && floor(one, files) == floor(other, files)
        && (BandImages.tableOf(one) == null) == (BandImages.tableOf(other) == null);
  }

  private static long floor(Catalogue.Kept edition, FileSource files) {
    return Objects.requireNonNull(edition.times()).open(files).floor();
  }

  /**
   * The segments that will never merge again are listed apart, so that a fold seldom lists them.
   */
  private List<FileRef> saveVolumes(
      FlowContext flow, List<CatalogueFile.Volume> before, CatalogueFile.Volume all) {
    List<HistorySegment> segments = all.segments();
    int closed = segments.size();
    while (closed > 0 && isOpen(segments.get(closed - 1))) {
      closed--;
    }
    List<FileRef> saved = new ArrayList<>();
    if (closed > 0) {
      CatalogueFile.Volume older =
          new CatalogueFile.Volume(segments.subList(0, closed), Set.of(), 0);
      boolean same = before.size() > 1 && before.getFirst().equals(older);
      saved.add(same ? catalogue.archive().volumes().getFirst() : older.save(flow.sink()));
    }
    List<HistorySegment> open = segments.subList(closed, segments.size());
    saved.add(new CatalogueFile.Volume(open, all.shrunk(), all.sinceAnchor()).save(flow.sink()));
    return saved;
  }

  /** No segment spans much over a day, as it is freed only as a whole. */
  private boolean isOpen(HistorySegment segment) {
    return segment.reversed() == null
        && 2 * segment.weight() < limits.segment
        && catalogue.publications().getFirst().time() - segment.time() < Catalogue.DAY_MILLIS;
  }

  /** Appends new segments, each merged with those before it that are no larger. */
  private final class Saves {
    private final FlowContext flow;
    private final PublishStages stages;
    private final List<HistorySegment> segments;

    Saves(FlowContext flow, List<HistorySegment> segments) {
      this.flow = flow;
      this.segments = segments;
      stages = new PublishStages(flow, 0);
    }

    void add(List<SendPublication> group, PublishedChanges.@Nullable Step large) {
      if (group.isEmpty()) {
        return;
      }
      PublicationInfo first = group.getFirst().entry().info();
      long rows =
          group.stream()
              .mapToLong(each -> 1 + (each.own() == null ? 0 : each.own().rows().rows()))
              .sum();
      stages.expect(COST_IN_ROWS * rows);
      Stage<Long> sent =
          stages.scanSpans(
              "send-" + first.number(),
              Long.class,
              group.size(),
              COST_IN_ROWS * rows,
              LayeredTable.EMPTY,
              (task, _) -> group.get(task),
              _ -> List.of());
      long weight = sent.await().stream().mapToLong(Stage.Accepted::summary).sum();
      List<HistorySegment> earlier = new ArrayList<>();
      while (large == null
          && !plain
          && !segments.isEmpty()
          && isOpen(segments.getLast())
          && segments.getLast().weight() <= weight) {
        weight += segments.getLast().weight();
        earlier.addFirst(segments.removeLast());
      }
      Archive archive = catalogue.archive();
      Task<SaveSegment.Saved> save =
          PublishStages.task(
              new SaveSegment(earlier, archive.oldest(), archive.rewindFrom()),
              List.of(new Input(sent.name(), 0, sent.size(), 0, SendPublication.TABLES)),
              flow.workers().getFirst().id(),
              4 * weight);
      List<SortedTable> tables =
          flow.submit("save-" + first.number(), SaveSegment.Saved.class, List.of(save))
              .await()
              .getFirst()
              .summary()
              .tables();
      segments.add(
          new HistorySegment(
              earlier.isEmpty() ? first.number() : earlier.getFirst().first(),
              group.getLast().entry().info().number(),
              earlier.isEmpty() ? first.time() : earlier.getFirst().time(),
              tables.get(SendPublication.ENTRIES),
              large == null ? tables.get(SendPublication.CHANGES) : large.rows(),
              large == null ? null : large.reversed(),
              HistorySegment.Images.of(tables.subList(SendPublication.IMAGES, tables.size()))));
    }
  }
}
