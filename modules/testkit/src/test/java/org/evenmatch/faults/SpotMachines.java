package org.evenmatch.faults;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.evenmatch.faults.Violation.Rule;

/** Keeps replacing compute nodes by new ones of other names, whatever else is failing. */
final class SpotMachines {
  static final String CHURN = "churn";

  private final List<Machine> machines;
  private final History history;
  private final SplittableRandom random;
  private final CountDownLatch stopped = new CountDownLatch(1);
  private final FutureTask<Boolean> churn = new FutureTask<>(this::churn);

  SpotMachines(List<Machine> machines, History history) {
    this.machines = new ArrayList<>(machines);
    this.history = history;
    random = new SplittableRandom(history.setup.seed());
    Thread.ofPlatform().daemon().start(churn);
  }

  /** Leaves all of them running. */
  void finish() throws ExecutionException, InterruptedException {
    stopped.countDown();
    churn.get();
  }

  /** Takes a fifth of them at a time, and every third time all. Even a short run has one round. */
  private boolean churn() throws IOException, InterruptedException {
    for (int round = 1;
        !machines.isEmpty() && (pause(random.nextInt(8000, 15_000)) || round == 1);
        round++) {
      Collections.shuffle(machines, random);
      List<Machine> taken =
          round % 3 == 0 ? machines : machines.subList(0, Math.ceilDiv(machines.size(), 5));
      String names = String.join(", ", taken.stream().map(machine -> machine.name).toList());
      History.say("CHURN: " + names);
      long start = History.now();
      for (Machine machine : taken) {
        if (!machine.files("store"::equals).isEmpty() || !machine.files("raft"::equals).isEmpty()) {
          history.add(new Violation(Rule.BAD_COPIES, machine.name + " holds a copy or a log"));
        }
        if (!machine.kill()) {
          history.add(new Violation(Rule.NODE_DIED, machine.name + " exited by itself"));
        }
        machine.wipe();
      }

      pause(random.nextInt(3000));
      for (Machine machine : taken) {
        machine.startAs(machine.name + "-" + round);
      }
      history.add(new Fault(CHURN, names, "unknown", start, History.now(), true));
    }
    return true;
  }

  /** False once the churn must end. */
  private boolean pause(int millis) throws InterruptedException {
    return !stopped.await(millis, TimeUnit.MILLISECONDS);
  }
}
