package org.evenmatch.faults;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.evenmatch.faults.Violation.Rule;

/**
 * A rolling upgrade to the tests' {@code NewerRelease}, in three episodes. Other faults come in
 * between, so they meet mixed releases, then the newer one at the old version, then the new
 * version.
 */
final class Upgrade {
  /** What a node of that release logs once the new version is in force. */
  private static final String APPLIED = "the newer command was applied";

  private static final String JAVA = System.getProperty("java.home") + "/bin/java";

  private final Commands commands;
  private final Http http;
  private final History history;
  private final String newerOptions;
  private final List<Machine> order;
  private int episodes;

  /** Builds the newer release into a folder. */
  Upgrade(Testbed testbed, Commands commands, Http http, History history, Path folder)
      throws IOException, InterruptedException {
    this.commands = commands;
    this.http = http;
    this.history = history;
    Path root = commands.launcher.getParent().getParent();
    String tests = Files.readString(root.resolve("target/test-classpath")).strip();
    Commands.tool(
        "env",
        "--chdir=" + root,
        JAVA,
        "-cp",
        "modules/testkit/target/test-classes:" + tests,
        "org.evenmatch.local.NewerRelease",
        folder);
    newerOptions = "-cp " + folder + ":" + root.resolve("target/evenmatch.jar");
    order = new ArrayList<>(testbed.machines);
    Collections.shuffle(order, new SplittableRandom(history.setup.seed()));
  }

  boolean isDone() {
    return episodes == 3;
  }

  void play() throws IOException, InterruptedException {
    long start = History.now();
    int half = order.size() / 2;
    episodes++;
    History.say("UPGRADE: episode " + episodes);
    if (episodes == 1) {
      roll(order.subList(0, half + 1), newerOptions);
      roll(order.subList(half, half + 1), "");
      Op early = upgrade();
      if (early.exit != 3) {
        history.add(new Violation(Rule.WRONG_EXIT, "beside an older release: " + early));
      }
    } else if (episodes == 2) {
      roll(order.subList(half, order.size()), newerOptions);
    } else {
      if (applied()) {
        history.add(new Violation(Rule.WRONG_STATUS, "the version rose before `cluster upgrade`"));
      }
      String program = " -XX:TieredStopAtLevel=1 %s org.evenmatch.cli.Main".formatted(newerOptions);
      commands.operator = List.of((JAVA + program).split(" ", -1));
      var deadline = new Deadline(history, Workload.TIMEOUT, "an upgrade");
      boolean landed =
          deadline.await("`cluster upgrade` succeeds", () -> upgrade().ok())
              && deadline.await("the new version is in force", this::applied);
      history.add(new Fault("upgrade", "all", "unknown", start, History.now(), landed));
    }
  }

  /** As the manual says: one at a time, each once the last is ready. */
  private void roll(List<Machine> machines, String options)
      throws IOException, InterruptedException {
    for (Machine machine : machines) {
      long start = History.now();
      boolean landed = machine.terminate();
      machine.awaitExit();
      machine.newerRelease = options;
      machine.start();
      new Deadline(history, Workload.TIMEOUT, "a rolling restart")
          .await(machine.name + " is ready", () -> http.isReady(machine.address));
      String kind = options.isEmpty() ? "older_release" : "newer_release";
      history.add(new Fault(kind, machine.name, "unknown", start, History.now(), landed));
    }
  }

  private Op upgrade() throws IOException, InterruptedException {
    return commands.run(new Op(), List.of("cluster", "upgrade"), Commands.IGNORE);
  }

  private boolean applied() throws IOException {
    for (Machine machine : order) {
      if (machine.log().contains(APPLIED)) {
        return true;
      }
    }
    return false;
  }
}
