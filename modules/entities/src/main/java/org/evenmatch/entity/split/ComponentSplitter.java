package org.evenmatch.entity.split;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.entity.component.Components;
import org.evenmatch.entity.component.ContractionLimits;
import org.evenmatch.entity.component.ResultShare;
import org.evenmatch.job.EntityRules;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.score.Outcomes;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Input;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Applies the job's rules and overrides to the components. Each component that could break one goes
 * to its <i>owner</i>, the home of its least id, which joins its matches best first. If that would
 * crowd an owner, the large components are {@link ComponentOwners dealt} by size.
 *
 * <p>The owner of a small component gets its records, and scores all their pairs. The owner of a
 * large one gets its matches too if they are few, and tries to {@link SplitSparse finish} it by
 * scoring what it joins. The pairs of one that stays <i>open</i> are searched for conflicts where
 * they lie, its pairs without a shared key are scored by all workers, and only if there is a
 * conflict do all its matches travel.
 *
 * <p>An older result's keys and scores cannot be made again. Its owners are therefore sent the
 * stored pairs too, and today's scores count only for the pairs that it lacks.
 */
public final class ComponentSplitter {
  /** The decision on the bytes of records that an owner may hold to finish components. */
  public static final String OWNER_MEMORY = "owner-memory";

  /** Smaller components than this fraction of a home's records even out by their hashes. */
  private static final int DEALT_PER_OWNER = 16;

  /** About what two full slices take to score. */
  private static final double SLICE_PAIR_NANOS = 2e7;

  private final FlowContext flow;
  private final Components components;
  private final ContractionLimits sizes;
  private final List<SnapshotParts.Placed> parts;
  private final int owners;

  /**
   * A route to each owner, for each of the inputs that {@link SplitComponents} takes after the
   * first.
   */
  private final List<List<FlowContext.Route>> toOwners = new ArrayList<>();

  public ComponentSplitter(
      FlowContext flow,
      Components components,
      ContractionLimits sizes,
      List<SnapshotParts.Placed> parts) {
    this.sizes = sizes;
    this.flow = flow;
    this.components = components;
    this.parts = parts;
    this.owners = components.homes().count();
  }

  /** Returns routes to each home from every stage that finds the entities of split components. */
  public List<List<FlowContext.Route>> run(
      Manifest manifest, JobSpec job, double minScore, List<Map<String, int[]>> marks) {
    flow.phase("split");
    boolean onlyParted = job.entities().equals(EntityRules.NONE);
    if (onlyParted && !findParted(marks)) {
      return List.of();
    }
    SortMembers.Layout layout = new SortMembers.Layout(components.homes(), parts.size());
    String only = onlyParted ? flow.wholeName(FindMarks.PARTED) : null;
    Stage<SortMembers.Found> sorted = sortMembers(layout, marks, only, null);
    List<SortMembers.Found> found = sorted.await().stream().map(Stage.Accepted::summary).toList();
    if (found.stream().allMatch(some -> some.small() + some.large() == 0)) {
      return List.of();
    }
    sendRecords(sorted, layout);
    boolean older = !manifest.reproducible(job);
    double travels = older && job.entities().limitsScores() ? Double.NEGATIVE_INFINITY : minScore;
    boolean withStored = older && found.stream().anyMatch(some -> some.small() > 0);
    if (withStored) {
      sendStored(sorted, layout, manifest, travels);
    }
    List<List<FlowContext.Route>> splits = new ArrayList<>();
    // Without fields all pairs score alike, so the stored ones tell all.
    boolean scored = job.entities().limitsScores() && !job.model().fields().isEmpty();
    int[] open = IntStream.range(0, owners).filter(owner -> found.get(owner).large() > 0).toArray();
    List<SplitSparse.Finished> finished = List.of();
    if (scored && !older && found.stream().anyMatch(some -> some.sparse().length > 0)) {
      Stage<SplitSparse.Finished> stage = splitSparse(sorted, layout, manifest, minScore);
      splits.add(components.toHomes(stage, 0, SplitOutput.PARTITIONS_EACH));
      List<SplitSparse.Finished> ofOwners =
          stage.await().stream().map(Stage.Accepted::summary).toList();
      open = IntStream.of(open).filter(owner -> ofOwners.get(owner).anyOpen()).toArray();
      finished = ofOwners;
    }

    boolean anyUnkeyed = false;
    if (open.length > 0) {
      long[] done = union(finished.stream().map(SplitSparse.Finished::components));
      flow.decide(SplitSparse.COMPONENTS, long[].class, () -> done);
      long[] broken =
          LongStream.of(union(found.stream().map(SortMembers.Found::brokenLarge)))
              .filter(key -> Arrays.binarySearch(done, key) < 0)
              .toArray();
      Stage<long[]> unkeyed =
          flow.submit(
              "unkeyed-conflicts",
              long[].class,
              scored ? unkeyedTasks(sorted, layout, open) : List.of());
      boolean conflicts = storesConflicts(manifest, job);
      if (conflicts || broken.length > 0 || foundAny(unkeyed)) {
        List<ResultShare> shares =
            ResultShare.plan(
                flow, "large-scans", manifest, conflicts ? Double.NEGATIVE_INFINITY : travels);
        scanLarge(
            locate(sorted, layout, shares, true, ""),
            conflicts ? shares : List.of(),
            conflicts ? ResultShare.narrow(shares, manifest, travels) : shares,
            broken,
            unkeyed);
      }
      anyUnkeyed = foundAny(unkeyed);
    }

    List<Task<Long>> tasks = new ArrayList<>();
    for (int owner = 0; owner < owners; owner++) {
      List<Input> inputs = new ArrayList<>();
      inputs.add(sorted.partitions(owner, layout.kept(), layout.end()));
      for (List<FlowContext.Route> routes : toOwners) {
        inputs.add(routes.get(owner).input());
      }
      Work<Long> work =
          new SplitComponents(
              owner,
              layout,
              inputs.size(),
              withStored,
              anyUnkeyed,
              flow.wholeName(SendMatches.BROKEN),
              sizes.memoryAlone());
      tasks.add(Components.task(work, inputs, toOwners.getFirst().get(owner).worker()));
    }
    splits.add(
        components.toHomes(
            flow.submit("split", Long.class, tasks), 0, SplitOutput.PARTITIONS_EACH));
    return splits;
  }

