package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.FrameParts;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Address;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.Ids;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Mark;
import org.evenmatch.metadata.Member;
import org.evenmatch.node.AdminClient;
import org.evenmatch.rpc.FreePorts;
import org.evenmatch.rpc.Gate;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StaleVoterIT {
  private static final String HOST = "127.0.0.1";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final List<AutoCloseable> opened = new ArrayList<>();
  private final List<LiveCluster> nodes = new ArrayList<>();
  @TempDir private Path folder;
  private Path keys;

  @BeforeEach
  void issueKeys() {
    keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
  }

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  @Test
  void voterThatDisagreesOnWhoVotesGetsANewRaftId() throws Exception {
    AdminClient admin = create(1);
    LiveCluster follower = followers().getFirst();
    RaftReplica stale = follower.replica().orElseThrow();

    makeStale(stale);
    assertThat(admin.report().shortfall(3)).contains("2 of 3");

    admin.await(TIMEOUT, report -> report.shortfall(3));
    assertThat(follower.replica().orElseThrow().name()).isNotEqualTo(stale.name());
  }

  @Test
  void staleVoterKeepsItsVoteWhileRaftCannotReachTwoOthers() throws Exception {
    create(2);
    List<LiveCluster> followers = followers();
    List<RaftReplica> replicas = followers.stream().map(it -> it.replica().orElseThrow()).toList();
    List<String> cut = replicas.subList(0, 2).stream().map(it -> it.name().id()).toList();
    FaultyLinks links = new FaultyLinks(0, Runnable::run, (_, _) -> {});
    opened.add(links::disconnectAll);
    links.open((from, to) -> !cut.contains(from) && !cut.contains(to));
    nodes.forEach(node -> links.connect(node.replica().orElseThrow()));

    makeStale(replicas.getLast());
    Threads.sleep(VoterReconciler.STALE_AFTER.plusSeconds(6));

    assertThat(followers.getLast().replica()).contains(replicas.getLast());
    followers.getLast().metadata().submit(Mark.of("written"));
  }

  private AdminClient create(int tolerate) {
    List<String> seeds = seeds(2 * tolerate + 1);
    seeds.forEach(seed -> nodes.add(start(seed, seeds)));
    AdminClient admin = new AdminClient(keys, seeds);
    admin.create(seeds, tolerate, TIMEOUT);
    serve();
    admin.await(TIMEOUT, report -> report.shortfall(seeds.size()));
    return admin;
  }

  private List<LiveCluster> followers() {
    return nodes.stream().filter(it -> it.replica().orElseThrow().leadingTerm().isEmpty()).toList();
  }

  private static void makeStale(RaftReplica replica) throws ReflectiveOperationException {
    List<Voter> voters = replica.voters().current();
    Object keeper = field(RaftReplica.class, "stateMachine").get(replica);
    field(MetadataStateMachine.class, "voters")
        .set(keeper, Voters.of(voters.subList(0, voters.size() - 1)));
  }

  /** A leader that is lost in mid-change leaves one voter too few or too many. */
  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void interruptedChangeEndsWithThreeVoters(int left) throws Exception {
    List<String> seeds = seeds(4);
    seeds.forEach(seed -> nodes.add(start(seed, seeds)));
    Voters voters =
        Voters.of(
            IntStream.range(0, left)
                .mapToObj(i -> Voter.fresh("voter" + i, seeds.get(i)))
                .toList());
    byte[] snapshot = RaftSnapshot.file(voters, () -> FrameParts.of(ClusterState.tolerating(1)));
    Hello hello = Hello.of(Ids.next());
    try (TlsRpc rpc = new TlsRpc(Credentials.load(keys, Role.NODE), HOST, 0, HOST)) {
      rpc.guard(naming(hello));
      for (Voter voter : voters.current()) {
        RaftNodeManager.Bootstrap request =
            new RaftNodeManager.Bootstrap(hello, new LogName(1, voter.id()), voters);
        rpc.call(
            voter.address(), RaftNodeManager.SEAL, new RaftNodeManager.Seal(hello, 1), TIMEOUT);
        rpc.upload(
            voter.address(),
            RaftNodeManager.BOOTSTRAP,
            request,
            ByteBuffer.wrap(snapshot),
            TIMEOUT);
      }
    }
    serve();

    new AdminClient(keys, seeds)
        .await(TIMEOUT, _ -> settledSizes().equals(List.of(3, 3, 3)) ? "" : "not three");
  }

  /** Nodes take calls only from a caller that names its release. */
  private static Gate naming(Hello hello) {
    return new Gate() {
      @Override
      public String identity() {
        return hello.text();
      }

      @Override
      public void admit(String caller, String operation) {}
    };
  }

  private List<Integer> settledSizes() {
    return nodes.stream()
        .flatMap(node -> node.replica().stream())
        .map(replica -> replica.settledVoters().orElse(Voters.NONE).current().size())
        .toList();
  }

  private static List<String> seeds(int count) {
    int port = FreePorts.find(2 * count);
    return IntStream.range(0, count).mapToObj(i -> HOST + ":" + (port + 2 * i)).toList();
  }

  private void serve() {
    for (LiveCluster node : nodes) {
      Threads.get(node.joined());
      node.serve();
    }
  }

  private LiveCluster start(String address, List<String> seeds) {
    Credentials credentials = Credentials.load(keys, Role.NODE);
    Address listen = Address.parse(address);
    String name = "voter" + seeds.indexOf(address);
    DataFolder data = DataFolder.open(folder.resolve(name));
    TlsRpc rpc = new TlsRpc(credentials, HOST, listen.port(), HOST);
    Member member = new Member(data.nodeId(), name, address, "", 1, 1L << 30);
    LiveCluster node = new LiveCluster(rpc, data, member, listen, seeds, credentials);
    opened.addAll(List.of(data, rpc, node));
    return node;
  }

  private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
    Field field = owner.getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
