package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.membership.Threads;
import org.junit.jupiter.api.Test;

final class LogStallTest extends LoneFollower {
  private final LogStall stall = new LogStall(3);

  @Test
  void onlyEntriesThatWaitWithoutProgressAreAStall() {
    LogStall.Progress progress = new LogStall.Progress(3);
    assertThat(Stream.of(1, 1, 1, 1, 1).map(done -> progress.look(done, 1))).containsOnly(false);
    assertThat(Stream.of(2, 2, 2, 3, 3, 3).map(done -> progress.look(done, 9))).containsOnly(false);
    assertThat(progress.look(3, 9)).isTrue();
    assertThat(progress.look(4, 9)).isFalse();
  }

  /** It would give way as soon as it is elected, and so would each of its successors. */
  @Test
  void aServerWhoseEntriesOnlyWaitForAMajorityDoesNotStall() {
    Threads.get(send(5, "first"));

    assertThat(Stream.generate(() -> stall.look(follower)).limit(10)).containsOnly(false);
  }

  @Test
  void aServerWhoseSyncHangsStalls() {
    stallDisk();
    var reply = send(5, List.of(entry("first")), 2);
    ReplicaGroup.await(() -> stall.look(follower));

    diskWorks.complete(true);
    Threads.get(reply);

    ReplicaGroup.await(() -> follower.division().getInfo().getLastAppliedIndex() == 2);
    assertThat(Stream.generate(() -> stall.look(follower)).limit(5)).containsOnly(false);
  }
}
