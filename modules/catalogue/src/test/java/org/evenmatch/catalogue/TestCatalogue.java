package org.evenmatch.catalogue;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.catalogue.publish.PublishFlow;
import org.evenmatch.catalogue.table.HashSpan;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.StoredResult;
import org.evenmatch.result.Manifest;
import org.evenmatch.runtime.LocalFlows;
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

  private final Path scratch;
  private final long taskMemory;
  private final List<Batch> batches = new ArrayList<>();
  private final Map<String, Snapshot> snapshots = new HashMap<>();
  final Map<FileRef, List<FileRef>> listed = new HashMap<>();
  private IncrementalFlow.@Nullable Parent parent;

  TestCatalogue(Path scratch, long taskMemory) {
    this.scratch = scratch;
    this.taskMemory = taskMemory;
  }

  static TestSnapshots.Row row(String id, int group, int content) {
    return new TestSnapshots.Row(id, (100_000 + group) + "-" + content);
  }

  /** The ids start with the source. A row without a value is a deletion. */
  void load(String source, List<TestSnapshots.Row> rows) {
    batches.add(TestSnapshots.batch(files, scratch, source, false, rows, 10_000));
    rows.forEach(row -> live.compute(row.id(), (_, _) -> row.value()));
  }

  Collection<List<String>> entities() {
    return live.keySet().stream()
        .collect(Collectors.groupingBy(id -> live.get(id).substring(0, 6)))
        .values();
  }

  void publish(double maxChurn) {
    Snapshot snapshot = new Snapshot(List.copyOf(batches));
    LocalFlows roomy = new LocalFlows(2, files);
    MatchFlow full = new MatchFlow(JOB, JobFile.parse(JOB), snapshot);
    MatchResult result =
        (MatchResult)
            roomy.run(parent == null ? full : new IncrementalFlow(full, parent)).commit().result();
    StoredResult stored = StoredResult.open(files, JOB, result);
    Manifest manifest = stored.manifest();
    FileRef entities =
        (FileRef)
            roomy.run(new EntityFlow(snapshot, manifest, JOB, 1, List.of())).commit().result();
    PublishFlow.Previous previous =
        catalogue.editions().stream()
            .findFirst()
            .map(
                kept ->
                    new PublishFlow.Previous(
                        kept, snapshots.get(kept.job().id()), true, true, catalogue.publications()))
            .orElse(null);
    // The issues pass the lengths of one and two bytes.
    int issue = 60 * (snapshots.size() + 1);
    PublishedJob job =
        new PublishedJob("job-" + issue, batches.size(), batches.size(), PublishedKeys.of(stored));
    snapshots.put(job.id(), snapshot);
    parent = new IncrementalFlow.Parent(job.id(), JOB, result, snapshot);
    PreparedEdition next =
        (PreparedEdition)
            run(new PublishFlow(issue, JOB, snapshot, entities, job.keys(), previous));
    listed.putAll(next.files(files));
    become(catalogue.publish(job, next, maxChurn, 0, files));
  }

  /** Runs a flow in this catalogue's task memory, and returns its result. */
  Object run(Flow flow) {
    return new LocalFlows(3, taskMemory, files).run(flow).commit().result();
  }

  Snapshot publishedSnapshot() {
    return snapshots.get(catalogue.editions().getFirst().job().id());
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
