package org.evenmatch.faults;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.faults.Violation.Rule;

/**
 * Causes episodes of faults, each aimed at a phase of a running job, and lets the cluster heal in
 * between. The seed decides the kinds, victims, phases and lengths; the machine decides the rest.
 */
final class Nemesis {
  private static final List<String> PHASES = List.of("analysis", "plan", "match", "commit");
  private static final Duration STALL = Duration.ofMinutes(2);

  private static final String STORM = "storm";

  /** A fault misses if its victim happens to have no file to damage, or no packet to lose. */
  private static final int TRIES = 5;

  private enum Episode {
    /** One or two machines fail, together or one after the other. */
    SOME,
    /** All machines are killed, and up to two lose their disks. */
    RESTART_ALL,
    /** Three or more machines fail, but keep their disks. */
    TOO_FEW,
    /** All machines of one zone fail, and may lose their disks. */
    ZONE;

    String label() {
      return name().toLowerCase(Locale.ROOT);
    }

    /** The history lists each of these as one fault. */
    static Optional<Episode> named(String label) {
      return Stream.of(RESTART_ALL, TOO_FEW, ZONE)
          .filter(each -> each.label().equals(label))
          .findAny();
    }
  }

  private record Begun(Injection injection, String phase, long start) {}

  private final Testbed testbed;
  private final Workload workload;
  private final Reads reads;
  private final Http http;
  private final History history;
  private final SplittableRandom seeds;
  private final PartialFailures partial;
  private final List<FaultKind> kinds;
  private final List<FaultKind> deck = new ArrayList<>();

  Nemesis(
      Testbed testbed,
      Workload workload,
      Reads reads,
      Http http,
      History history,
      List<FaultKind> kinds,
      Duration halfCutLimit) {
    this.testbed = testbed;
    this.workload = workload;
    this.reads = reads;
    this.http = http;
    this.history = history;
    this.kinds = kinds.stream().filter(kind -> !kind.partial()).toList();
    partial = new PartialFailures(testbed, workload, history, kinds, halfCutLimit);
    seeds = new SplittableRandom(~history.setup.seed());
  }

  static void requireKnown(String label) {
    if (!label.equals(STORM)
        && Episode.named(label).isEmpty()
        && FaultKind.named(label).isEmpty()) {
      throw new IllegalArgumentException("there is no fault or episode " + label);
    }
  }

  /**
   * Plays the seed's episodes, and then the required faults that those did not bring. Stops early
   * if the cluster does not heal.
   */
  void run(
      long until,
      int leastEpisodes,
      boolean recoveries,
      FileEpisodes files,
      List<String> required,
      Optional<Upgrade> upgrade)
      throws IOException, InterruptedException {
    Optional<Machine> leader = testbed.awaitHealed(http);
    int whole = 0;
    for (int n = 0; leader.isPresent() && (n < leastEpisodes || History.now() < until); n++) {
      if (recoveries) {
        recover(leader.get(), seeds.split());
      } else if (files.episodes() > 0) {
        files.play(leader.get());
      } else if (!leader.get().zone.isEmpty() && n % 3 == 2) {
        play(Episode.ZONE, leader.get(), seeds.split());
      } else if (partial.any() && (kinds.isEmpty() || n % 4 == 3)) {
        partial.play(leader.get());
      } else {
        play(whole++, leader.get());
      }
      leader = heal();
      if (n % 2 == 0 && leader.isPresent() && upgrade.filter(next -> !next.isDone()).isPresent()) {
        upgrade.get().play();
        leader = heal();
      }
    }
    for (String label : required) {
      for (int tries = 0; leader.isPresent() && !landed(label) && tries < TRIES; tries++) {
        supply(label, required, leader.get());
        leader = heal();
      }
      if (!landed(label)) {
        history.add(new Violation(Rule.FAULT_MISSED, label + " never had its effect"));
      }
    }
  }

  private Optional<Machine> heal() throws IOException, InterruptedException {
    testbed.awaitScrubbed();
    Optional<Machine> leader = testbed.awaitHealed(http);
    History.say(leader.map(machine -> "healed; " + machine.name + " leads").orElse("not healed"));
    return leader;
  }

