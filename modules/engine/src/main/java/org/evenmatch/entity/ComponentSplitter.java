package org.evenmatch.entity;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.SnapshotParts;
import org.evenmatch.files.FileRef;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;

/**
 * Applies the job's rules to the components. Each component that could break one goes to its
 * <i>owner</i>, the home of its least id, which joins its matches best first.
 *
 * <p>The owner of a small component gets its records, and scores all their pairs. The pairs of a
 * large one stay in the result files. They are searched for conflicts where they lie, its pairs
 * without a shared key are scored by all workers, and only if there is a conflict do the matches
 * travel.
 *
 * <p>An older result's keys and scores cannot be made again. Its owners are therefore sent the
 * stored pairs too, and today's scores count only for the pairs that it lacks.
 */
final class ComponentSplitter {
  /** About what two full slices take to score. */
  private static final double SLICE_PAIR_NANOS = 2e7;

  private final FlowContext flow;
  private final Components components;
  private final List<SnapshotParts.Placed> parts;
  private final int owners;

  /**
   * A route to each owner, for each of the inputs that {@link SplitComponents} takes after the
   * first.
   */
  private final List<List<FlowContext.Route>> toOwners = new ArrayList<>();

  ComponentSplitter(FlowContext flow, Components components, List<SnapshotParts.Placed> parts) {
    this.flow = flow;
    this.components = components;
    this.parts = parts;
    this.owners = components.homes().count();
  }

  /** Returns a route to each home for the entities in split components, or no route at all. */
  List<FlowContext.Route> run(Manifest manifest, JobSpec job, double minScore) {
    flow.phase("split");
    Stage<Long> members =
        flow.submit(
            "members",
            Long.class,
            components.atHomes(resolve -> new SendMembers(resolve, components.homes()), List.of()));
    SortMembers.Layout layout = new SortMembers.Layout(components.homes(), parts.size());
    Stage<SortMembers.Found> sorted =
        stage(
            "sort-members",
            SortMembers.Found.class,
            components.toHomes(members, 0, 1),
            owner -> new SortMembers(owner, layout));
    List<SortMembers.Found> found = sorted.await().stream().map(Stage.Accepted::summary).toList();
    if (found.stream().allMatch(some -> some.small() + some.large() == 0)) {
      return List.of();
    }
    sendRecords(sorted, layout);
    boolean older = !manifest.reproducible(job);
    boolean allPairs = older && job.entities().limitsScores();
    boolean withStored = older && found.stream().anyMatch(some -> some.small() > 0);
    if (withStored) {
      sendStored(sorted, layout, manifest, allPairs ? Double.NEGATIVE_INFINITY : minScore);
    }
    boolean conflicts = storesConflicts(manifest, job);
    // Without fields all pairs score alike, so the stored ones tell all.
    List<Task<long[]>> tiles =
        job.entities().limitsScores() && !job.model().fields().isEmpty()
            ? unkeyedTasks(sorted, layout)
            : List.of();
    Stage<long[]> unkeyed = flow.submit("unkeyed-conflicts", long[].class, tiles);
    if (found.stream()
            .anyMatch(some -> conflicts ? some.large() > 0 : some.brokenLarge().length > 0)
        || foundAny(unkeyed)) {
      double lowest = conflicts || allPairs ? Double.NEGATIVE_INFINITY : minScore;
      scanLarge(
          sorted,
          layout,
          ResultShare.plan(flow, "large-scans", manifest, lowest),
          conflicts,
          unkeyed);
    }
    boolean anyUnkeyed = foundAny(unkeyed);
    List<Task<Long>> tasks = new ArrayList<>();
    for (int owner = 0; owner < owners; owner++) {
      List<Input> inputs = new ArrayList<>();
      inputs.add(sorted.partitions(owner, layout.kept(), layout.end()));
      for (List<FlowContext.Route> routes : toOwners) {
        inputs.add(routes.get(owner).input());
      }
      Work<Long> work = new SplitComponents(owner, layout, inputs.size(), withStored, anyUnkeyed);
      tasks.add(Components.task(work, inputs, toOwners.getFirst().get(owner).worker()));
    }
    return components.toHomes(flow.submit("split", Long.class, tasks), 0, 1);
  }

  /** With bins of scores it may say yes for none, which only costs a search. */
  private static boolean storesConflicts(Manifest manifest, JobSpec job) {
    return !manifest
        .histogram(new Outcomes(job.model()))
        .byScore()
        .headMap(job.entities().apartBelow())
        .isEmpty();
  }

  private void sendRecords(Stage<?> sorted, SortMembers.Layout layout) {
    List<String> readers = parts.stream().map(SnapshotParts.Placed::worker).toList();
    Stage<Long> records =
        stage(
            "records",
            Long.class,
            flow.exchange(sorted, 0, 1, readers),
            part -> new SendRecords(parts.get(part).part(), part, layout.homes().count()));
    toOwners.add(components.toHomes(records, 0, SendRecords.PARTITIONS_EACH));
  }

  /** Sends the owners the stored pairs of their small components. */
  private void sendStored(
      Stage<?> sorted, SortMembers.Layout layout, Manifest manifest, double lowest) {
    List<ResultShare> shares =
        ResultShare.plan(flow, "small-scans", manifest, lowest, ResultShare.PAIRS_PER_HELD_BYTE);
    List<Task<Long>> tasks =
        scans(
            shares,
            locate(sorted, layout, shares, false),
            (files, scan) -> new SendMatches(files, scan, owners, false));
    toOwners.add(components.toHomes(flow.submit("matches-small", Long.class, tasks), 0, 1));
  }

