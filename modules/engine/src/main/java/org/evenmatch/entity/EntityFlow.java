package org.evenmatch.entity;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Segment;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotParts;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;

/**
 * Finds a result's entities and commits them as an {@link EntitySet}: the {@link Components} of its
 * matches, of which the {@link ComponentSplitter} then splits those that break one of the job's
 * rules.
 */
public record EntityFlow(
    Snapshot snapshot, Manifest manifest, String jobFile, double minScore, List<Decision> overrides)
    implements Flow {
  private static final int PAGE_ROWS = 2048;

  /** The flow of a job without overrides. */
  public EntityFlow(Snapshot snapshot, Manifest manifest, String jobFile, double minScore) {
    this(snapshot, manifest, jobFile, minScore, List.of());
  }

  /**
   * The revision of the algorithm that finds a job's entities. It rises whenever the same result
   * would give other entities, so that stored ones are computed again.
   *
   * <p>Connected components have never changed. Revision 1 of the rules split large components
   * otherwise.
   */
  public static int revision(JobSpec job) {
    return job.entities().equals(EntityRules.NONE) ? 1 : 2;
  }

  @Override
  public Commit run(FlowContext flow) {
    flow.phase("scan");
    JobSpec job = JobFile.parse(jobFile);
    ActiveOverrides active = new ActiveOverrides(flow, snapshot, overrides);
    boolean ruled = active.parts() || !job.entities().equals(EntityRules.NONE);
    List<SnapshotParts.Placed> parts = SnapshotParts.plan(flow, snapshot, Set.of());
    long records = parts.stream().mapToLong(placed -> placed.part().rows()).sum();
    ContractionLimits sizes =
        flow.decide(
            "entity-sizes",
            ContractionLimits.class,
            () -> ContractionLimits.of(snapshot, flow.workers(), ruled));
    Homes homes = sizes.homes(records);
    EntityJob.Shared shared = new EntityJob.Shared(jobFile, minScore, !manifest.reproducible(job));
    Components components =
        new Components(
            flow, sizes, homes, records, scan(flow, shared, parts, active, ruled, homes, sizes));
    List<List<FlowContext.Route>> splits = List.of();
    if (ruled) {
      EntityJob.share(flow, shared);
      splits =
          new ComponentSplitter(flow, components, parts)
              .run(manifest, job, minScore, active.byHome(homes));
    }
    flow.phase("save");
    return save(flow, components, splits, records);
  }

  /** One stage sends both the stars and the records to the homes, so they share one exchange. */
  private Stage<LevelOutput> scan(
      FlowContext flow,
      EntityJob.Shared job,
      List<SnapshotParts.Placed> parts,
      ActiveOverrides active,
      boolean withOrigins,
      Homes homes,
      ContractionLimits sizes) {
    Map<Segment, Integer> sources = withOrigins ? sources() : Map.of();
    ScanPlan plan = new ScanPlan();
    for (int part = 0; part < parts.size(); part++) {
      SnapshotParts.Placed placed = parts.get(part);
      int[] ofPieces =
          placed.part().pieces().stream()
              .mapToInt(piece -> sources.getOrDefault(piece.segment(), RecordView.NO_SOURCE))
              .toArray();
      plan.add(new SpreadIds(placed.part(), part, withOrigins ? ofPieces : null), placed.worker());
    }
    ResultShare.plan(flow, "entity-scans", manifest, minScore).forEach(plan::add);

    ContractionLevel level = new ContractionLevel(0, homes.shards());
    List<Task<LevelOutput>> tasks = new ArrayList<>(plan.tasks(job, level, sizes));
    tasks.addAll(active.links(flow, level));
    return flow.submit("scan", LevelOutput.class, tasks);
  }

  /** Numbers the sources from 1, for the segments that have one. */
  private Map<Segment, Integer> sources() {
    Map<String, Integer> numbers = new HashMap<>();
    Map<Segment, Integer> sources = new HashMap<>();
    for (Batch batch : snapshot.batches()) {
      String source = batch.source();
      if (source != null) {
        int number = numbers.computeIfAbsent(source, _ -> numbers.size() + 1);
        batch.segments().forEach(segment -> sources.put(segment, number));
      }
    }
    return sources;
  }

  private static Commit save(
      FlowContext flow, Components components, List<List<FlowContext.Route>> splits, long records) {
    int pages = (int) (records / components.homes().count() / PAGE_ROWS) + 1;
    List<Task<SaveEntities.Counts>> tasks =
        components.atHomes(resolve -> new SaveEntities(resolve, splits.size(), pages), splits);
    List<Stage.Accepted<SaveEntities.Counts>> saved =
        flow.submit("save", SaveEntities.Counts.class, tasks).await();
    long written = saved.stream().mapToLong(task -> task.summary().records()).sum();
    if (written != records) {
      throw new Failure(
          Failure.Kind.INTERNAL, "the entities hold " + written + " of " + records + " records");
    }
    List<FileRef> files = saved.stream().map(task -> task.files().getFirst()).toList();
    long entities = saved.stream().mapToLong(task -> task.summary().entities()).sum();
    long split = saved.stream().mapToLong(task -> task.summary().split()).sum();
    FileRef directory =
        new EntitySet(EntitySet.VERSION, records, entities, pages, files, split).save(flow.sink());
    return new Commit(directory, Stream.concat(files.stream(), Stream.of(directory)).toList());
  }
}
