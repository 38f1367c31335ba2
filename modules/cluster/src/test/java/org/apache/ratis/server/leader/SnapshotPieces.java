package org.apache.ratis.server.leader;

import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.server.RaftServer;

/** Reads a snapshot as a leader's sender does. That reader is private to this package. */
public final class SnapshotPieces {
  private SnapshotPieces() {}

  public static InstallSnapshotRequestProto first(RaftServer.Division server) {
    return new InstallSnapshotRequests(
            server,
            server.getId(),
            "request",
            server.getStateMachine().getLatestSnapshot(),
            1 << 20)
        .iterator()
        .next();
  }
}
