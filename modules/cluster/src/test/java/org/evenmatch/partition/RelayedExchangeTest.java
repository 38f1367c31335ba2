package org.evenmatch.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.exchange.ExchangeService;
import org.evenmatch.exchange.PartitionLocations;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.task.Input;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Node "00" reads from a grid of four by four, in which a name is a row and a column. */
@Timeout(60)
class RelayedExchangeTest {
  private static final List<String> NAMES =
      IntStream.range(0, 16).mapToObj(i -> i / 4 + "" + i % 4).toList();

  /** The nodes of its row and column are relays only, so that a test can take them away. */
  private static final List<String> SOURCES = NAMES.stream().filter(n -> !n.contains("0")).toList();

  private final LoopbackRpc.Network network = new LoopbackRpc.Network();
  private final long start = System.nanoTime();
  private final List<Rpc> rpcs = new ArrayList<>();
  private final List<ExchangeService> nodes = new ArrayList<>();
  private final ByteArrayOutputStream expected = new ByteArrayOutputStream();

  @BeforeEach
  void produce(@TempDir Path folder) {
    for (String name : NAMES) {
      Rpc rpc = network.node(name);
      PartitionStore store = new PartitionStore(name, folder.resolve(name), 1 << 30);
      rpcs.add(rpc);
      nodes.add(new ExchangeService(name, rpc, Optional::of, store));
      if (SOURCES.contains(name)) {
        Random random = new Random(name.hashCode());
        byte[] record = new byte[random.nextInt(400_000)];
        random.nextBytes(record);
        expected.writeBytes(record);
        try (PartitionStore.Draft draft = store.draft(1, 1 << 20)) {
          draft.write(0, record, 0, record.length);
          draft.sorter().finish();
          store.publish("run", "s", SOURCES.indexOf(name), draft.sorter().output());
        }
      }
    }
    rpcs.getFirst().setRoutes(to -> List.of("0" + to.charAt(1), to.charAt(0) + "0"));
  }

  @Test
  void aReaderCallsOnlyItsRow() {
    assertReadsAll();
    assertThat(rpcs.getFirst().peersSince(start)).isEqualTo(3);
  }

  @Test
  void aLostRelaysShareAloneGoesByTheOtherCorners() {
    network.cutOff("02");
    assertReadsAll();
    assertThat(SOURCES).allMatch(source -> rpc(source).peersSince(start) == 1);
    assertThat(rpcs.getFirst().peersSince(start)).isEqualTo(2 + 3);
  }

  @Test
  void withBothCornersLostItGoesDirect() {
    List.of("02", "10", "20", "30").forEach(network::cutOff);
    assertReadsAll();
  }

  @Test
  void aSilentRelayIsBypassed() {
    network.silence("00", "02");
    assertReadsAll();
  }

  @Test
  void aRelayThatOnlyTricklesIsBypassed() {
    network.slowDown("00", "02");
    assertReadsAll();
  }

  @Test
  void aRelaysSilentLinkIsBypassed() {
    network.silence("02", "12");
    assertReadsAll();
  }

  @Test
  void aLostSourceIsNamedAndNotItsRelay() {
    network.cutOff("12");
    assertThatThrownBy(this::assertReadsAll)
        .isInstanceOfSatisfying(
            PartitionsLost.class, lost -> assertThat(lost.node()).isEqualTo("12"));
    network.reconnect("12");
    assertReadsAll();
  }

  @Test
  void aSourceWithoutTheOutputIsAskedOnce() {
    nodes.get(NAMES.indexOf("12")).drop("run", _ -> true);
    assertThatThrownBy(this::assertReadsAll).hasMessageContaining("has no output here");
    assertThat(rpc("10").peersSince(start)).isZero();
  }

  @Test
  void aReaderHasOnlyItsWindowOfLargeAnswersOnTheWay(@TempDir Path folder) {
    PartitionSet output = new PartitionSet("any", new PartitionSpace(folder, 1 << 30));
    output.append(0, new int[] {0, 1 << 20}, new byte[1 << 20], 0, true);
    AtomicInteger asked = new AtomicInteger();
    AtomicInteger open = new AtomicInteger();
    AtomicInteger mostOpen = new AtomicInteger();
    List<String> sources =
        IntStream.range(0, 60).mapToObj(i -> i + " " + NAMES.get(1 + i % 15)).toList();
    for (String source : sources) {
      network
          .node(source)
          .serveDownload(
              ExchangeService.FETCH,
              (transfer, body) -> {
                // The first requests go before any size is known.
                boolean counts = asked.incrementAndGet() > 16;
                mostOpen.accumulateAndGet(open.addAndGet(counts ? 1 : 0), Math::max);
                Threads.sleep(Duration.ofMillis(10));
                open.addAndGet(counts ? -1 : 0);
                transfer.write(List.of(output), body);
              });
    }
    rpcs.getFirst().setRoutes(to -> List.of(to.substring(to.indexOf(' ') + 1)));
    nodes
        .getFirst()
        .fetch("run", new Input("s", 0, 60, 0, 1), PartitionLocations.of(sources))
        .close();
    assertThat(asked.get()).isGreaterThanOrEqualTo(60);
    assertThat(mostOpen.get()).isBetween(1, 8);
  }

  private void assertReadsAll() {
    Input input = new Input("s", 0, SOURCES.size(), 0, 1);
    try (PartitionSet set = nodes.getFirst().fetch("run", input, PartitionLocations.of(SOURCES))) {
      assertThat(ExchangeServiceTest.read(set, 0)).isEqualTo(expected.toByteArray());
    }
    assertThat(nodes.getFirst().store().heapUsed()).isZero();
  }

  private Rpc rpc(String name) {
    return rpcs.get(NAMES.indexOf(name));
  }
}
