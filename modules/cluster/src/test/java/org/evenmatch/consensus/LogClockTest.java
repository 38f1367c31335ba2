package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.evenmatch.dataset.Batch;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.GetRunFigures;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two voters, and the nodes that send the commands, whose clocks are 400 days apart. */
final class LogClockTest {
  private static final long SKEW = Duration.ofDays(400).toMillis();
  private static final long DAY = Duration.ofDays(1).toMillis();

  private final AtomicLong firstClock = new AtomicLong(SKEW);
  private final LockedState first = new LockedState(() -> Instant.ofEpochMilli(firstClock.get()));
  private final LockedState second = new LockedState(() -> Instant.ofEpochMilli(2 * SKEW));

  @BeforeEach
  void load() {
    Upload upload = new Upload("upload", "d", "key", "a");
    Batch empty = new Batch(null, false, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    log(first, new BeginUpload(upload, null, false));
    log(first, new CommitBatch(upload, empty, 0, 0, null));
  }

  @Test
  void aRunsDurationDependsOnNoClockOfANode() {
    String id = start(first, "a").id();
    firstClock.addAndGet(SKEW);
    log(first, new BeginUpload(new Upload("other", "d", "other", "a"), null, false));
    assertThat(List.of(second.now(), first.read(new GetRunFigures(id)::read).now()))
        .allMatch(now -> now >= SKEW && now < SKEW + DAY);
    Threads.sleep(Duration.ofMillis(20));

    RunInfo ended = log(second, new AbortRun(id, null, RunFigures.NONE, 3 * SKEW));

    assertThat(ended.endedAt() - ended.submittedAt()).isBetween(10L, DAY);
    assertThat(first.encode()).isEqualTo(second.encode());
  }

  @Test
  void betweenRunsTheLeadersOwnClockCounts() {
    log(first, new AbortRun(start(first, "a").id(), null, RunFigures.NONE, 0));

    assertThat(start(second, "b").submittedAt()).isBetween(2 * SKEW, 2 * SKEW + DAY);
  }

  private RunInfo start(LockedState leader, String key) {
    return log(leader, new StartRun(key, "job", "d", false, new byte[0], 0));
  }

  private <R> R log(LockedState leader, Command<R> command) {
    LeaderSession session =
        new LeaderSession(
            leader,
            entry -> {
              first.apply(entry, true);
              return second.apply(entry, true);
            });
    try {
      return Threads.get(session.propose(command));
    } finally {
      session.end();
    }
  }
}