  private boolean landed(String label) {
    return history.faults.stream().anyMatch(fault -> fault.landed() && fault.kind().equals(label));
  }

  /** Plays a required fault, and beside it a second missing one if the episode has room. */
  private void supply(String label, List<String> required, Machine leader)
      throws IOException, InterruptedException {
    FaultKind kind = FaultKind.named(label).orElse(null);
    if (label.equals(STORM)) {
      storm(seeds.split());
    } else if (kind == null) {
      play(Episode.named(label).orElseThrow(), leader, seeds.split());
    } else if (kind.partial()) {
      partial.play(kind, leader);
    } else if (kinds.contains(kind)) {
      Stream<FaultKind> missing =
          kinds.stream()
              .filter(other -> required.contains(other.label()) && !landed(other.label()));
      List<FaultKind> pair = Stream.concat(Stream.of(kind), missing).distinct().limit(2).toList();
      play(Episode.SOME, pair, leader, seeds.split());
    }
  }

  private void play(int number, Machine leader) throws IOException, InterruptedException {
    switch (number % 9) {
      case 2 -> play(Episode.RESTART_ALL, leader, seeds.split());
      case 4 -> storm(seeds.split());
      case 7 -> play(Episode.TOO_FEW, leader, seeds.split());
      default -> play(Episode.SOME, leader, seeds.split());
    }
  }

  private void play(Episode episode, Machine leader, SplittableRandom random)
      throws IOException, InterruptedException {
    play(episode, List.of(), leader, random);
  }

  /** The kinds of an episode of {@code SOME} are drawn, unless they are given. */
  private void play(Episode episode, List<FaultKind> given, Machine leader, SplittableRandom random)
      throws IOException, InterruptedException {
    List<Machine> order = new ArrayList<>(testbed.machines);
    Collections.shuffle(order, random);
    order.getLast().backUp();
    if (testbed.machines.size() > 5 && random.nextBoolean()) {
      // Gateways are among the nodes that do not vote.
      order.sort(Comparator.comparing(machine -> machine.votes));
    }
    if (random.nextInt(5) < 3) {
      Collections.swap(order, order.indexOf(leader), random.nextInt(4) == 0 ? 1 : 0);
    }
    List<Injection> injections = choose(episode, given, order, random);
    for (Injection injection : injections) {
      if (injection.kind == FaultKind.ROLL_BACK && !injection.victim.hasBackup()) {
        injection.victim.backUp();
        Thread.sleep(3000);
      }
    }
    if (episode == Episode.SOME && injections.size() == 2 && random.nextInt(4) == 0) {
      // The second machine fails while the cluster is healing from the first.
      strike(episode, injections.subList(0, 1), leader, order.getLast(), random);
      Thread.sleep(random.nextInt(10_000));
      injections.removeFirst();
    }
    strike(episode, injections, leader, order.getLast(), random);
  }

  private void strike(
      Episode episode,
      List<Injection> injections,
      Machine leader,
      Machine witness,
      SplittableRandom random)
      throws IOException, InterruptedException {
    boolean together = episode != Episode.SOME || random.nextBoolean();
    boolean cut = injections.stream().anyMatch(injection -> injection.kind == FaultKind.CUT_LINKS);
    boolean lasting =
        episode == Episode.ZONE || (episode == Episode.SOME && (random.nextInt(3) == 0 || cut));
    long hold = random.nextInt(500, random.nextBoolean() ? 4000 : 15_000);
    List<Begun> begun = new ArrayList<>();
    String phase = "";
    for (Injection injection : injections) {
      if (begun.isEmpty() || !together) {
        phase = aim(Catalog.pick(PHASES, random), witness);
      }
      begun.add(new Begun(injection, phase, History.now()));
      injection.begin();
    }
    String what =
        begun.stream()
            .map(
                b ->
                    b.injection().kind.label()
                        + " "
                        + name(b.injection().victim, leader)
                        + " in "
                        + b.phase())
            .collect(Collectors.joining(", "));
    History.say(episode + (lasting ? ", until a new job commits: " : ": ") + what);
    hold(injections, hold, lasting, what);
    List<Fault> faults = new ArrayList<>();
    for (Begun fault : begun) {
      Injection injection = fault.injection();
      boolean landed = injection.end();
      if (injection.lostPower()) {
        history.add(
            new Fault(
                "power_cut",
                injection.victim.name,
                fault.phase(),
                fault.start(),
                History.now(),
                landed));
      }
      faults.add(
          new Fault(
              injection.kind.label(),
              name(injection.victim, leader),
              fault.phase(),
              fault.start(),
              History.now(),
              landed));
    }
    History.say("repaired");
    if (episode == Episode.SOME) {
      faults.forEach(history::add);
    } else {
      String targets =
          faults.stream().map(f -> f.kind() + " " + f.target()).collect(Collectors.joining(", "));
      history.add(
          new Fault(
              episode.label(),
              targets,
              phase,
              faults.getFirst().start(),
              History.now(),
              faults.stream().allMatch(Fault::landed)));
    }
  }

