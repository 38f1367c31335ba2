package org.evenmatch.entity;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Placement;
import org.evenmatch.dataset.Shares;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.SnapshotParts;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.result.Manifest;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Finds the connected components of a result's matches, and commits them as an {@link EntitySet}.
 *
 * <p>On the way down, each level is a set of stars. The labels of stars that share a vertex are
 * joined into the next level's stars, which are fewer by a constant factor. Once a level has no
 * links or fits one task, answers travel back up, and the first level's are the entities.
 */
public record EntityFlow(Snapshot snapshot, Manifest manifest, String jobFile, double minScore)
    implements Flow {
  private static final long MIN_SHARD_VERTICES = 20_000;
  private static final long MAX_SHARD_VERTICES = 1_000_000;

  private static final long MAX_PART_BYTES = FileSink.MAX_BYTES / 2;

  /** A shard holds three ids for each vertex, in arrays that grow by copying, and its stars. */
  private static final int ENTRIES_PER_VERTEX = 6;

  /** Questions only pass through a task, so it takes more of them than it holds vertices. */
  private static final int QUESTIONS_PER_VERTEX = 4;

  private static final int PAGE_ROWS = 2048;

  /** A byte of a result file costs about as much to scan as this many pairs. */
  private static final int PAIRS_PER_BYTE = 8;

  private static final Shares.Limits SCANNED_PAIRS = new Shares.Limits(4_000_000, 1_000_000_000);

  /** The most vertices in a shard, the heap for gathering stars, and the compute threads. */
  record Sizes(long vertices, long memory, int threads) {
    /** A level with room for this many vertices, and a shard for each thread if they are many. */
    Level level(int number, long count) {
      long needed = Math.ceilDiv(count, vertices);
      long shards =
          needed > threads
              ? Math.ceilDiv(needed, threads) * threads
              : Math.max(needed, Math.clamp(count / MIN_SHARD_VERTICES, 1, threads));
      return new Level(number, Math.toIntExact(shards), memory);
    }
  }

  /** The stage that worked on a level's shards and wrote to the next level. */
  private record Round(Level level, Stage<Sent> stage, Level next) {}

  @Override
  public Commit run(FlowContext flow) {
    flow.phase("scan");
    List<SnapshotParts.Placed> parts = SnapshotParts.plan(flow, snapshot, Set.of());
    long records = parts.stream().mapToLong(placed -> placed.part().rows()).sum();
    Sizes sizes = flow.decide("entity-sizes", Sizes.class, () -> sizes(flow.workers()));
    Level level = sizes.level(0, records);
    Stage<Sent> producer = scan(flow, level);
    List<FlowContext.Route> ids = spreadIds(flow, parts, level);
    Sent sent = Sent.total(producer.await());

    flow.phase("connect");
    List<Round> rounds = new ArrayList<>();
    do {
      // Links never grow in number, except to twice as many from a level that overflows.
      boolean overflows = level.number() == 0 && sent.links() > level.shards() * sizes.vertices();
      Level next = sizes.level(level.number() + 1, sent.links() * (overflows ? 2 : 1));
      producer = contract(flow, producer, level, next);
      sent = Sent.total(producer.await());
      rounds.add(new Round(level, producer, next));
      level = next;
    } while (sent.links() > sizes.vertices()
        || (sent.links() > 0 && sent.questions() > QUESTIONS_PER_VERTEX * sizes.vertices()));

    Stage<Long> answers = sent.links() == 0 ? null : finish(flow, rounds.getLast());
    for (int i = rounds.size() - 1; i > 0; i--) {
      Level askers = rounds.get(i - 1).level();
      answers =
          flow.submit(
              "answer-" + i,
              Long.class,
              resolve(flow, rounds.get(i), answers, shard -> new PassAnswers(shard, askers)));
      answers.await();
    }

    flow.phase("save");
    return save(flow, rounds.getFirst(), answers, ids, records);
  }

  private Sizes sizes(List<FlowContext.Worker> workers) {
    long memory = workers.stream().mapToLong(FlowContext.Worker::memory).min().orElseThrow();
    long entryBytes =
        snapshot.rawBytes(Set.of()) / Math.max(1, snapshot.rows()) + Stars.ENTRY_BYTES;
    long vertices = Math.min(memory / ENTRIES_PER_VERTEX, MAX_PART_BYTES) / entryBytes;
    return new Sizes(
        Math.clamp(vertices, 1, MAX_SHARD_VERTICES), memory / 2, Placement.threads(workers));
  }

  private Stage<Sent> scan(FlowContext flow, Level level) {
    flow.decide(FindStars.JOB, String.class, () -> jobFile);
    List<Manifest.Part> withMatches =
        manifest.parts().stream().filter(part -> part.maxScore() >= minScore).toList();
    List<Task<Sent>> tasks = new ArrayList<>();
    for (Shares.Share<Manifest.Part> share :
        Shares.plan(
            flow,
            "entity-scans",
            withMatches,
            Manifest.Part::file,
            EntityFlow::scanWeight,
            SCANNED_PAIRS)) {
      List<FileRef> files = share.items().stream().map(Manifest.Part::file).toList();
      double cost = share.items().stream().mapToLong(EntityFlow::scanWeight).sum();
      tasks.add(
          new Task<>(new FindStars(files, minScore, level), List.of(), share.worker(), 0, cost));
    }
    tasks.sort(Comparator.comparing(Task::worker));
    return flow.submit("scan", Sent.class, tasks);
  }

  /** Most records may have no match, so their ids bypass the levels and wait for the last stage. */
  private static List<FlowContext.Route> spreadIds(
      FlowContext flow, List<SnapshotParts.Placed> parts, Level level) {
    List<Task<Boolean>> tasks = new ArrayList<>();
    for (SnapshotParts.Placed placed : parts) {
      Work<Boolean> work = new SpreadIds(placed.part(), level.shards());
      tasks.add(new Task<>(work, List.of(), placed.worker(), 0, 100.0 * placed.part().rows()));
    }
    tasks.sort(Comparator.comparing(Task::worker));
    return flow.exchange(flow.submit("ids", Boolean.class, tasks), level.shards(), 1);
  }

  private static long scanWeight(Manifest.Part part) {
    return part.pairs() + (long) PAIRS_PER_BYTE * part.file().size();
  }

  private static Stage<Sent> contract(
      FlowContext flow, Stage<Sent> producer, Level level, Level next) {
    List<Task<Sent>> tasks = new ArrayList<>();
    for (FlowContext.Route route : flow.exchange(producer, level.shards(), Level.PARTITIONS_EACH)) {
      tasks.add(
          task(new Contract(level, tasks.size(), next), List.of(route.input()), route.worker()));
    }
    return flow.submit("contract-" + level.number(), Sent.class, tasks);
  }

  private static Stage<Long> finish(FlowContext flow, Round last) {
    FlowContext.Route route = flow.exchange(last.stage(), 1, last.next().notes()).getFirst();
    Work<Long> work = new Finish(last.next(), last.level());
    return flow.submit(
        "finish", Long.class, List.of(task(work, List.of(route.input()), route.worker())));
  }

  private static <S> List<Task<S>> resolve(
      FlowContext flow,
      Round round,
      @Nullable Stage<Long> answers,
      Function<Resolve, Work<S>> work) {
    int shards = round.level().shards();
    int notes = round.next().notes();
    List<FlowContext.Route> routes =
        answers == null ? List.of() : flow.exchange(answers, shards, 1);
    List<Stage.Accepted<Sent>> noted = round.stage().await();
    List<Task<S>> tasks = new ArrayList<>();
    for (int shard = 0; shard < shards; shard++) {
      Work<S> resolve = work.apply(new Resolve(shard, round.next(), answers != null));
      Input own = round.stage().partitions(shard, notes, notes + 1);
      tasks.add(
          answers == null
              ? task(resolve, List.of(own), noted.get(shard).worker())
              : task(resolve, List.of(own, routes.get(shard).input()), routes.get(shard).worker()));
    }
    return tasks;
  }

  private static Commit save(
      FlowContext flow,
      Round first,
      @Nullable Stage<Long> answers,
      List<FlowContext.Route> ids,
      long records) {
    int pages = (int) (records / first.level().shards() / PAGE_ROWS) + 1;
    List<Task<SaveEntities.Counts>> tasks = new ArrayList<>();
    for (Task<SaveEntities.Counts> resolving :
        resolve(flow, first, answers, shard -> new SaveEntities(shard, pages))) {
      FlowContext.Route route = ids.get(tasks.size());
      List<Input> inputs =
          Stream.concat(resolving.inputs().stream(), Stream.of(route.input())).toList();
      tasks.add(task(resolving.work(), inputs, route.worker()));
    }
    List<Stage.Accepted<SaveEntities.Counts>> saved =
        flow.submit("save", SaveEntities.Counts.class, tasks).await();
    long written = saved.stream().mapToLong(task -> task.summary().records()).sum();
    if (written != records) {
      throw new Failure(
          Failure.Kind.INTERNAL, "the entities hold " + written + " of " + records + " records");
    }
    List<FileRef> files = saved.stream().map(task -> task.files().getFirst()).toList();
    long entities = saved.stream().mapToLong(task -> task.summary().entities()).sum();
    FileRef directory =
        new EntitySet(EntitySet.VERSION, records, entities, pages, files).save(flow.sink());
    return new Commit(directory, Stream.concat(files.stream(), Stream.of(directory)).toList());
  }

  private static <S> Task<S> task(Work<S> work, List<Input> inputs, String worker) {
    return new Task<>(work, inputs, worker, 0, 1e8);
  }
}
