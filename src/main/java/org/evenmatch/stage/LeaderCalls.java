package org.evenmatch.stage;

import java.time.Duration;
import org.evenmatch.rpc.Operation;
import org.evenmatch.schedule.Orders;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.Sync;
import org.evenmatch.task.Input;

/** What workers ask of the leader. */
final class LeaderCalls {
  record Locate(RunKey run, Input input) {}

  record Decision(RunKey run, String name) {}

  static final Operation<Sync, Orders> SYNC =
      new Operation<>("stage.sync", Sync.class, Orders.class);

  /** Answers with compressed {@code Sources}. */
  static final Operation<Locate, byte[]> LOCATE =
      new Operation<>("stage.locate", Locate.class, byte[].class);

  /** Answers with the compressed value. */
  static final Operation<Decision, byte[]> DECISION =
      new Operation<>("stage.decision", Decision.class, byte[].class);

  static final Duration PATIENCE = Duration.ofSeconds(30);

  private LeaderCalls() {}
}
