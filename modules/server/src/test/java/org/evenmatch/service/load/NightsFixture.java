package org.evenmatch.service.load;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotChanges;
import org.evenmatch.dataset.compact.Compaction;
import org.evenmatch.dataset.compact.CompactionFlow;
import org.evenmatch.dataset.compact.CompactionPlanner;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.IncrementalEntityFlow;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.match.AnalysisReport;
import org.evenmatch.match.IncrementalFlow;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.match.MatchResult;
import org.evenmatch.match.RandomCatalog;
import org.evenmatch.match.StoredResult;
import org.evenmatch.match.Warnings;
import org.evenmatch.metadata.Compactions;
import org.evenmatch.metadata.Kinship;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.ChangesBetween;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.metadata.run.FinishCompaction;
import org.evenmatch.metadata.run.StartCompaction;
import org.evenmatch.metadata.run.StartOnce;
import org.evenmatch.metadata.run.StartRun;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.result.PairScans;
import org.evenmatch.runtime.LocalRunner;
import org.evenmatch.task.Flow;

/** Plays jobs and compactions against the replicated state. Garbage goes at once. */
abstract class NightsFixture extends DatasetsFixture {
  /** All that a user can learn of a result. */
  record Answers(
      List<Object> report,
      SortedMap<Double, Long> scores,
      List<String> pairs,
      List<String> matches,
      Map<String, String> entities) {}

  IncrementalFlow.Limits limits = IncrementalFlow.Limits.DEFAULT;
  IncrementalEntityFlow.Limits entityLimits = IncrementalEntityFlow.Limits.DEFAULT;
  int workers = 2;
  private final Map<String, String> entityRuns = new HashMap<>();

  String start(String yaml, boolean builds) {
    JobSpec job = JobFile.parse(yaml);
    byte[] input = yaml.getBytes(StandardCharsets.UTF_8);
    return cluster
        .submit(
            new StartOnce(
                new StartRun("k" + keys++, "job", "d", false, input, 0),
                new Kinship(IncrementalFlow.family(job), IncrementalFlow.variant(job), builds),
                0L))
        .id();
  }

  String run(String yaml) {
    return finish(start(yaml, true));
  }

  String finish(String job) {
    finishAlone(job);
    findEntities(job);
    return job;
  }

  /** Commits a job without its entities. */
  MatchResult finishAlone(String job) {
    Flow flow = full(job);
    for (String id : info(job).inputRuns()) {
      flow = buildingOn(id, job, cluster.query(new ChangesBetween(id, job)));
    }
    commit(job, flow);
    tidy();
    return result(job);
  }

  Flow buildingOn(String parent, String job, SnapshotChanges changes) {
    return new IncrementalFlow(full(job), asParent(parent).changedBy(changes), limits);
  }

  /**
   * Builds on the parent's entities if they are kept, without the fallback that would hide a fault.
   */
  private void findEntities(String job) {
    String parent = result(job).origin().parent();
    List<String> inputs =
        Stream.ofNullable(entityRuns.get(parent))
            .filter(_ -> yaml(parent).equals(yaml(job)))
            .toList();
    String id =
        cluster.submit(new StartRun("e" + job, "entities", job, true, inputs, new byte[0], 0)).id();
    EntityFlow full = fullEntities(job, result(job));
    Flow flow = full;
    if (!inputs.isEmpty()) {
      var earlier =
          new IncrementalEntityFlow.Earlier(
              asParent(parent), overrides(parent), entities(parent), List.of(result(job)));
      flow = context -> new IncrementalEntityFlow(full, earlier, entityLimits).run(context);
    }
    commit(id, flow);
    entityRuns.put(job, id);
    tidy();
  }

  private EntityFlow fullEntities(String job, MatchResult result) {
    StoredResult stored = StoredResult.open(files, yaml(job), result);
    return new EntityFlow(
        snapshot(job),
        stored.manifest(),
        yaml(job),
        stored.lowestScore(stored.spec().threshold()),
        result.commonValues(),
        overrides(job));
  }

  private FileRef entities(String job) {
    return Wire.decode(info(entityRuns.get(job)).result(), FileRef.class);
  }