  /** Any machines fail and return in quick succession, and keep their disks. */
  private void storm(SplittableRandom random) throws IOException, InterruptedException {
    List<FaultKind> gentle =
        possible(
            FaultKind.KILL,
            FaultKind.KILL,
            FaultKind.PAUSE,
            FaultKind.PAUSE,
            FaultKind.CUT_LINKS,
            FaultKind.DEAF,
            FaultKind.MUTE,
            FaultKind.FILL);
    String phase = aim(Catalog.pick(PHASES, random), testbed.machines.getFirst());
    long start = History.now();
    Map<Machine, Injection> active = new LinkedHashMap<>();
    int landed = 0;
    for (int step = 0; step < 24; step++) {
      boolean repair = active.size() > random.nextInt(4);
      Machine machine =
          Catalog.pick(repair ? List.copyOf(active.keySet()) : testbed.machines, random);
      if (active.containsKey(machine)) {
        History.say("STORM: repair " + machine.name);
        landed += active.remove(machine).end() ? 1 : 0;
      } else {
        List<Machine> others = new ArrayList<>(testbed.machines);
        others.remove(machine);
        Collections.shuffle(others, random);
        var injection =
            new Injection(Catalog.pick(gentle, random), machine, others, random.split());
        History.say("STORM: " + injection.kind.label() + " " + machine.name);
        active.put(machine, injection);
        injection.begin();
      }
      Thread.sleep(random.nextInt(3000));
    }
    for (Injection injection : active.values()) {
      landed += injection.end() ? 1 : 0;
    }
    History.say("repaired");
    history.add(new Fault("storm", landed + " faults", phase, start, History.now(), landed > 0));
  }

  /**
   * Loses three of five voters, and has {@code cluster recover} go on from the rest. The third goes
   * only once the last three hold every entry and file, so nothing that was confirmed may be lost.
   * One returns empty, and the other two on their old logs once the cluster has confirmed more, for
   * which the command is repeated.
   */
  private void recover(Machine leader, SplittableRandom random)
      throws IOException, InterruptedException {
    List<Machine> order = new ArrayList<>(testbed.machines);
    Collections.shuffle(order, random);
    Collections.swap(order, order.indexOf(leader), random.nextInt(3));
    List<Injection> lost =
        IntStream.range(0, 3)
            .mapToObj(
                i ->
                    new Injection(
                        i == 0 ? FaultKind.WIPE : FaultKind.KILL, order.get(i), List.of(), random))
            .toList();
    String targets =
        lost.stream().map(one -> name(one.victim, leader)).collect(Collectors.joining(", "));
    History.say("RECOVER: " + targets);
    lost.get(0).begin();
    lost.get(1).begin();
    var before = new Deadline(history, STALL, "the loss of two voters");
    String phase = "idle";
    boolean recovered = false;
    if (before.await("a new job commits", () -> workload.committedSince(before.start))
        && before.await("batches are merged", () -> workload.mergedSince(before.start))
        && before.await("three nodes hold all files", () -> testbed.healedOn(3))) {
      phase = aim(Catalog.pick(PHASES, random), order.getLast());
      lost.get(2).begin();
      recovered =
          new Deadline(history, STALL, "the loss of three voters")
              .await("`cluster recover` succeeds", () -> testbed.recover("--force"));
    }
    lost.get(0).end();
    var after = new Deadline(history, STALL, "a recovery");
    after.await("a new job commits", () -> workload.committedSince(after.start));
    lost.get(1).end();
    lost.get(2).end();
    // The last one's log may end in entries that it never got confirmed.
    new Deadline(history, STALL, "the return of two former voters")
        .await(
            "`cluster recover` takes them in",
            () -> testbed.recover("--discard") && testbed.allAreUp());
    History.say("repaired");
    history.add(new Fault("recover", targets, phase, before.start, History.now(), recovered));
  }

