package org.evenmatch.execution.worker;

import java.time.Duration;
import org.evenmatch.base.Packed;
import org.evenmatch.rpc.Operation;
import org.evenmatch.schedule.Assignments;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.WorkerReport;

/** What workers ask of the leader. */
public final class LeaderCalls {
  /** Asks where some tasks' partitions are. It is a new question whenever the version changes. */
  public record Locate(RunKey run, String stage, int firstTask, int endTask, long version)
      implements Packed {}

  public record Decision(RunKey run, String name) implements Packed {}

  public static final Operation<WorkerReport, Assignments> SYNC =
      new Operation<>("stage.sync", WorkerReport.class, Assignments.class);

  /** Answers with compressed {@code Sources}. */
  public static final Operation<Locate, byte[]> LOCATE =
      new Operation<>("stage.locate", Locate.class, byte[].class).cachedByGateways();

  /** Answers with the compressed value. */
  public static final Operation<Decision, byte[]> DECISION =
      new Operation<>("stage.decision", Decision.class, byte[].class).cachedByGateways();

  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private LeaderCalls() {}
}
