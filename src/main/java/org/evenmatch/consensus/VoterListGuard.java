package org.evenmatch.consensus;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto.AppendResult;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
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
import org.evenmatch.base.Failure;
import org.evenmatch.cluster.Threads;
import org.jspecify.annotations.Nullable;

/**
 * Keeps Ratis from forgetting a list of voters that is in its log. If elected, it would then count
 * the wrong votes. It forgets in two ways:
 *
 * <ul>
 *   <li>A repeat of earlier entries takes every list from its first entry on. So it is lengthened
 *       to reach the newest. The sender may not have the added entries, so they are neither
 *       committed nor acknowledged.
 *   <li>A request that overwrites entries loses the lists that it brings itself. So the overwriting
 *       is done first, and the request then finds nothing to take back.
 * </ul>
 */
final class VoterListGuard implements ServerInterceptor {
  private static final Duration POLL = Duration.ofMillis(100);

  private final Supplier<RaftServer.Division> server;

  /** A leader's old stream may still deliver beside its new one. */
  private final Lock appending = new ReentrantLock();

  VoterListGuard(Supplier<RaftServer.Division> server) {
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
        if (message instanceof AppendEntriesRequestProto append) {
          appending.lock();
          try {
            overwriteFirst(append);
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

  private void overwriteFirst(AppendEntriesRequestProto request) {
    List<LogEntryProto> entries = request.getEntriesList();
    if (entries.stream().noneMatch(LogEntryProto::hasConfigurationEntry)) {
      return;
    }
    RaftLog log = server.get().getRaftLog();
    for (int i = 0; i < entries.size(); i++) {
      TermIndex stored = log.getTermIndex(entries.get(i).getIndex());
      if (stored != null && stored.getTerm() != entries.get(i).getTerm()) {
        // Nothing may be committed yet, or Ratis would refuse the whole request as too old.
        appendAndWait(
            request.toBuilder()
                .clearEntries()
                .addAllEntries(entries.subList(0, i + 1))
                .setLeaderCommit(RaftLog.INVALID_LOG_INDEX)
                .build());
        return;
      }
    }
  }

  /** Waits for the disk, as until then the log counts the overwritten entries as synced. */
  private void appendAndWait(AppendEntriesRequestProto request) {
    try {
      Future<?> reply = server.get().getRaftServer().appendEntriesAsync(request);
      while (!Threads.await(reply, POLL)) {
        if (!server.get().getInfo().isAlive() || Thread.currentThread().isInterrupted()) {
          throw Failure.notNow("the voter has stopped");
        }
      }
      Threads.get(reply);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static AppendEntriesReplyProto upTo(@Nullable Long last, AppendEntriesReplyProto reply) {
    return last == null || reply.getResult() != AppendResult.SUCCESS
        ? reply
        : reply.toBuilder().setMatchIndex(last).setNextIndex(last + 1).build();
  }

  private AppendEntriesRequestProto lengthened(
      AppendEntriesRequestProto request, Map<Long, Long> lastSentByCall) {
    if (request.getEntriesCount() == 0) {
      return request;
    }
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
