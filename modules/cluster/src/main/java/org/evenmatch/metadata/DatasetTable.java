package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.BatchList.Entry;
import org.evenmatch.metadata.ChangeOrder.Mark;
import org.evenmatch.metadata.legacy.OldKeyHistories;
import org.jspecify.annotations.Nullable;

/**
 * Data sets, their batches, and the snapshots that runs pin.
 *
 * <p>Every change takes the next number of one sequence. A batch records the numbers at which it
 * came and went, so a pin is only a name and a number.
 */
public final class DatasetTable extends OldKeyHistories.OfDatasets {
  /** An upload must open within so many changes after its id was made. */
  static final long OPENING_CHANGES = 50_000;

  private static final int GAPS_KEPT = 1000;

  /** A load or delete in progress. Its id owns its files. */
  public record Upload(String id, String dataset, String key, String node) {}

  /**
   * {@code lastChange} is the number of the data set's last change by then; null before format 6.
   */
  public record Pin(String dataset, long sequence, @Nullable Long lastChange) {}

  @JsonProperty private long sequence;

  /**
   * The numbers that starts have left out. Those that users know batches by go on without a gap.
   */
  @JsonProperty private long skipped;

  /** The ranges of those numbers, each from its first to the one after its last. */
  @JsonProperty private final TreeMap<Long, Long> gaps = new TreeMap<>();

  @JsonProperty private final TreeMap<String, BatchList> entries = new TreeMap<>();
  @JsonProperty private final TreeMap<String, Pin> pins = new TreeMap<>();
  @JsonProperty private final TreeMap<String, Upload> uploads = new TreeMap<>();

  /** The sequence at which each open upload began. */
  @JsonProperty private final TreeMap<String, Long> starts = new TreeMap<>();

  @JsonProperty private final ChangeOrder order = new ChangeOrder();

  /** The same for only those changes that may remove records. */
  @JsonProperty private final ChangeOrder removals = new ChangeOrder();

  /** The same for overrides, by the sources of their records. */
  @JsonProperty private final ChangeOrder overridden = new ChangeOrder();

  /** The open uploads that were overtaken, and wait for their clients to confirm them. */
  @JsonProperty private final TreeMap<String, StagedBatch> staged = new TreeMap<>();

  /** Whether a pin or a batch has gone since the last {@link #releaseUnneeded}. */
  @JsonProperty private boolean mayRelease;

  @JsonProperty private final OverrideTable overrides = new OverrideTable();
  @JsonProperty private final RenamingLog renamings = new RenamingLog(Map.of());
  @JsonProperty private final ProgressTable progress = new ProgressTable(Map.of());

  /** Fixes a run's snapshot. Only the first call counts. */
  public void pin(String dataset, String runId) {
    if (!pins.containsKey(runId)) {
      requireKnown(dataset);
      pins.put(runId, new Pin(dataset, sequence, order.lastApplied(dataset)));
    }
  }

  /** Keeps, under a further id, a snapshot that was pinned when this command began. */
  public void pin(String id, Pin pin) {
    pins.put(id, pin);
  }

  public Optional<Pin> pinOf(String id) {
    return Optional.ofNullable(pins.get(id));
  }

  /** The id under which an upload of dumps pins the batches whose files it may list. */
  public static String heldPin(String upload) {
    return upload + "/held";
  }

  public Pin requirePin(String id) {
    return pinOf(id)
        .orElseThrow(() -> Failure.notFound("the records of " + id + " are no longer kept"));
  }

  /** Lets a run's snapshot go. The leader then releases the batches that nothing else needs. */
  public void unpin(String runId) {
    Pin pin = pins.remove(runId);
    mayRelease |= pin != null && batches(pin.dataset()).anyRemoved();
    mayRelease |= pin != null && !renamings.of(pin.dataset()).isEmpty();
    if (pin != null) {
      releaseOverrides();
    }
  }

  public OverrideTable overrides() {
    return overrides;
  }

  public ProgressTable progress() {
    return progress;
  }

  public RenamingLog renamings() {
    return renamings;
  }

  /**
   * Renames them as part of the latest change, which overtakes any that a node has checked by the
   * old ids.
   */
  void renameOverrides(String dataset, LongConsumer renaming) {
    order.note(overridesOf(dataset), null, new Mark(sequence - 1, sequence));
    renaming.accept(sequence);
    releaseOverrides();
  }

  /**
   * The name under which the order of changes has a data set's overrides, which change no record.
   */
  public static String overridesOf(String dataset) {
    return "overrides of " + dataset;
  }

  public void releaseOverrides() {
    overrides.releaseUnneeded(dataset -> pinned(dataset, _ -> true));
  }

  /** The snapshot that a run pinned, with its files' current holders. */
  public Snapshot snapshot(String runId, FileTable files) {
    return snapshot(runId, _ -> true, files);
  }

  /** The files of a run's own snapshot, if it has one, with their current holders. */
  public List<FileRef> pinnedFiles(String runId, FileTable files) {
    return pins.containsKey(runId)
        ? snapshot(runId, files).batches().stream()
            .flatMap(batch -> batch.files().stream())
            .distinct()
            .toList()
        : List.of();
  }

