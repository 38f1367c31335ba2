package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.membership.MembershipTracker.Contact;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * A cluster is written as one letter a node: Prompt, Slow, Lost, or counted as down because it is
 * Dead or Far. Five vote; the first leads.
 */
final class LeadershipTransferTest {
  private static final List<Voter> FOLLOWING =
      IntStream.range(1, 5).mapToObj(i -> new Voter(i + ".id", i + ":1")).toList();

  private final Map<String, Integer> reached = new HashMap<>();
  private final Set<String> probed = ConcurrentHashMap.newKeySet();
  private LeadershipTransfer transfer = new LeadershipTransfer("0:1", this::reach, 0);

  @ParameterizedTest
  @CsvSource({"LLLLLLL, 1234", "PPLLLLL, 234", "PLLLPPP, 123"})
  void aLeaderWithoutMostVotersGivesWayToOneOfThem(String cluster, String successors) {
    assertThat(successor(cluster, 1)).isEmpty();
    for (int second = 2; second < 60; second += 2) {
      assertThat(successor(cluster, second).orElseThrow()).isSubstringOf(successors);
    }
  }

  @Test
  void aShortFaultOrTwoLostVotersChangeNothing() {
    assertThat(successor("PLLLLLL", 1)).isEmpty();
    for (int second = 2; second < 60; second++) {
      assertThat(successor(second % 2 == 0 ? "PPPLLPP" : "PLLLLLL", second)).isEmpty();
    }
    assertThat(probed).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"PSSSSSS", "PPPPPLLLLLLL"})
  void aLeaderFarFromMostGivesWayOnlyToAVoterThatIsNot(String cluster) {
    IntStream.range(0, 5).forEach(i -> reached.put(i + ":1", i == 0 ? 1 : 2));
    assertThat(successor(cluster, 2)).isEmpty();
    reached.put("3:1", 6);
    assertThat(successor(cluster, 12)).contains("3");
  }

  @ParameterizedTest
  @CsvSource({"PDPPD", "PDPPDPPPP", "PFPPF"})
  void aLeaderGivesWayIfOnlyItHasLostTwoNodes(String cluster) {
    IntStream.range(0, 5).forEach(i -> reached.put(i + ":1", cluster.length() - 2));
    assertThat(successor(cluster, 2)).as("both are dead").isEmpty();

    reached.put("2:1", cluster.length() - 1);
    assertThat(successor(cluster, 12)).as("the leader would be down in place of one").isEmpty();

    reached.put("3:1", cluster.length());
    assertThat(successor(cluster, 22)).contains("3");
  }

  @Test
  void aVoterThatCouldNotTakeTheLeadMakesWayForAnother() {
    IntStream.range(0, 5).forEach(i -> reached.put(i + ":1", i == 0 ? 3 : 5));
    assertThat(List.of(successor("PDPPD", 2).orElseThrow(), successor("PDPPD", 12).orElseThrow()))
        .containsExactlyInAnyOrder("2", "3");
  }

  @Test
  void aLinkThatDropsLargePacketsDoesNotCountForTheLeader() throws IOException {
    try (ServerSocket port = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      List<String> accepting =
          List.of("127.0.0.1:" + port.getLocalPort(), "localhost:" + port.getLocalPort());
      transfer =
          new LeadershipTransfer(
              "0:1",
              (asked, sample) ->
                  new LeadershipTransfer.Sample(accepting, 60_000, sample.withEcho())
                      .reached((_, _) -> asked.equals("3:1")),
              0);

      assertThat(successor("PDPPD", 2)).contains("3");
    }
  }

  @Test
  void aLargeClusterIsJudgedByTheSameFewMembers() {
    for (int second = 0; second < 100; second++) {
      assertThat(successor("PPPPP" + "L".repeat(995), second)).isEmpty();
    }
    assertThat(probed).hasSize(16);
  }

  private Optional<String> successor(String cluster, int second) {
    Map<Peer, Contact> contacts = new HashMap<>();
    for (int i = 0; i < cluster.length(); i++) {
      Member member = new Member("id" + i, "" + i, i + ":1", "", 1, 1);
      contacts.put(
          new Peer(member, "boot", "DF".indexOf(cluster.charAt(i)) < 0, i < 5, false, 0),
          Map.of(
                  'P',
                  Contact.PROMPT,
                  'S',
                  Contact.SLOW,
                  'L',
                  Contact.LOST,
                  'D',
                  Contact.LOST,
                  'F',
                  Contact.SLOW)
              .get(cluster.charAt(i)));
    }
    return transfer
        .successor(contacts, FOLLOWING, Duration.ofSeconds(second).toNanos())
        .map(Voter::name);
  }

  private int reach(String asked, LeadershipTransfer.Sample sample) {
    probed.addAll(sample.addresses());
    return reached.getOrDefault(asked, 5);
  }
}
