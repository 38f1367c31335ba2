package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.ByteString;
import org.evenmatch.membership.Threads;
import org.junit.jupiter.api.Test;

final class StoppingTest extends LoneFollower {

  @Test
  void aServerStopsAlthoughItsStateMachineFailsMeanwhile() {
    LogEntryProto.Builder unreadable = entry("first");
    unreadable.getStateMachineLogEntryBuilder().setLogData(ByteString.copyFromUtf8("?"));
    CompletableFuture<Void> stopped;
    synchronized (follower.state()) {
      Threads.get(send(5, List.of(entry("held up"), unreadable), 3));
      stopped = CompletableFuture.runAsync(follower::close, Thread::startVirtualThread);
      ReplicaGroup.await(StoppingTest::awaitsTheStateMachine);
    }

    assertThat(stopped).succeedsWithin(Duration.ofSeconds(20));
  }

  private static boolean awaitsTheStateMachine() {
    return Thread.getAllStackTraces().entrySet().stream()
        .filter(thread -> thread.getKey().getState() == Thread.State.WAITING)
        .flatMap(thread -> Stream.of(thread.getValue()))
        .anyMatch(frame -> frame.getMethodName().equals("stopAndJoin"));
  }
}