  public Snapshot snapshot(String runId, Predicate<Batch> wanted, FileTable files) {
    return snapshot(requirePin(runId), wanted, files);
  }

  public boolean contains(String dataset) {
    return batches(dataset).anyCurrent();
  }

  public List<Upload> uploads() {
    return List.copyOf(uploads.values());
  }

  public boolean mayRelease() {
    return mayRelease;
  }

  /** The number of batches that data sets, pins and undos keep. */
  public long keptBatches() {
    return entries.values().stream().mapToLong(list -> list.all().size()).sum();
  }

  /** The different field names in all batches that are kept. */
  public Stream<String> fieldNames() {
    Set<List<String>> lists = Collections.newSetFromMap(new IdentityHashMap<>());
    entries
        .values()
        .forEach(list -> list.all().forEach(entry -> lists.add(entry.batch().fields())));
    return lists.stream().flatMap(List::stream).distinct();
  }

  public List<String> names() {
    return entries.keySet().stream().filter(this::contains).toList();
  }

  public Stream<Entry> current(String dataset) {
    return all(dataset).stream().filter(Entry::current);
  }

  public void requireKnown(String dataset) {
    if (!contains(dataset)) {
      throw Failure.notFound("there is no data set named " + dataset);
    }
  }

  public long sequence() {
    return sequence;
  }

  void skipPositionsTo(long position) {
    long gap = Math.max(0, position - sequence);
    if (gap > 0) {
      // Before format 6 no gaps were kept, and no client holds a position of that time.
      gaps.put(gaps.isEmpty() && skipped > 0 ? 0 : sequence + 1, sequence + gap);
    }
    if (gaps.size() > GAPS_KEPT) {
      // The positions between the two oldest are refused from now on, which is safe.
      long first = gaps.pollFirstEntry().getKey();
      gaps.put(first, gaps.pollFirstEntry().getValue());
    }
    skipped += gap;
    sequence += gap;
  }

  public boolean hadPosition(long position) {
    Map.Entry<Long, Long> gap = gaps.floorEntry(position);
    return position <= sequence && (gap == null || position >= gap.getValue());
  }

  long batchNumber() {
    return sequence - skipped;
  }

  /**
   * Whether a change that concerns a source, or for null the data set, has taken effect and may
   * have begun after the sequence was at a number. A number that was never reached proves nothing.
   */
  public boolean overtaken(String dataset, @Nullable String source, long position) {
    return position > sequence
        || order.of(dataset, source).began() >= position
        || overriddenSince(dataset, source, position);
  }

  /** The same for only the overrides of its records. */
  public boolean overriddenSince(String dataset, @Nullable String source, long position) {
    return overridden.of(dataset, source).began() >= position;
  }

  /** Notes that the latest change is an override of a source's records, or for null of any. */
  public void noteOverride(String dataset, @Nullable String source) {
    overridden.note(dataset, source, new Mark(sequence - 1, sequence));
  }

  /** The same for a change that may have removed records. */
  public boolean overtakenByRemoval(String dataset, @Nullable String source, long position) {
    return removals.of(dataset, source).began() >= position;
  }

  /** Whether any change that concerns it has taken effect since, whenever that began. */
  public boolean changedSince(String dataset, @Nullable String source, long position) {
    return changedAt(dataset, source) > position;
  }

  public long changedAt(String dataset, @Nullable String source) {
    return order.of(dataset, source).applied();
  }

  /** Before format 4, only this was kept of the order. */
  @JsonProperty("latestStarts")
  void restoreLatestStarts(Map<String, Long> latest) {
    latest.forEach((dataset, began) -> order.note(dataset, null, new Mark(began, began + 1)));
  }

  public @Nullable StagedBatch staged(String upload) {
    return staged.get(upload);
  }

  public void stage(StagedBatch batch) {
    staged.put(batch.upload().id(), batch);
  }

  public void requireOpen(Upload upload) {
    if (!uploads.containsKey(upload.id())) {
      throw Failure.notNow("the cluster lost touch with this upload and gave it up; send it again");
    }
  }

  /** Lets an upload write files. With {@code pinned} it also holds the data set as it is now. */
  public void begin(Upload upload, boolean pinned, FileTable files) {
    if (files.isClosed(upload.id())) {
      return;
    }
    if (pinned) {
      pin(upload.dataset(), upload.id());
    }
    files.open(upload.id());
    uploads.put(upload.id(), upload);
    starts.putIfAbsent(upload.id(), sequence);
  }

  /** Gives up an upload that has not been committed, so that it never will be. */
  public void abandon(String upload, FileTable files) {
    files.close(upload, List.of());
    forget(upload);
  }

  /** Removes the batches that were confirmed up to a number, so that a repeat spares later ones. */
  public void drop(String dataset, long upTo) {
    advance(dataset, null, sequence, true);
    batches(dataset).remove(entry -> entry.added() <= upTo, sequence);
    progress.drop(dataset);
    mayRelease = true;
  }

