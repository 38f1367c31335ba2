package org.evenmatch.consensus;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Holds back an acknowledgement until its entries are on the disk. Ratis waits for that only when
 * it first gets an entry, and acknowledges a repeat at once.
 */
record SyncedAcks(Supplier<RaftLog> log) implements ServerInterceptor {
  private static final Duration POLL = Duration.ofMillis(2);

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    return next.startCall(
        new SimpleForwardingServerCall<>(call) {
          @Override
          public void sendMessage(A message) {
            if (!(message instanceof AppendEntriesReplyProto reply)
                || awaitSync(reply.getMatchIndex(), call)) {
              super.sendMessage(message);
            }
          }
        },
        headers);
  }

  /** False if the call ends first, or if a later leader has taken the entry back. */
  private boolean awaitSync(long index, ServerCall<?, ?> call) {
    while (log.get().getFlushIndex() < index) {
      if (call.isCancelled() || log.get().getNextIndex() <= index) {
        return false;
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
    return true;
  }
}
