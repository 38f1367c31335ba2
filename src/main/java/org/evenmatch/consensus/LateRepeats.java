package org.evenmatch.consensus;

import java.io.UncheckedIOException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;

/**
 * Keeps a repeat of earlier entries from undoing a change of voters. Ratis forgets every list of
 * voters from a request's first entry on, even one that stays in its log. If elected, it would then
 * count the wrong votes. So such a request is lengthened to reach that list.
 */
final class LateRepeats implements ServerInterceptor {
  private final Supplier<RaftServer.Division> server;

  /** A leader's old stream may still deliver beside its new one. */
  private final Lock appending = new ReentrantLock();

  LateRepeats(Supplier<RaftServer.Division> server) {
    this.server = server;
  }

  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      @Override
      @SuppressWarnings("unchecked") // The message keeps its class.
      public void onMessage(Q message) {
        if (message instanceof AppendEntriesRequestProto append && append.getEntriesCount() > 0) {
          appending.lock();
          try {
            super.onMessage((Q) lengthened(append));
          } finally {
            appending.unlock();
          }
        } else {
          super.onMessage(message);
        }
      }
    };
  }

  private AppendEntriesRequestProto lengthened(AppendEntriesRequestProto request) {
    RaftLog log = server.get().getRaftLog();
    long list = server.get().getRaftConf().getLogEntryIndex();
    long last = request.getEntriesList().getLast().getIndex();
    // Ratis refuses a repeat of committed entries. And only if the sender wrote the list is it
    // certain to have the same entries up to there, which the answer will claim.
    if (list <= last
        || request.getEntries(0).getIndex() <= log.getLastCommittedIndex()
        || !log.contains(TermIndex.valueOf(request.getLeaderTerm(), list))) {
      return request;
    }
    AppendEntriesRequestProto.Builder longer = request.toBuilder();
    try {
      for (long index = last + 1; index <= list; index++) {
        longer.addEntries(log.get(index));
      }
    } catch (RaftLogIOException e) {
      throw new UncheckedIOException(e);
    }
    return longer.build();
  }
}
