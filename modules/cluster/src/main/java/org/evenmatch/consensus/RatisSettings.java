package org.evenmatch.consensus;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.Parameters;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.grpc.GrpcConfigKeys;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.LeaderElection;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.util.ProtoUtils;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Address;
import org.evenmatch.security.Credentials;

/** How Ratis is set up, and how voters are described to it. */
final class RatisSettings {
  /** Room for the largest batch of commands and its framing. */
  static final SizeInBytes ENTRY_LIMIT =
      SizeInBytes.valueOf(LeaderSession.BATCH_BYTES + (256 << 10));

  static final int SEGMENT_BYTES = 4 << 20;

  static final Duration SHORTEST_ELECTION_TIMEOUT = Duration.ofSeconds(4);
  static final Duration LONGEST_ELECTION_TIMEOUT = Duration.ofSeconds(5);

  /** A recruit that has not answered for so long is given up. */
  static final Duration RECRUIT_SILENCE = Duration.ofSeconds(10);

  private static final long ENTRIES_PER_SNAPSHOT = 8192;
  private static final int RAFT_PORT_OFFSET = 1;

  private RatisSettings() {}

  static RaftProperties properties(Path folder, Address listen) {
    RaftProperties settings = new RaftProperties();
    RaftServerConfigKeys.setStorageDir(settings, List.of(folder.toFile()));
    network(settings, listen);
    timing(settings);
    storage(settings);
    return settings;
  }

  private static void network(RaftProperties settings, Address listen) {
    GrpcConfigKeys.Server.setHost(settings, listen.host());
    GrpcConfigKeys.Server.setPort(settings, listen.port() + RAFT_PORT_OFFSET);
    GrpcConfigKeys.setUseEpoll(settings, false);
    GrpcConfigKeys.Server.setHeartbeatChannel(settings, false);
    GrpcConfigKeys.setMessageSizeMax(settings, SizeInBytes.valueOf(2 * ENTRY_LIMIT.getSize()));
    Log.Appender.setBufferByteLimit(settings, ENTRY_LIMIT);
    Log.Appender.setSnapshotChunkSizeMax(settings, SizeInBytes.ONE_MB);
    Log.Appender.setRetryPolicy(settings, "10ms,5, 200ms,1000000000");
    Log.Appender.setWaitTimeMin(settings, TimeDuration.ZERO);
  }

  private static void timing(RaftProperties settings) {
    // A leader whose one core is saturated can fall silent for seconds. A killed leader is noticed
    // much sooner.
    RaftServerConfigKeys.Rpc.setTimeoutMin(settings, millis(SHORTEST_ELECTION_TIMEOUT.toMillis()));
    RaftServerConfigKeys.Rpc.setTimeoutMax(settings, millis(LONGEST_ELECTION_TIMEOUT.toMillis()));
    RaftServerConfigKeys.Rpc.setRequestTimeout(settings, millis(10_000));
    RaftServerConfigKeys.setStagingTimeout(settings, millis(RECRUIT_SILENCE.toMillis()));
    // Ratis also makes a leader step down after a pause of this length, as for a full collection.
    LeaderElection.setLeaderStepDownWaitTime(settings, millis(8000));
    LeaderElection.setMemberMajorityAdd(settings, true);
    // By default, a pause of a minute closes the server.
    RaftServerConfigKeys.setCloseThreshold(settings, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    RaftServerConfigKeys.RetryCache.setExpiryTime(settings, millis(5000));
  }

  private static void storage(RaftProperties settings) {
    Log.setWriteBufferSize(settings, SizeInBytes.valueOf(ENTRY_LIMIT.getSize() + 8));
    Log.setSegmentSizeMax(settings, SizeInBytes.valueOf(SEGMENT_BYTES));
    Log.setPreallocatedSize(settings, SizeInBytes.valueOf("256k"));
    Log.setSegmentCacheNumMax(settings, 1);
    // With this on, a follower drops a request that starts at the index of one that it is still
    // writing, whatever its term and length, and acknowledges it all the same.
    Log.setAppendEntriesComposeEnabled(settings, false);
    // No server restarts on its log, so none needs the commit index stored in it.
    Log.setLogMetadataEnabled(settings, false);
    Log.setPurgeUptoSnapshotIndex(settings, true);
    Log.setPurgePreservationLogNum(settings, 256);
    Log.setPurgeGap(settings, 1);
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(settings, true);
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(settings, ENTRIES_PER_SNAPSHOT);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(settings, false);
    RaftServerConfigKeys.Snapshot.setRetentionFileNum(settings, 2);
  }

  static Parameters parameters(Credentials credentials, String id) {
    Parameters parameters = new Parameters();
    GrpcConfigKeys.TLS.setConf(parameters, tls(credentials));
    GrpcConfigKeys.Server.setServicesCustomizer(
        parameters,
        (server, _) ->
            server
                .intercept(new AddresseeCheck(id))
                .channelFactory(() -> RaftPortGuard.listener(credentials))
                .bossEventLoopGroup(RaftPortGuard.acceptor())
                .workerEventLoopGroup(RaftPortGuard.workers()));
    return parameters;
  }

  /** Netty's first TLS context takes half of a server's start, as it loads all of BouncyCastle. */
  static void loadTls(Credentials credentials) {
    GrpcUtil.buildSslContextForServer(tls(credentials));
  }

  private static GrpcTlsConfig tls(Credentials credentials) {
    return GrpcTlsConfig.newBuilder()
        .setMutualTls(true)
        .setKeyManager(credentials.keyManager())
        .setTrustManager(credentials.trustNodes())
        .setSslProvider(SslProvider.JDK)
        .setProtocols(Credentials.PROTOCOL)
        .build();
  }

  static List<RaftPeer> peers(List<Voter> voters) {
    return voters.stream()
        .map(
            voter ->
                RaftPeer.newBuilder()
                    .setId(voter.id())
                    .setAddress(Address.parse(voter.address()).plus(RAFT_PORT_OFFSET).toString())
                    .setClientAddress(voter.address())
                    .build())
        .toList();
  }

  static Voters voters(Collection<RaftPeer> current, Collection<RaftPeer> previous) {
    return new Voters(voters(current), voters(previous));
  }

  static Voters voters(RaftConfigurationProto stored) {
    return voters(
        ProtoUtils.toRaftPeers(stored.getPeersList()),
        ProtoUtils.toRaftPeers(stored.getOldPeersList()));
  }

  private static List<Voter> voters(Collection<RaftPeer> peers) {
    return peers.stream()
        .map(peer -> new Voter(peer.getId().toString(), peer.getClientAddress()))
        .sorted(Comparator.comparing(Voter::id))
        .toList();
  }

  private static TimeDuration millis(long count) {
    return TimeDuration.valueOf(count, TimeUnit.MILLISECONDS);
  }
}