  private List<Decision> overrides(String job) {
    return List.of(cluster.query(new ListOverrides("d", job, null)));
  }

  private IncrementalFlow.Parent asParent(String job) {
    return new IncrementalFlow.Parent(job, yaml(job), result(job), snapshot(job));
  }

  void drop(String job) {
    entityRuns.remove(job);
    cluster.submit(new DropRun(job));
    tidy();
  }

  void compact() {
    Compaction plan =
        cluster.read(state -> CompactionPlanner.plan(Compactions.candidates(state, "d"), f -> f));
    long number = cluster.read(Compactions::started) + 1;
    if (plan.hasWork() && cluster.submit(new StartCompaction(number, "d", plan.encode(), 0))) {
      String id = cluster.read(Compactions::open).orElseThrow().id();
      commit(id, new CompactionFlow(plan));
      cluster.submit(new FinishCompaction(id));
      tidy();
    }
  }

  MatchResult result(String job) {
    return Wire.decode(info(job).result(), MatchResult.class);
  }

  Answers answers(String job) {
    return answers(job, result(job), entities(job));
  }

  /** Those of a full job on the same snapshot. */
  Answers expected(String job) {
    MatchResult result = (MatchResult) play("test", full(job)).result();
    return answers(job, result, (FileRef) play("test", fullEntities(job, result)).result());
  }

  private Answers answers(String job, MatchResult result, FileRef directory) {
    StoredResult stored = StoredResult.open(files, yaml(job), result);
    double threshold = stored.spec().threshold();

    EntitySet set = EntitySet.read(files, directory);
    Map<String, String> entities = new TreeMap<>();
    for (int part = 0; part < set.parts(); part++) {
      set.readPart(
          files,
          part,
          (ids, names) -> {
            for (int row = 0; row < ids.rows(); row++) {
              entities.merge(ids.text(row), names.text(row), (_, _) -> "twice");
            }
          });
    }
    AnalysisReport found = result.findings();
    return new Answers(
        List.of(
            found.records(),
            found.pairs(),
            found.fields(),
            found.rules(),
            Warnings.of(stored.spec(), found)),
        stored.scores(),
        pairs(stored, Double.NEGATIVE_INFINITY),
        pairs(stored, threshold),
        entities);
  }

  private List<String> pairs(StoredResult stored, double least) {
    List<String> pairs = new ArrayList<>();
    PairScans.read(
        PairScans.ofAll(stored.manifest().partsReaching(least), least),
        1,
        scan -> scan.run(files, stored::outcomes),
        stored.outcomes(),
        batch -> RandomCatalog.describe(batch, pairs));
    Collections.sort(pairs);
    return pairs;
  }

  private void commit(String id, Flow flow) {
    Flow.Commit commit = play(id, flow);
    CommitRun command =
        new CommitRun(
                id,
                0,
                Map.of(),
                commit.keep().stream()
                    .filter(file -> FileNames.owner(file.name()).equals(id))
                    .toList(),
                commit.keep().stream().map(FileRef::name).toList(),
                Wire.encode(commit.result()),
                RunFigures.NONE,
                0)
            .with(commit.lists());
    cluster.submit(cluster.read(command::abridged));
  }

  Flow.Commit play(String owner, Flow flow) {
    return new LocalRunner(
            new LocalRunner.Limits(workers, 1, 64 << 20),
            files,
            files.sink(owner),
            new PartitionStore("local", scratch.resolve("partitions"), 1L << 40))
        .run(flow, _ -> {})
        .commit();
  }

  private void tidy() {
    cluster.submit(new ReleaseBatches(List.of()));
    collect();
  }

  private MatchFlow full(String job) {
    return new MatchFlow(yaml(job), snapshot(job));
  }

  private Snapshot snapshot(String job) {
    return cluster.query(new PinnedSnapshot(job));
  }

  private String yaml(String job) {
    return new String(info(job).input(), StandardCharsets.UTF_8);
  }

  private RunInfo info(String job) {
    return cluster.read(state -> state.runs().get(job).info());
  }
}
