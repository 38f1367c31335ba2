package org.evenmatch.simulation;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.durability.DurabilityPolicy;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.Run;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.AcceptAttempts;
import org.evenmatch.metadata.run.CommitRun;
import org.evenmatch.metadata.run.LogDecision;
import org.evenmatch.metadata.run.RewindRun;
import org.evenmatch.schedule.LostFiles;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.RunSchedule;
import org.evenmatch.schedule.TaskPlan;
import org.evenmatch.task.Input;

/**
 * One replay of a job shaped like the real one: make, an all-to-all count, light tasks and split
 * files, a plan that names those files, tiles and a commit. It takes the driver's steps without
 * blocking.
 */
final class SimFlow {
  static final int MAKERS = 6;
  static final int BUCKETS = 4;
  static final int TILES = 8;

  private final World world;
  private final SimLeader leader;
  private final RunKey key;
  private final RunSchedule schedule;
  private final LostFiles lost;
  private final Map<String, Integer> sizes = new TreeMap<>();
  private final Map<String, String> decided = new HashMap<>();
  private final ArrayDeque<BooleanSupplier> steps = new ArrayDeque<>();
  private final List<FileRef> keep = new ArrayList<>();
  private boolean logging;
  private boolean waiting;
  private boolean over;

  SimFlow(World world, SimLeader leader, String id) {
    this.world = world;
    this.leader = leader;
    this.key = new RunKey(id, world.log.state.runs().get(id).epoch());
    this.schedule = leader.scheduler.open(key);
    this.lost = new LostFiles(key);
    steps.add(() -> decide("salt", () -> "" + world.random.nextInt(1000)));
    steps.add(() -> submit("make", MAKERS, _ -> List.of()));
    steps.add(() -> submit("count", BUCKETS, i -> List.of(new Input("make", 0, MAKERS, i, i + 1))));
    steps.add(() -> submit("split", BUCKETS, i -> List.of(new Input("count", i, i + 1, 0, 1))));
    steps.add(() -> submit("light", BUCKETS, i -> List.of(new Input("count", i, i + 1, 1, 2))));
    steps.add(() -> await("split"));
    steps.add(() -> decide("plan", () -> String.join(",", names(files("split")))));
    steps.add(() -> submit("tile", tiles(), _ -> List.of()));
    steps.add(() -> await("light") && release("make") && release("count"));
    steps.add(() -> await("tile") && keep.addAll(files("light")) && keep.addAll(files("tile")));
    steps.add(this::commit);
  }

  /** Calm runs need many small tasks for a fair plan. */
  static int tiles(World world) {
    return world.profile.fair() ? TILES * world.nodes.size() : TILES;
  }

  private int tiles() {
    return tiles(world);
  }

  boolean over() {
    return over || run().epoch() != key.epoch();
  }

  void advance() {
    logAttempts();
    schedule.takeRetries();
    schedule
        .takeUnreadable()
        .forEach((file, kind) -> lost.suspect(file, kind == Failure.Kind.DAMAGED, world.now));
    if (waiting) {
      return;
    }
    Optional<RewindRun> rewind =
        lost.hasSuspects()
            ? lost.find(world.log.state, List.of(), leader.upNodes(), world.now)
            : Optional.empty();
    if (rewind.isPresent()) {
      world.count("rewind");
      finishWith(rewind.get());
    } else if (schedule.failure() != null) {
      finishWith(
          new AbortRun(key.id(), schedule.failure().getMessage(), RunFigures.NONE, world.now));
    }
    while (!waiting
        && !leader.upNodes().isEmpty()
        && !steps.isEmpty()
        && steps.element().getAsBoolean()) {
      steps.remove();
    }
  }