  private List<FaultKind> possible(FaultKind... wanted) {
    return Stream.of(wanted).filter(kind -> testbed.confined || !kind.needsConfinement()).toList();
  }

  private List<Injection> choose(
      Episode episode, List<FaultKind> given, List<Machine> order, SplittableRandom random) {
    List<FaultKind> chosen =
        switch (episode) {
          case SOME -> given.isEmpty() ? someKinds(random) : given;
          case RESTART_ALL -> {
            int wiped = random.nextInt(3);
            yield IntStream.range(0, order.size())
                .mapToObj(i -> i < wiped ? FaultKind.WIPE : FaultKind.KILL)
                .toList();
          }
          case ZONE -> {
            String zone = order.getFirst().zone;
            order.sort(Comparator.comparing(machine -> !machine.zone.equals(zone)));
            List<FaultKind> outages =
                possible(FaultKind.KILL, FaultKind.WIPE, FaultKind.PAUSE, FaultKind.ISOLATE);
            yield Collections.nCopies(
                (int) order.stream().filter(machine -> machine.zone.equals(zone)).count(),
                Catalog.pick(outages, random));
          }
          case TOO_FEW -> {
            List<FaultKind> gentle =
                possible(FaultKind.KILL, FaultKind.PAUSE, FaultKind.ISOLATE, FaultKind.FILL);
            yield Collections.nCopies(
                order.size() - random.nextInt(3), Catalog.pick(gentle, random));
          }
        };
    List<Injection> injections = new ArrayList<>();
    for (int i = 0; i < chosen.size(); i++) {
      Machine victim = order.get(i);
      List<Machine> others =
          order.subList(
              episode == Episode.SOME || episode == Episode.ZONE ? chosen.size() : 0, order.size());
      injections.add(
          new Injection(
              chosen.get(i),
              victim,
              others.stream().filter(m -> !m.equals(victim)).toList(),
              random.split()));
    }
    return injections;
  }

  private List<FaultKind> someKinds(SplittableRandom random) {
    if (random.nextInt(5) == 0) {
      return List.of(draw());
    }
    FaultKind first = draw();
    return List.of(first, random.nextInt(3) == 0 ? first : draw());
  }

  /** Deals the kinds from a shuffled deck, so that a short run meets many. */
  private FaultKind draw() {
    if (deck.isEmpty()) {
      deck.addAll(kinds);
      Collections.shuffle(deck, seeds);
    }
    return deck.removeLast();
  }

  /** Waits for a job to report the phase, and after a while takes any. Returns the phase seen. */
  private String aim(String wanted, Machine witness) throws InterruptedException {
    long start = History.now();
    while (History.now() < start + 20_000) {
      for (String job : workload.openJobs()) {
        Optional<String> phase = reads.report(job, witness.address);
        if (phase.isPresent() && (phase.get().equals(wanted) || History.now() > start + 8000)) {
          return phase.get();
        }
      }
      Thread.sleep(15);
    }
    return "idle";
  }

  private void hold(List<Injection> injections, long millis, boolean untilCommit, String what)
      throws IOException, InterruptedException {
    long start = History.now();
    while (History.now() < start + millis || (untilCommit && !workload.committedSince(start))) {
      if (History.now() > start + STALL.toMillis()) {
        history.add(
            new Violation(
                Rule.STUCK,
                "no new job committed in %d s of %s".formatted(STALL.toSeconds(), what)));
        return;
      }
      for (Injection injection : injections) {
        injection.sustain();
      }
      Thread.sleep(250);
    }
  }

  static String name(Machine machine, Machine leader) {
    return machine.name + (machine.equals(leader) ? " (leader)" : "");
  }
}
