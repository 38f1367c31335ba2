package org.apache.ratis.server.impl;

import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.impl.LeaderElection.ServerInterface;
import org.apache.ratis.server.util.ServerStringUtils;

/** A server's election, in which all vote for it. Elections are private to this package. */
public final class WatchedElection implements Runnable {
  /** The steps that must not be taken beside a vote, and whether each held the server's lock. */
  public final List<String> steps = new CopyOnWriteArrayList<>();

  /** Completes once it asks for the votes of its new term. */
  public final CompletableFuture<Boolean> asked = new CompletableFuture<>();

  /** Those votes arrive once this is complete. */
  public final CompletableFuture<Boolean> answered = new CompletableFuture<>();

  private final LeaderElection election;
  private final CompletableFuture<Boolean> leads = new CompletableFuture<>();

  public WatchedElection(RaftServer.Division server) {
    ServerInterface real = ServerInterface.get((RaftServerImpl) server);
    Object watched =
        Proxy.newProxyInstance(
            ServerInterface.class.getClassLoader(),
            new Class<?>[] {ServerInterface.class},
            (_, method, arguments) -> {
              String name = method.getName();
              if (name.equals("initElection") || name.equals("changeToLeader")) {
                steps.add(name + (Thread.holdsLock(server) ? " locked" : " unlocked"));
              }
              return switch (name) {
                case "isCandidate" -> !leads.isDone();
                case "changeToLeader" -> leads.complete(true);
                case "requestVote" -> vote((RequestVoteRequestProto) arguments[0]);
                default -> {
                  method.setAccessible(true);
                  yield method.invoke(real, arguments);
                }
              };
            });
    election = LeaderElection.newInstance((ServerInterface) watched, false);
  }

  /** Does what a follower does at its time-out. The result says whether that election is over. */
  public static BooleanSupplier timeOut(RaftServer.Division server) {
    ((RaftServerImpl) server).changeToCandidate(false);
    String name = ServerStringUtils.generateUnifiedName(server.getMemberId(), LeaderElection.class);
    return () ->
        Thread.getAllStackTraces().keySet().stream()
            .noneMatch(thread -> thread.getName().startsWith(name));
  }

  @Override
  public void run() {
    election.startInForeground();
  }

  /** Does what a server does to its election as it turns follower. */
  public void callOff() {
    var _ = election.shutdown();
  }

  private RequestVoteReplyProto vote(RequestVoteRequestProto request) {
    if (!request.getPreVote()) {
      asked.complete(true);
      answered.join();
    }
    return RequestVoteReplyProto.newBuilder()
        .setTerm(request.getCandidateTerm())
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setReplyId(request.getServerRequest().getReplyId())
                .setSuccess(true))
        .build();
  }
}
