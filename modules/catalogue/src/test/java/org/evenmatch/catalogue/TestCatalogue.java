package org.evenmatch.catalogue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.catalogue.history.ArchiveFlow;
import org.evenmatch.catalogue.history.RevertFlow;
import org.evenmatch.catalogue.legacy.LastMembersFlow;
import org.evenmatch.catalogue.publish.EarlyComparison;
import org.evenmatch.catalogue.publish.OldIds;
import org.evenmatch.catalogue.publish.PublishFlow;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.entity.Books;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.IncrementalEntityFlow;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.StoredResult;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.Manifest;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.table.FoldedLayers;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/** A catalogue in memory. Records whose values start with the same six characters are an entity. */
final class TestCatalogue {
  private static final String JOB =
      """
      dataset: d
      fields: {group: {from: v, normalize: [{prefix: 6}]}}
      blocking: [[group]]
      threshold: 1
      compare: [{field: group, levels: [{exact: true, weight: 5}]}]
      """;

  final MemoryFiles files = new MemoryFiles();
  final SortedMap<String, String> live = new TreeMap<>();
  Catalogue catalogue = Catalogue.empty("d");

  /** For the first publication. */
  @Nullable OldIds oldIds;

  /** How all flows but those of jobs and entities read the files. */
  FileSource source = files;

  int anewEvery = 4;
  FoldedLayers folds = FoldedLayers.NEVER;

  /** What the last publication's own run read, saved and ran. */
  Cost cost = new Cost(0, 0, 0, 0);

  record Cost(long bytesRead, long bytesSaved, int files, int tasks) {}

  /** If not null, a publication compares all records only with this earlier one. */
  @Nullable Long comparedWith;

  private final Map<FileRef, List<FileRef>> shelved = new HashMap<>();
  private final Path scratch;
  private @Nullable FileRef entities;
  private final long taskMemory;
  private final List<Batch> batches = new ArrayList<>();
  private final Map<String, Snapshot> snapshots = new HashMap<>();
  final Map<FileRef, List<FileRef>> listed = new HashMap<>();
  private final Map<FileRef, String> pins = new HashMap<>();
  private IncrementalFlow.@Nullable Parent parent;
  private final List<Renaming> renamings = new ArrayList<>();
  private final Map<String, Integer> renamingsSeen = new HashMap<>();

  TestCatalogue(Path scratch, long taskMemory) {
    this.scratch = scratch;
    this.taskMemory = taskMemory;
  }

  static TestSnapshots.Row row(String id, int group, int content) {
    return new TestSnapshots.Row(id, (100_000 + group) + "-" + content);
  }

  /** The ids start with the source. A row without a value is a deletion. */
  void load(@Nullable String source, List<TestSnapshots.Row> rows) {
    batches.add(TestSnapshots.batch(files, scratch, source, false, rows, 10_000));
    rows.forEach(row -> live.compute(row.id(), (_, _) -> row.value()));
  }

  /** Replaces a source by one record, which has a further field. */
  void replace(String source, TestSnapshots.Row row, String field) {
    batches.removeIf(batch -> source.equals(batch.source()));
    Column value = Column.of(List.of(List.of(row.value())));
    Column id = Column.of(List.of(List.of(row.id())));
    try (BatchWriter writer = new BatchWriter(files, scratch, 1)) {
      writer.accept(new RecordChunk(id, Map.of("v", value, field, value), new BitSet()));
      batches.add(writer.finish(source, true));
    }
    live.put(row.id(), row.value());
  }

  /** Puts an empty batch with some fields before all others, as a source's dump can. */
  void nameFirst(String... fields) {
    Map<String, Long> sizes = new LinkedHashMap<>();
    Stream.of(fields).forEach(field -> sizes.put(field, 0L));
    batches.addFirst(new Batch("named", false, List.of(), List.of(), null, 0, sizes, 0, 0, 0));
  }

  /** Gives live records of a source new ids, all at once. */
  void rename(String source, Map<String, String> ids) {
    Renaming.Writer table = new Renaming.Writer(files);
    ids.forEach(table);
    renamings.add(table.finish(source));
    List<TestSnapshots.Row> rows = new ArrayList<>();
    ids.keySet().forEach(id -> rows.add(new TestSnapshots.Row(id, null)));
    ids.forEach((id, next) -> rows.add(new TestSnapshots.Row(next, live.get(id))));
    load(source, rows);
  }

  Collection<List<String>> entities() {
    return live.keySet().stream()
        .collect(Collectors.groupingBy(id -> live.get(id).substring(0, 6)))
        .values();
  }

  /** Gives a latest edition of format 6 its last members, as a node does to publish or revert. */
  void findLastMembers() {
    if (catalogue.hasPublications() && !latest().hasLastMembers()) {
      FileRef layer =
          (FileRef)
              run(new LastMembersFlow(catalogue.editions().getFirst(), catalogue.publications()));
      listed.put(
          layer,
          FileRefs.in(layer, CatalogueFile.read(files, layer, CatalogueFile.Withdrawals.class)));
      become(catalogue.withLayer(layer));
    }
  }

