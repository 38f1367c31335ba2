package org.evenmatch.consensus;

import java.io.UncheckedIOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a repeat of earlier entries from undoing a change of voters. Ratis forgets every list of
 * voters from a request's first entry on, even one that stays in its log. If elected, it would then
 * count the wrong votes. So such a request is lengthened to reach that list. The sender may not
 * have the added entries, so they are neither committed nor acknowledged.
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
    Map<Long, Long> lastSentByCall = new ConcurrentHashMap<>();
    ServerCall<Q, A> answering =
        new SimpleForwardingServerCall<>(call) {
          @Override
          @SuppressWarnings("unchecked") // The message keeps its class.
          public void sendMessage(A message) {
            super.sendMessage(
                message instanceof AppendEntriesReplyProto reply
                    ? (A) upTo(lastSentByCall.remove(reply.getServerReply().getCallId()), reply)
                    : message);
          }
        };
    return new SimpleForwardingServerCallListener<>(next.startCall(answering, headers)) {
      @Override
      @SuppressWarnings("unchecked") // The message keeps its class.
      public void onMessage(Q message) {
        if (message instanceof AppendEntriesRequestProto append && append.getEntriesCount() > 0) {
          appending.lock();
          try {
            super.onMessage((Q) lengthened(append, lastSentByCall));
          } finally {
            appending.unlock();
          }
        } else {
          super.onMessage(message);
        }
      }
    };
  }

  private static AppendEntriesReplyProto upTo(@Nullable Long last, AppendEntriesReplyProto reply) {
    return last == null || reply.getResult() != AppendResult.SUCCESS
        ? reply
        : reply.toBuilder().setMatchIndex(last).setNextIndex(last + 1).build();
  }

  private AppendEntriesRequestProto lengthened(
      AppendEntriesRequestProto request, Map<Long, Long> lastSentByCall) {
    RaftLog log = server.get().getRaftLog();
    long list = server.get().getRaftConf().getLogEntryIndex();
    long last = request.getEntriesList().getLast().getIndex();
    // Ratis refuses committed entries and deposed senders. Entries that differ from the log's
    // rightly take the list with them.
    if (list <= last
        || request.getEntries(0).getIndex() <= log.getLastCommittedIndex()
        || request.getLeaderTerm() < server.get().getInfo().getCurrentTerm()
        || !log.contains(TermIndex.valueOf(request.getEntriesList().getLast()))) {
      return request;
    }
    lastSentByCall.put(request.getServerRequest().getCallId(), last);
    AppendEntriesRequestProto.Builder longer =
        request.toBuilder().setLeaderCommit(Math.min(request.getLeaderCommit(), last));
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