  private void logAttempts() {
    List<AcceptedAttempt> batch = logging ? List.of() : schedule.takeUnlogged(5);
    if (batch.isEmpty()) {
      return;
    }
    logging = true;
    AcceptAttempts command = new AcceptAttempts(key.id(), key.epoch(), batch, RunFigures.NONE);
    world.log.submit(
        leader.process,
        command,
        _ -> {
          try {
            List<Optional<AcceptedAttempt>> winners = command.winners(world.log.state);
            for (int i = 0; i < batch.size(); i++) {
              schedule.settle(batch.get(i), winners.get(i).orElse(null));
            }
            logging = false;
          } catch (Failure outOfDate) {
            over = true;
          }
        });
  }

  private boolean decide(String name, Supplier<String> decision) {
    run()
        .decision(name)
        .ifPresent(value -> decided.putIfAbsent(name, new String(value, StandardCharsets.UTF_8)));
    if (decided.containsKey(name)) {
      lost.decided(name);
      return true;
    }
    waiting = true;
    byte[] value = decision.get().getBytes(StandardCharsets.UTF_8);
    world.log.submit(
        leader.process,
        new LogDecision(key.id(), key.epoch(), name, value, List.of()),
        answer -> {
          answer.ifPresent(won -> decided.put(name, new String(won, StandardCharsets.UTF_8)));
          waiting = false;
        });
    return false;
  }

  private boolean submit(String stage, int size, IntFunction<List<Input>> inputs) {
    List<String> workers = List.copyOf(leader.upNodes());
    boolean tile = stage.equals("tile");
    List<TaskPlan> plans = new ArrayList<>();
    for (int i = 0; i < size; i++) {
      String file = tile ? List.of(decided.get("plan").split(",")).get(i % BUCKETS) : "";
      long nanos = (100 + Math.floorMod((stage + i).hashCode() * 7919, 900)) * World.MILLI;
      boolean saves = !stage.equals("make") && !stage.equals("count");
      SimWork work =
          new SimWork(
              stage + i,
              tile ? decided.get("plan").hashCode() : Long.parseLong(decided.get("salt")),
              file,
              saves,
              tile ? 100 : 0,
              nanos);
      plans.add(
          new TaskPlan(
              work::encode,
              inputs.apply(i),
              workers.get(i % workers.size()),
              work.comparisons(),
              5e8));
    }
    schedule.submit(stage, plans, run().accepted(stage), false);
    sizes.put(stage, size);
    lost.submitted(stage);
    return true;
  }

  private boolean await(String stage) {
    if (schedule.complete(stage)) {
      lost.awaited(stage);
    }
    return schedule.complete(stage);
  }

  private boolean release(String stage) {
    schedule.release(stage);
    return true;
  }

  /** Waits until the replication monitor has given every kept file its live copies. */
  private boolean commit() {
    boolean whole = sizes.keySet().stream().allMatch(schedule::complete);
    DurabilityPolicy policy = world.fleet.policy();
    for (FileRef file : keep) {
      FileRef current = file.heldBy(world.log.state.files().holders(file.name()));
      if (!policy.isDurable(leader.node.replicaManager.inspect(current).holders())) {
        lost.suspect(file.name(), false, world.now);
        whole = false;
      }
    }
    if (whole) {
      world.invariants.committing.add(key.id());
      byte[] result = String.join(",", names(keep)).getBytes(StandardCharsets.UTF_8);
      finishWith(
          new CommitRun(
              key.id(),
              key.epoch(),
              sizes,
              List.of(),
              names(keep),
              result,
              RunFigures.NONE,
              world.now));
    }
    return whole;
  }

  private <R> void finishWith(Command<R> command) {
    waiting = true;
    world.log.submit(leader.process, command, _ -> over = true);
  }

  private List<FileRef> files(String stage) {
    return schedule.accepted(stage, 0).stream()
        .sorted(Comparator.comparingInt(AcceptedAttempt::task))
        .flatMap(attempt -> attempt.files().stream())
        .toList();
  }

  private static List<String> names(List<FileRef> files) {
    return files.stream().map(FileRef::name).toList();
  }

  private Run run() {
    return world.log.state.runs().get(key.id());
  }
}