  /**
   * Brings the members to their owners. If that crowds one, it deals the components and repeats.
   */
  private Stage<SortMembers.Found> sortMembers(
      SortMembers.Layout layout,
      List<Map<String, int[]>> marks,
      @Nullable String only,
      @Nullable String dealt) {
    String suffix = dealt == null ? "" : "-dealt";
    List<Task<Long>> senders =
        components.atHomes(
            resolve -> new SendMembers(resolve, marks.get(resolve.home()), only, dealt), List.of());
    long room = dealt == null && owners > 1 ? sizes.memoryAlone() : Long.MAX_VALUE;
    long leastListed = Math.ceilDiv(sizes.homeRecords(), DEALT_PER_OWNER);
    Stage<SortMembers.Found> sorted =
        stage(
            "sort-members" + suffix,
            SortMembers.Found.class,
            components.toHomes(flow.submit("members" + suffix, Long.class, senders), 0, 1),
            owner -> new SortMembers(owner, layout, room, leastListed));
    List<SortMembers.Found> found = sorted.await().stream().map(Stage.Accepted::summary).toList();
    if (found.stream().noneMatch(SortMembers.Found::crowded)) {
      return sorted;
    }
    List<ComponentOwners.Size> listed = found.stream().flatMap(it -> it.listed().stream()).toList();
    flow.decide(
        ComponentOwners.DECISION,
        ComponentOwners.class,
        () -> ComponentOwners.deal(listed, owners, sizes.homeRecords()));
    return sortMembers(layout, marks, only, flow.wholeName(ComponentOwners.DECISION));
  }

  /** Decides which components the overrides split, and returns whether there are any. */
  private boolean findParted(List<Map<String, int[]>> marks) {
    List<Task<long[]>> tasks =
        components.atHomes(resolve -> new FindMarks(resolve, marks.get(resolve.home())), List.of());
    long[] parted = FindMarks.parted(flow.submit("find-marks", long[].class, tasks).await());
    return flow.decide(FindMarks.PARTED, long[].class, () -> parted).length > 0;
  }

