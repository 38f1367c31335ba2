package org.evenmatch.consensus;

import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.proto.RaftProtos.StartLeaderElectionRequestProto;
import org.apache.ratis.thirdparty.io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import org.apache.ratis.thirdparty.io.grpc.Metadata;
import org.apache.ratis.thirdparty.io.grpc.ServerCall;
import org.apache.ratis.thirdparty.io.grpc.ServerCallHandler;
import org.apache.ratis.thirdparty.io.grpc.ServerInterceptor;
import org.apache.ratis.thirdparty.io.grpc.Status;

/**
 * Refuses Raft messages that are meant for another Raft id. Ratis does not check, so a node back on
 * its old port under a new id would acknowledge entries for both ids, and be counted twice.
 */
record AddresseeCheck(String id) implements ServerInterceptor {
  @Override
  public <Q, A> ServerCall.Listener<Q> interceptCall(
      ServerCall<Q, A> call, Metadata headers, ServerCallHandler<Q, A> next) {
    return new SimpleForwardingServerCallListener<>(next.startCall(call, headers)) {
      private boolean refused;

      @Override
      public void onMessage(Q message) {
        if (!refused && !addressee(message).equals(id)) {
          refused = true;
          call.close(Status.NOT_FOUND.withDescription("this Raft id is " + id), new Metadata());
        }
        if (!refused) {
          super.onMessage(message);
        }
      }

      @Override
      public void onHalfClose() {
        if (!refused) {
          super.onHalfClose();
        }
      }
    };
  }

  /** Empty for every other kind of message: voters have no use for them. */
  private static String addressee(Object message) {
    return switch (message) {
      case AppendEntriesRequestProto append ->
          append.getServerRequest().getReplyId().toStringUtf8();
      case RequestVoteRequestProto vote -> vote.getServerRequest().getReplyId().toStringUtf8();
      case InstallSnapshotRequestProto part -> part.getServerRequest().getReplyId().toStringUtf8();
      case StartLeaderElectionRequestProto handOver ->
          handOver.getServerRequest().getReplyId().toStringUtf8();
      default -> "";
    };
  }
}