  void publish(double maxChurn) {
    findLastMembers();
    Snapshot snapshot = new Snapshot(List.copyOf(batches));
    LocalFlows roomy = new LocalFlows(2, files);
    MatchFlow full = new MatchFlow(JOB, JobFile.parse(JOB), snapshot);
    MatchResult result =
        (MatchResult)
            roomy.run(parent == null ? full : new IncrementalFlow(full, parent)).commit().result();
    StoredResult stored = StoredResult.open(files, JOB, result);
    Manifest manifest = stored.manifest();
    EntityFlow all = new EntityFlow(snapshot, manifest, JOB, 1, List.of());
    // Entities that are found anew make the publication compare all records.
    Flow ofEntities =
        result.origin().parent() == null || snapshots.size() % anewEvery == 0
            ? all
            : new IncrementalEntityFlow(
                    all,
                    new IncrementalEntityFlow.Earlier(parent, List.of(), entities, List.of(result)))
                .following(folds);
    entities = (FileRef) roomy.run(ofEntities).commit().result();
    PublishFlow.Previous previous =
        catalogue.editions().stream()
            .findFirst()
            .map(
                kept ->
                    new PublishFlow.Previous(
                        kept,
                        snapshotOf(kept),
                        true,
                        true,
                        renamings.subList(renamingsSeen.get(kept.job().id()), renamings.size()),
                        null,
                        compareEarly()))
            .orElse(null);
    // The issues pass the lengths of one and two bytes.
    int issue = 60 * (snapshots.size() + 1);
    PublishedJob job =
        new PublishedJob("job-" + issue, batches.size(), batches.size(), PublishedKeys.of(stored));
    snapshots.put(job.id(), snapshot);
    renamingsSeen.put(job.id(), renamings.size());
    parent = new IncrementalFlow.Parent(job.id(), JOB, result, snapshot);
    Flow flow =
        new PublishFlow(issue, JOB, snapshot, entities, previous)
            .following(folds, null)
            .importing(previous == null ? oldIds : null);
    Cost before = new Cost(files.bytesRead(), files.bytesStored(), files.names().size(), 0);
    AtomicInteger tasks = new AtomicInteger();
    Object made =
        run(context -> flow.run(Books.watched(context, stage -> tasks.addAndGet(stage.size()))));
    PreparedEdition next =
        made instanceof PublishFlow.Imported imported ? imported.orThrow() : (PreparedEdition) made;
    cost =
        new Cost(
            files.bytesRead() - before.bytesRead,
            files.bytesStored() - before.bytesSaved,
            files.names().size() - before.files,
            tasks.get());
    next.files(files)
        .forEach(
            (list, named) ->
                listed.put(
                    list,
                    named.stream()
                        .flatMap(file -> shelved.getOrDefault(file, List.of(file)).stream())
                        .toList()));
    become(catalogue.publish(job, next, maxChurn, 0, files));
  }

  private @Nullable EarlyComparison compareEarly() {
    if (comparedWith == null) {
      return null;
    }
    Flow first = EarlyComparison.flow(entities, catalogue.edition(comparedWith));
    return (EarlyComparison) run(((EarlyComparison) run(first)).upTo(catalogue, comparedWith));
  }

  /** Runs a flow in this catalogue's task memory, and returns its result. */
  Object run(Flow flow) {
    Flow.Commit commit = new LocalFlows(3, taskMemory, source, files).run(flow).commit();
    commit.lists().forEach((list, named) -> shelved.put(list, FileRefs.in(list, named)));
    return commit.result();
  }

  /** Those of the latest entities, and of the publication. */
  List<LayeredTable> tables() {
    return Stream.concat(
            EntitySet.read(files, entities).tables().list().stream(), latest().tables().stream())
        .toList();
  }

  Snapshot publishedSnapshot() {
    return snapshotOf(catalogue.editions().getFirst());
  }

  Snapshot snapshotOf(Catalogue.Kept edition) {
    return edition.snapshot(files, pinned(edition));
  }

  Snapshot pinned(Catalogue.Kept edition) {
    return snapshots.get(pins.getOrDefault(edition.file(), edition.job().id()));
  }

  /** Folds publications into the archive, if that is due. */
  void archive(ArchiveFlow.Limits limits) {
    if (ArchiveFlow.isDue(catalogue, limits, files)) {
      Archive.Fold fold =
          (Archive.Fold) run(new ArchiveFlow(catalogue, (kept, _) -> pinned(kept), false, limits));
      listed.putAll(fold.files(files));
      become(catalogue.folded(fold).orElseThrow());
    }
  }

  void revertTo(long number) {
    Catalogue.Kept origin = catalogue.edition(catalogue.originOf(number));
    PreparedRevert next = (PreparedRevert) run(new RevertFlow(catalogue, number, this::pinned));
    pins.put(next.edition().file(), pins.getOrDefault(origin.file(), origin.job().id()));
    listed.putAll(next.files(files));
    become(catalogue.revertTo(catalogue.history(files).get(number), next, 0));
  }

  /** Loses all files that the next catalogue does not keep. */
  void become(Catalogue next) {
    catalogue = next;
    Set<FileRef> kept = kept();
    listed.values().stream()
        .flatMap(List::stream)
        .filter(file -> !kept.contains(file))
        .forEach(file -> files.lose(file.name()));
  }

  Set<FileRef> kept() {
    return catalogue.files().stream()
        .map(file -> listed.getOrDefault(file, List.of()))
        .flatMap(List::stream)
        .collect(Collectors.toSet());
  }

  PublishedEntities latest() {
    return PublishedEntities.open(files, catalogue.editions().getFirst());
  }

  List<RecordChange> changes(long since) {
    List<RecordChange> found = new ArrayList<>();
    PublishedChanges changes =
        PublishedChanges.between(files, catalogue, since, catalogue.latest().number());
    IntStream.range(0, 3)
        .forEach(part -> changes.forEach(files, HashSpan.part(part, 3), found::add));
    return found;
  }
}
