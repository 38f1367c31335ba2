package org.evenmatch.entity;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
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

  /** Oldest first. A decision's number is its place here. */
  private final List<Decision> decisions;

  /** The decisions that do not rest. */
  private final BitSet acting;

  /** Those of them that join whole entities. The other joins act as moves. */
  private final BitSet joins;

  /** The records that moves put together before any match is joined. */
  private final List<List<String>> groups = new ArrayList<>();

  private final List<HomeMarks> given = new ArrayList<>();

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
      return stars.sent();
    }
  }

  private ActiveOverrides(List<Decision> decisions, BitSet acting, BitSet joins) {
    this.decisions = decisions;
    this.acting = acting;
    this.joins = joins;
    List<Decision> moves =
        acting.stream()
            .filter(number -> !joins.get(number))
            .mapToObj(decisions::get)
            .filter(Decision::joins)
            .toList();
    List<String> moved = sortedIds(moves.stream());
    UnionFind joined = new UnionFind();
    joined.growTo(moved.size());
    for (Decision move : moves) {
      joined.unite(
          Collections.binarySearch(moved, move.left().getFirst()),
          Collections.binarySearch(moved, move.right().getFirst()));
    }
    joined.forEach(members -> groups.add(members.intStream().mapToObj(moved::get).toList()));
  }

  /** Runs a stage if any decision joins. */
  static ActiveOverrides of(FlowContext flow, Snapshot snapshot, List<Decision> decisions) {
    List<String> live = live(flow, snapshot, sortedIds(decisions.stream().filter(Decision::joins)));
    BitSet acting = new BitSet();
    BitSet joins = new BitSet();
    for (int number = 0; number < decisions.size(); number++) {
      Decision decision = decisions.get(number);
      if (!decision.joins()
          || decision.ids().allMatch(id -> Collections.binarySearch(live, id) >= 0)) {
        acting.set(number);
        joins.set(number, decision.note().kind() == Decision.Kind.TOGETHER);
      }
    }
    return new ActiveOverrides(decisions, acting, joins);
  }

  /** The same decisions for the next pass, in which these act as moves. */
  ActiveOverrides moving(BitSet forbidden) {
    given.forEach(HomeMarks::drop);
    BitSet left = joins();
    left.andNot(forbidden);
    return new ActiveOverrides(decisions, acting, left);
  }

  /** The numbers of the decisions that join whole entities. */
  BitSet joins() {
    return (BitSet) joins.clone();
  }

  /** Whether any decision keeps records apart. */
  boolean parts() {
    return !decisions.stream().allMatch(Decision::joins);
  }

  /** The records of each of some decisions. */
  List<List<String>> recordsOf(BitSet numbers) {
    return numbers.stream().mapToObj(number -> decisions.get(number).ids().toList()).toList();
  }

  /** The tasks that the scan needs beside those that read matches. */
  List<Task<LevelOutput>> links(FlowContext flow, ContractionLevel level) {
    return spread(flow, groups, some -> new LinkGroups(some, level));
  }

  /** For each home, its records' marks of the moves and of the decisions that part. */
  List<Map<String, int[]>> splitMarks(Homes homes) {
    return give(
        homes.count(),
        marks -> {
          for (int group = 0; group < groups.size(); group++) {
            mark(marks, groups.get(group), Marks.group(group + 1));
          }
          markSides(marks, parting());
        });
  }

  /** The same of the decisions that join whole entities, and of those that may forbid that. */
  List<Map<String, int[]>> joinMarks(Homes homes) {
    return sideMarks(IntStream.concat(joins.stream(), parting()), homes.count());
  }

  /** The marks of some decisions' sides, for each of so many homes. */
  List<Map<String, int[]>> sideMarks(IntStream numbers, int homes) {
    int[] some = numbers.toArray();
    return give(homes, marks -> markSides(marks, IntStream.of(some)));
  }

  private List<Map<String, int[]>> give(int homes, Consumer<Map<String, IntArrayList>> fill) {
    given.add(
        new HomeMarks(
            () -> {
              Map<String, IntArrayList> marks = new HashMap<>();
              fill.accept(marks);
              return byHome(marks, homes);
            }));
    return given.getLast().views(homes);
  }

  /** The marks of all decisions that do not rest. */
  Map<String, int[]> allSides() {
    return sideMarks(acting.stream(), 1).getFirst();
  }

  /** The numbers of the decisions that keep records apart. */
  IntStream parting() {
    return acting.stream().filter(number -> !decisions.get(number).joins());
  }

  private void markSides(Map<String, IntArrayList> marks, IntStream numbers) {
    numbers.forEach(
        number -> {
          mark(marks, decisions.get(number).left(), Marks.side(number, false));
          mark(marks, decisions.get(number).right(), Marks.side(number, true));
        });
  }

  private static void mark(Map<String, IntArrayList> marks, List<String> ids, int mark) {
    ids.forEach(id -> marks.computeIfAbsent(id, _ -> new IntArrayList(1)).add(mark));
  }

  private static List<Map<String, int[]>> byHome(Map<String, IntArrayList> marks, int homes) {
    List<Map<String, int[]>> byHome =
        Stream.<Map<String, int[]>>generate(TreeMap::new).limit(homes).toList();
    marks.forEach(
        (id, own) ->
            byHome.get(IdView.partition(IdView.of(id).hash(), homes)).put(id, own.toIntArray()));
    return byHome;
  }

  private static List<String> sortedIds(Stream<Decision> decisions) {
    return decisions.flatMap(Decision::ids).sorted().distinct().toList();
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
