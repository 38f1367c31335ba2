package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.cluster.Address;
import org.evenmatch.cluster.DataFolder;
import org.evenmatch.cluster.Threads;
import org.evenmatch.local.TestCluster;
import org.evenmatch.metadata.Member;
import org.evenmatch.node.Operator;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class StaleVoterIT {
  private static final String HOST = "127.0.0.1";
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final List<AutoCloseable> opened = new ArrayList<>();
  @TempDir private Path folder;

  @AfterEach
  void close() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  @Test
  void voterThatDisagreesOnWhoVotesGetsANewSeat() throws Exception {
    Path keys = folder.resolve("keys");
    Issuer.create(keys, Issuer.DEFAULT_HOSTS);
    int port = TestCluster.freePorts(6);
    List<String> seeds = IntStream.range(0, 3).mapToObj(i -> HOST + ":" + (port + 2 * i)).toList();
    List<LiveCluster> nodes = seeds.stream().map(seed -> start(seed, seeds, keys)).toList();
    Operator operator = new Operator(keys, seeds);
    operator.create(seeds, 1, PATIENCE);
    for (LiveCluster node : nodes) {
      Threads.get(node.joined());
      node.serve();
    }
    operator.await(PATIENCE, survey -> survey.shortfall(3));
    LiveCluster follower =
        nodes.stream()
            .filter(node -> node.replica().orElseThrow().leadingTerm().isEmpty())
            .findFirst()
            .orElseThrow();
    Replica stale = follower.replica().orElseThrow();

    Object keeper = field(Replica.class, "keeper").get(stale);
    field(StateKeeper.class, "voters")
        .set(keeper, Voters.of(stale.voters().current().subList(0, 2)));
    assertThat(operator.survey().shortfall(3)).contains("2 of 3");

    operator.await(PATIENCE, survey -> survey.shortfall(3));
    assertThat(follower.replica().orElseThrow().name()).isNotEqualTo(stale.name());
  }

  private LiveCluster start(String address, List<String> seeds, Path keys) {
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