  /** Sends the owners the matches of their sparse components, and has them finish what they can. */
  private Stage<SplitSparse.Finished> splitSparse(
      Stage<SortMembers.Found> sorted,
      SortMembers.Layout layout,
      Manifest manifest,
      double minScore) {
    List<long[]> sparse = sorted.await().stream().map(task -> task.summary().sparse()).toList();
    flow.decide(SendMatches.SPARSE, long[].class, () -> union(sparse.stream()));
    List<ResultShare> shares = ResultShare.plan(flow, "sparse-scans", manifest, minScore);
    Stage<Long> sent =
        flow.submit(
            "matches-sparse",
            Long.class,
            scans(
                shares,
                locate(sorted, layout, shares, true, "-sparse"),
                (files, scan) ->
                    new SendMatches(files, scan, owners, flow.wholeName(SendMatches.SPARSE))));
    List<FlowContext.Route> matches = components.toHomes(sent, 0, 1);
    long memory =
        flow.decide(
            OWNER_MEMORY,
            Long.class,
            () ->
                flow.workers().stream()
                    .mapToLong(FlowContext.Worker::memoryOfThreads)
                    .min()
                    .orElseThrow());

    List<Task<SplitSparse.Finished>> tasks = new ArrayList<>();
    for (FlowContext.Route records : toOwners.getFirst()) {
      int owner = tasks.size();
      Input tables = sorted.partitions(owner, layout.kept(), layout.end());
      tasks.add(
          Components.task(
              new SplitSparse(owner, layout, sparse.get(owner), memory),
              List.of(tables, records.input(), matches.get(owner).input()),
              records.worker()));
    }
    return flow.submit("split-sparse", SplitSparse.Finished.class, tasks);
  }

  private static long[] union(Stream<long[]> keys) {
    return keys.flatMapToLong(LongStream::of).distinct().sorted().toArray();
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
            locate(sorted, layout, shares, false, "-small"),
            (files, scan) -> new SendMatches(files, scan, owners, null));
    toOwners.add(components.toHomes(flow.submit("matches-small", Long.class, tasks), 0, 1));
  }

  /**
   * Has these owners' open components sliced, and plans the scoring of their pairs that share no
   * key.
   */
  private List<Task<long[]>> unkeyedTasks(
      Stage<?> sorted, SortMembers.Layout layout, int[] withOpen) {
    List<Task<SliceMembers.Slices>> cuts = new ArrayList<>();
    for (int owner : withOpen) {
      FlowContext.Route records = toOwners.getFirst().get(owner);
      Input tables = sorted.partitions(owner, layout.kept(), layout.end());
      cuts.add(
          Components.task(
              new SliceMembers(owner, layout, flow.wholeName(SplitSparse.COMPONENTS)),
              List.of(tables, records.input()),
              records.worker()));
    }
    Stage<SliceMembers.Slices> sliced =
        flow.submit("slice-members", SliceMembers.Slices.class, cuts);
    List<Stage.Accepted<SliceMembers.Slices>> slices = sliced.await();
    List<FlowContext.Worker> workers = flow.workers();
    List<Task<long[]>> tasks = new ArrayList<>();
    for (int cut = 0; cut < withOpen.length; cut++) {
      for (UnkeyedConflicts work :
          UnkeyedConflicts.plan(withOpen[cut], owners, slices.get(cut).summary())) {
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

  /** Searches some shares for conflicts, and sends the broken components' matches from others. */
  private void scanLarge(
      List<FlowContext.Route> located,
      List<ResultShare> searched,
      List<ResultShare> shares,
      long[] broken,
      Stage<long[]> unkeyed) {
    Stage<long[]> conflicts =
        flow.submit(
            "conflicts",
            long[].class,
            scans(
                searched,
                located,
                (files, scan) ->
                    new FindConflicts(
                        files, scan, owners, flow.wholeName(SplitSparse.COMPONENTS))));
    long[] toSplit =
        union(
            Stream.concat(
                Stream.of(broken),
                Stream.of(conflicts, unkeyed)
                    .flatMap(stage -> stage.await().stream())
                    .map(Stage.Accepted::summary)));
    if (toSplit.length > 0) {
      flow.decide(SendMatches.BROKEN, long[].class, () -> toSplit);
      Stage<Long> matches =
          flow.submit(
              "matches",
              Long.class,
              scans(
                  shares,
                  located,
                  (files, scan) ->
                      new SendMatches(files, scan, owners, flow.wholeName(SendMatches.BROKEN))));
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
      Stage<?> sorted,
      SortMembers.Layout layout,
      List<ResultShare> shares,
      boolean large,
      String suffix) {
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
      BiFunction<List<MaskedFile>, Integer, Work<S>> work) {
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
