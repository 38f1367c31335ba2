package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.Hello;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