  /** Has the large components sliced, and plans the scoring of their pairs that share no key. */
  private List<Task<long[]>> unkeyedTasks(
      Stage<SortMembers.Found> sorted, SortMembers.Layout layout) {
    List<Stage.Accepted<SortMembers.Found>> found = sorted.await();
    int[] withLarge =
        IntStream.range(0, owners)
            .filter(owner -> found.get(owner).summary().large() > 0)
            .toArray();
    List<Task<SliceMembers.Slices>> cuts = new ArrayList<>();
    for (int owner : withLarge) {
      FlowContext.Route records = toOwners.getFirst().get(owner);
      Input tables = sorted.partitions(owner, layout.kept(), layout.end());
      cuts.add(
          Components.task(
              new SliceMembers(owner, layout), List.of(tables, records.input()), records.worker()));
    }
    Stage<SliceMembers.Slices> sliced =
        flow.submit("slice-members", SliceMembers.Slices.class, cuts);
    List<Stage.Accepted<SliceMembers.Slices>> slices = sliced.await();
    List<FlowContext.Worker> workers = flow.workers();
    List<Task<long[]>> tasks = new ArrayList<>();
    for (int cut = 0; cut < withLarge.length; cut++) {
      for (UnkeyedConflicts work :
          UnkeyedConflicts.plan(withLarge[cut], owners, slices.get(cut).summary())) {
        List<Input> bands =
            List.of(
                sliced.partitions(cut, work.left().first(), work.left().end()),
                sliced.partitions(cut, work.right().first(), work.right().end()));
        String worker = workers.get(tasks.size() % workers.size()).id();
        tasks.add(new Task<>(work, bands, worker, 0, SLICE_PAIR_NANOS * work.slicePairs()));
      }
    }
    return tasks;
  }

  private static boolean foundAny(Stage<long[]> conflicts) {
    return conflicts.await().stream().anyMatch(task -> task.summary().length > 0);
  }

  private void scanLarge(
      Stage<SortMembers.Found> sorted,
      SortMembers.Layout layout,
      List<ResultShare> shares,
      boolean anyConflicts,
      Stage<long[]> unkeyed) {
    List<FlowContext.Route> located = locate(sorted, layout, shares, true);
    Stream<long[]> broken = sorted.await().stream().map(task -> task.summary().brokenLarge());
    Stage<long[]> conflicts =
        flow.submit(
            "conflicts",
            long[].class,
            scans(
                anyConflicts ? shares : List.of(),
                located,
                (files, scan) -> new FindConflicts(files, scan, owners)));
    long[] toSplit =
        Stream.concat(
                broken,
                Stream.of(conflicts, unkeyed)
                    .flatMap(stage -> stage.await().stream())
                    .map(Stage.Accepted::summary))
            .flatMapToLong(LongStream::of)
            .distinct()
            .sorted()
            .toArray();
    if (toSplit.length > 0) {
      flow.decide(SendMatches.COMPONENTS, long[].class, () -> toSplit);
      Stage<Long> matches =
          flow.submit(
              "matches",
              Long.class,
              scans(shares, located, (files, scan) -> new SendMatches(files, scan, owners, true)));
      toOwners.add(components.toHomes(matches, 0, 1));
      for (Stage<long[]> sums : List.of(conflicts, unkeyed)) {
        if (foundAny(sums)) {
          toOwners.add(components.toHomes(sums, 0, 1));
        }
      }
    }
  }

  /**
   * Tells each share which of the records in its files are in large components, or in small ones.
   */
  private List<FlowContext.Route> locate(
      Stage<?> sorted, SortMembers.Layout layout, List<ResultShare> shares, boolean large) {
    String suffix = large ? "" : "-small";
    List<Task<Long>> lists = new ArrayList<>();
    for (ResultShare share : shares) {
      lists.add(share.task(new ListIds(share.files(), lists.size(), layout.homes()), List.of()));
    }
    List<FlowContext.Route> listed =
        components.toHomes(flow.submit("list-ids" + suffix, Long.class, lists), 0, 1);
    List<FlowContext.Route> members = components.toHomes(sorted, layout.members(0, large), 1);
    List<Task<Long>> tasks = new ArrayList<>();
    for (int home = 0; home < owners; home++) {
      tasks.add(
          Components.task(
              new LocateMembers(home, layout, large, shares.size()),
              List.of(members.get(home).input(), listed.get(home).input()),
              listed.get(home).worker()));
    }
    List<String> scanners = shares.stream().map(ResultShare::worker).toList();
    return flow.exchange(flow.submit("locate" + suffix, Long.class, tasks), 0, 1, scanners);
  }

  private static <S> List<Task<S>> scans(
      List<ResultShare> shares,
      List<FlowContext.Route> located,
      BiFunction<List<FileRef>, Integer, Work<S>> work) {
    List<Task<S>> tasks = new ArrayList<>();
    for (ResultShare share : shares) {
      int scan = tasks.size();
      tasks.add(share.task(work.apply(share.files(), scan), List.of(located.get(scan).input())));
    }
    return tasks;
  }

  private <S> Stage<S> stage(
      String name, Class<S> summary, List<FlowContext.Route> routes, IntFunction<Work<S>> work) {
    List<Task<S>> tasks = new ArrayList<>();
    for (FlowContext.Route route : routes) {
      tasks.add(Components.task(work.apply(tasks.size()), List.of(route.input()), route.worker()));
    }
    return flow.submit(name, summary, tasks);
  }
}