  /** Ends a data set's overrides, as part of the latest change. */
  public void dropOverrides(String dataset) {
    overrides.drop(dataset, sequence);
    releaseOverrides();
  }

  /** Takes back a source's latest batch, and returns it. A refusal changes nothing. */
  public Entry undo(String dataset, String source, boolean keepsFields) {
    requireKnown(dataset);
    Entry undone = batches(dataset).toUndo(source);
    advance(dataset, source, sequence, true);
    batches(dataset).undo(undone, sequence, batchNumber(), keepsFields);
    progress.undo(dataset, source, sequence);
    mayRelease = true;
    return undone;
  }

  /** Releases the files of removed batches that neither a pin nor an undo needs. */
  public void releaseUnneeded(FileTable files) {
    releaseUnneeded(Set.of(), files);
  }

  /** The same, and also those of some other files that no listed batch uses. Returns all. */
  public Set<String> releaseUnneeded(Set<String> others, FileTable files) {
    Set<String> names = new HashSet<>(others);
    Map<String, List<String>> released = new TreeMap<>();
    Set<String> published = new HashSet<>();
    entries.forEach(
        (dataset, list) -> {
          List<Entry> taken = list.takeUnneeded(pinned(dataset, _ -> true));
          released.put(dataset, taken.stream().flatMap(Entry::fileNames).distinct().toList());
          if (!taken.isEmpty() && !contains(dataset)) {
            // An older log may have an earlier publication, which nobody has dropped.
            NavigableSet<Long> publications = pinned(dataset, Reference::isPin);
            taken.stream()
                .filter(entry -> publications.ceiling(entry.added()) != null)
                .flatMap(Entry::fileNames)
                .forEach(published::add);
          }
        });
    for (String dataset : List.copyOf(renamings.all().keySet())) {
      List<String> tables =
          renamings.takeUnneeded(dataset, pinned(dataset, _ -> true), batches(dataset));
      released.merge(
          dataset, tables, (own, more) -> Stream.concat(own.stream(), more.stream()).toList());
    }
    released.values().forEach(names::addAll);
    entries.values().removeIf(list -> list.all().isEmpty());
    if (!names.isEmpty()) {
      // Batches share packs.
      entries.values().stream()
          .flatMap(list -> list.all().stream())
          .forEach(entry -> entry.fileNames().forEach(names::remove));
      released.forEach(
          (dataset, own) -> {
            Stream<String> unused = own.stream().filter(names::contains);
            if (contains(dataset)) {
              files
                  .held()
                  .hold(dataset, unused.flatMap(name -> files.find(name).stream()).toList());
            } else {
              files.holdDropped(dataset, unused.toList(), published);
            }
          });
      names.forEach(files::discard);
    }
    mayRelease = false;
    return names;
  }

  /** The numbers at which some of the pins hold a data set. */
  NavigableSet<Long> pinned(String dataset, Predicate<String> which) {
    return pins.entrySet().stream()
        .filter(pin -> pin.getValue().dataset().equals(dataset) && which.test(pin.getKey()))
        .map(pin -> pin.getValue().sequence())
        .collect(Collectors.toCollection(TreeSet::new));
  }

  /** The data sets that have batches, dropped ones that are still pinned included. */
  public Set<String> stored() {
    return entries.keySet();
  }

  public BatchList batches(String dataset) {
    return entries.getOrDefault(dataset, new BatchList());
  }

  /** Takes a number for a compaction, which changes no data set's records. */
  public long nextForCompaction() {
    return ++sequence;
  }

  public void advance(String dataset, @Nullable String source, long start, boolean removes) {
    Mark mark = new Mark(start, ++sequence);
    order.note(dataset, source, mark);
    if (removes) {
      removals.note(dataset, source, mark);
    }
  }

  /** The sequence at which an open upload began. */
  public long startOf(String upload) {
    return starts.getOrDefault(upload, sequence);
  }

  /** Adds to a data set, which may be new. The addition tells whether it has removed any batch. */
  void addTo(String dataset, Predicate<BatchList> addition) {
    mayRelease |= addition.test(entries.computeIfAbsent(dataset, _ -> new BatchList()));
  }

  void forget(String upload) {
    uploads.remove(upload);
    starts.remove(upload);
    staged.remove(upload);
    unpin(upload);
    unpin(heldPin(upload));
  }

  private Snapshot snapshot(Pin pin, Predicate<Batch> wanted, FileTable files) {
    return withHolders(pinned(pin).filter(wanted).toList(), files);
  }

  public List<Batch> pinned(String runId) {
    return pinned(requirePin(runId)).toList();
  }

  private Stream<Batch> pinned(Pin pin) {
    return all(pin.dataset()).stream()
        .filter(entry -> entry.inSnapshot(pin.sequence()))
        .map(Entry::batch);
  }

  public static Snapshot withHolders(List<Batch> batches, FileTable files) {
    return new Snapshot(
        batches.stream()
            .map(batch -> batch.withFiles(file -> files.find(file.name()).orElse(file)))
            .toList());
  }

  private List<Entry> all(String dataset) {
    return batches(dataset).all();
  }
}
