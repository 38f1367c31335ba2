package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LogSearchTest {
  private final LoopbackRpc.Network network = new LoopbackRpc.Network();

  @Test
  void aRecoveryAsksEveryMemberThatHasCalledFromANewAddress(@TempDir Path dir) {
    List<String> workers = IntStream.range(0, 40).mapToObj(i -> "w" + i + ":1").toList();
    try (DataFolder folder = DataFolder.open(dir)) {
      folder.adopt(Hello.of("c"), "the test");
      workers.forEach(worker -> node(folder, worker, List.of()));
      LogSearch voter = node(folder, "v:1", workers);

      assertThat(voter.find(List.of(), false).reports()).hasSize(1);
      assertThat(voter.find(List.of(), true).reports()).hasSize(1 + workers.size());
    }
  }

  @Test
  void aComputeNodeFollowsARecoveryButVouchesForNoLog(@TempDir Path dir) {
    try (DataFolder folder = DataFolder.open(dir)) {
      folder.adopt(Hello.of("c"), "the test");
      node(folder, "compute:1", List.of());

      LogSearch.Found found = node(folder, "v:1", List.of("compute:1")).find(List.of(), true);

      assertThat(found.reports()).extracting(RaftNodeReport::address).containsExactly("v:1");
      assertThat(found.addresses()).containsExactly("v:1", "compute:1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "5, false, , 0",
    "5, false, other:1, 0",
    "5, true, , 1",
    "4, false, other:1, 1",
    "4, false, old:1, 0",
    "4, true, old:1, 1",
    "4, false, , 0",
    "0, false, , 1"
  })
  void anotherReleaseCountsUnlessItMayBeTheOriginalOfARestoredLog(
      long restored, boolean seed, String former, int counted, @TempDir Path dir) {
    try (DataFolder folder = DataFolder.open(dir)) {
      folder.adopt(Hello.of("c"), "the test");
      new LogSearch(
          network.node("old:1"),
          folder,
          List::of,
          _ -> {
            throw Failure.badInput("run the same release");
          },
          "old:1",
          List.of());
      Voters.Voter voter = Voters.Voter.fresh("v", "v:1");
      LogSummary log =
          new LogSummary(
              new LogName(5, voter.id()), 1, 1, Voters.of(List.of(voter)), LogSummary.Health.WHOLE);
      LogSearch search =
          new LogSearch(
              network.node("v:1"),
              folder,
              List::of,
              hello ->
                  new RaftNodeReport(
                      hello,
                      "v",
                      "v:1",
                      5,
                      restored,
                      false,
                      null,
                      false,
                      false,
                      List.of(log),
                      true),
              "v:1",
              seed ? List.of("old:1") : List.of());

      search.noteFormer(former == null ? null : List.of(former));
      LogSearch.Found found = search.find(List.of("old:1"), true);

      assertThat(found.otherReleases()).hasSize(counted);
      if (counted == 0) {
        assertThat(search.sharesHistory("old:1", found)).isFalse();
      } else {
        assertThatThrownBy(() -> search.sharesHistory("old:1", found))
            .hasMessageContaining("same release");
      }
    }
  }

  private LogSearch node(DataFolder folder, String address, List<String> seekers) {
    Rpc rpc = network.node(address);
    return new LogSearch(
        rpc,
        folder,
        () -> seekers,
        hello ->
            new RaftNodeReport(
                hello,
                address,
                address,
                0,
                0,
                false,
                null,
                false,
                false,
                List.of(),
                !address.startsWith("compute")),
        address,
        List.of());
  }
}
