package org.evenmatch.entity;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.IdRange;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.entity.component.Components;
import org.evenmatch.entity.component.ContractionLevel;
import org.evenmatch.entity.component.FrontCoding;
import org.evenmatch.entity.component.Homes;
import org.evenmatch.entity.component.LevelOutput;
import org.evenmatch.entity.component.StarWriter;
import org.evenmatch.entity.component.UnionFind;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.split.Marks;
import org.evenmatch.files.FileWork;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * What a job's overrides mean for its snapshot. A decision to join rests unless both its records
 * are live. A decision to part needs no such test, as an absent record's marks reach no owner.
 */
final class ActiveOverrides {
  private static final int IDS_PER_TASK = 8192;

  /** The records that are joined before any match is. */
  private final List<List<String>> groups = new ArrayList<>();

  private final Map<String, IntArrayList> marks = new HashMap<>();
  private final Set<Decision> acting = new HashSet<>();
  private final boolean parts;

  /** Tells which of some ids are live, as the words of a bitmap. */
  record FindLive(Snapshot batches, List<String> ids) implements Work<long[]> {
    @Override
    public long[] run(TaskContext context) {
      Set<String> live = RecordLookup.liveIds(FileWork.Runner.here(context.files()), batches, ids);
      BitSet found = new BitSet();
      IntStream.range(0, ids.size()).filter(i -> live.contains(ids.get(i))).forEach(found::set);
      return found.toLongArray();
    }
  }

  /** Writes groups to the first level, each as a star without matches. */
  record LinkGroups(List<List<String>> groups, ContractionLevel level)
      implements Work<LevelOutput> {
    @Override
    public LevelOutput run(TaskContext context) {
      StarWriter stars =
          new StarWriter(
              new FrontCoding(context.output(level.partitions()), level.partitions()), level);
      for (List<String> group : groups) {
        IntList members = IntArrayList.toList(IntStream.range(0, group.size()));
        stars.write(members, (member, view) -> view.set(IdView.of(group.get(member))), 0);
      }
      return stars.sent(Map.of());
    }
  }

  /** Runs a stage if any decision joins. */
  ActiveOverrides(FlowContext flow, Snapshot snapshot, List<Decision> decisions) {
    List<Decision> joins = decisions.stream().filter(Decision::joins).toList();
    parts = joins.size() < decisions.size();
    List<String> live =
        live(flow, snapshot, joins.stream().flatMap(Decision::ids).sorted().distinct().toList());
    UnionFind joined = new UnionFind();
    joined.growTo(live.size());
    for (Decision join : joins) {
      int one = Collections.binarySearch(live, join.left().getFirst());
      int other = Collections.binarySearch(live, join.right().getFirst());
      if (one >= 0 && other >= 0) {
        joined.unite(one, other);
        acting.add(join);
      }
    }
    joined.forEach(
        members -> {
          groups.add(members.intStream().mapToObj(live::get).toList());
          mark(groups.getLast(), Marks.group(groups.size()));
        });
    for (int number = 0; number < decisions.size(); number++) {
      Decision decision = decisions.get(number);
      if (!decision.joins()) {
        mark(decision.left(), Marks.side(number, false));
        mark(decision.right(), Marks.side(number, true));
        acting.add(decision);
      }
    }
  }

  /** Whether any decision keeps records apart. */
  boolean parts() {
    return parts;
  }

  /** The records of the decisions that act in only one of two jobs, in order. */
  List<String> differFrom(ActiveOverrides other) {
    return Stream.concat(acting.stream(), other.acting.stream())
        .filter(decision -> acting.contains(decision) != other.acting.contains(decision))
        .flatMap(Decision::ids)
        .sorted()
        .distinct()
        .toList();
  }

  /** The tasks that the scan needs beside those that read matches. */
  List<Task<LevelOutput>> links(FlowContext flow, ContractionLevel level) {
    return spread(flow, groups, some -> new LinkGroups(some, level));
  }

  /** The marks of each home's records. */
  List<Map<String, int[]>> byHome(Homes homes) {
    List<Map<String, int[]>> byHome =
        Stream.<Map<String, int[]>>generate(TreeMap::new).limit(homes.count()).toList();
    marks.forEach((id, own) -> byHome.get(homes.of(IdView.of(id))).put(id, own.toIntArray()));
    return byHome;
  }

  private void mark(List<String> ids, int mark) {
    ids.forEach(id -> marks.computeIfAbsent(id, _ -> new IntArrayList(1)).add(mark));
  }

  private static List<String> live(FlowContext flow, Snapshot snapshot, List<String> ids) {
    List<String> live = new ArrayList<>();
    if (!ids.isEmpty()) {
      List<Task<long[]>> tasks =
          spread(flow, ids, some -> new FindLive(around(snapshot, some), some));
      List<Stage.Accepted<long[]>> found =
          flow.submit("live-overrides", long[].class, tasks).await();
      for (int task = 0; task < found.size(); task++) {
        int first = task * IDS_PER_TASK;
        BitSet.valueOf(found.get(task).summary()).stream()
            .forEach(i -> live.add(ids.get(first + i)));
      }
    }
    return live;
  }

  private static Snapshot around(Snapshot snapshot, List<String> ids) {
    IdRange range =
        ids.stream()
            .map(id -> IdRange.of(id.getBytes(StandardCharsets.UTF_8)))
            .reduce(IdRange::span)
            .orElseThrow();
    return new Snapshot(snapshot.batches().stream().filter(batch -> batch.affects(range)).toList());
  }

  /** Cuts a list into tasks, which go round the workers. */
  static <T, S> List<Task<S>> spread(
      FlowContext flow, List<T> items, Function<List<T>, Work<S>> work) {
    List<FlowContext.Worker> workers = flow.workers();
    List<Task<S>> tasks = new ArrayList<>();
    for (List<T> some : items.stream().gather(Gatherers.windowFixed(IDS_PER_TASK)).toList()) {
      tasks.add(
          Components.task(
              work.apply(some), List.of(), workers.get(tasks.size() % workers.size()).id()));
    }
    return tasks;
  }
}
