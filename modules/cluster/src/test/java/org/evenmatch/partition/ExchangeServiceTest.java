package org.evenmatch.partition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.exchange.ExchangeService;
import org.evenmatch.exchange.PartitionLocations;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.task.Input;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class ExchangeServiceTest {
  private static final int PARTITIONS = 20;

  @TempDir Path folder;
  private final LoopbackRpc.Network network = new LoopbackRpc.Network();

  @ParameterizedTest
  @ValueSource(longs = {0, 100_000, 1 << 30})
  void deliversEachPartitionInOrderWhateverTheMemory(long heap) throws IOException {
    List<String> names = List.of("a", "b", "c");
    List<ExchangeService> nodes = names.stream().map(name -> node(name, heap)).toList();
    ByteArrayOutputStream[] expected = sinks();
    List<String> holders = new ArrayList<>();
    for (int task = 0; task < 7; task++) {
      holders.add(names.get(task % 3));
      produce(nodes.get(task % 3), task, 80_000, expected);
    }
    try (PartitionSet input =
        nodes.get(0).fetch("run", new Input("s", 0, 7, 3, 17), PartitionLocations.of(holders))) {
      // A reader that has fetched is not disturbed.
      nodes.forEach(node -> node.drop("run", _ -> true));
      for (int partition = 3; partition < 17; partition++) {
        assertThat(read(input, partition)).isEqualTo(expected[partition].toByteArray());
      }
    }
    assertThat(nodes).allMatch(node -> node.store().heapUsed() == 0);
    assertThat(spills()).isEmpty();
  }

  @Test
  void aDigestDependsOnTheRecordsAlone() {
    long roomy = produce(node("a", 1 << 30), 1, 1 << 30, sinks());
    assertThat(produce(node("b", 0), 1, 4000, sinks())).isEqualTo(roomy);
    assertThat(produce(node("c", 0), 2, 4000, sinks())).isNotEqualTo(roomy);
  }

  @Test
  void aStreamThatIsCutAnywhereFails() throws IOException {
    PartitionSpace space = new PartitionSpace(folder, 1 << 20);
    PartitionSet output = new PartitionSet("a", space);
    output.append(0, new int[] {0, 3, 3, 8}, new byte[8], 0, true);
    output.append(0, new int[] {0, 0, 2, 2}, new byte[2], 0, true);
    PartitionTransfer transfer = new PartitionTransfer("run", "s", new int[] {0, 1}, 0, 3);
    ByteArrayOutputStream whole = new ByteArrayOutputStream();
    transfer.write(List.of(output, output), whole);
    for (PartitionSpace room : List.of(space, new PartitionSpace(folder, 0))) {
      for (int length = 0; length < whole.size(); length++) {
        InputStream cut = new ByteArrayInputStream(whole.toByteArray(), 0, length);
        try (PartitionSet into = new PartitionSet("b", room)) {
          assertThatThrownBy(() -> transfer.read(cut, into)).isInstanceOf(IOException.class);
        }
      }
    }
  }

  @Test
  void aDamagedScratchFileCountsAsLost() throws IOException {
    ExchangeService holder = node("a", 0);
    produce(holder, 0, 1 << 20, sinks());
    damageSpill();
    Input all = new Input("s", 0, 1, 0, PARTITIONS);
    PartitionLocations sources = PartitionLocations.of(List.of("a"));
    assertThatThrownBy(() -> node("b", 1 << 20).fetch("run", all, sources))
        .isInstanceOfSatisfying(
            PartitionsLost.class, lost -> assertThat(lost.node()).isEqualTo("a"));
    try (PartitionSet local = holder.fetch("run", all, sources)) {
      assertThatThrownBy(() -> IntStream.range(0, PARTITIONS).forEach(p -> read(local, p)))
          .isInstanceOf(PartitionsLost.class);
    }
  }

  @Test
  void aMissingOutputIsNeverTakenForAnEmptyOne() {
    ExchangeService reader = node("a", 1 << 30);
    produce(reader, 0, 1 << 20, sinks());
    node("b", 0);
    assertThatThrownBy(
            () ->
                reader.fetch(
                    "run", new Input("s", 0, 2, 0, 1), PartitionLocations.of(List.of("a", "b"))))
        .isInstanceOf(PartitionsLost.class);
    reader.drop("run", _ -> true);
    assertThat(reader.store().heapUsed()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1 << 30})
  void aFetchCarriesOnWhereAFailedOneEnded(long heap) throws IOException {
    ExchangeService reader = node("a", heap);
    ExchangeService first = node("b", heap);
    ByteArrayOutputStream[] expected = sinks();
    produce(first, 0, 80_000, expected);
    Input both = new Input("s", 0, 2, 0, PARTITIONS);
    network
        .node("broken")
        .serveDownload(
            ExchangeService.FETCH,
            (_, _) -> {
              // Slower than the healthy node's answer.
              Threads.sleep(Duration.ofMillis(300));
              throw new IOException("it broke");
            });
    assertThatThrownBy(
            () -> reader.fetch("run", both, PartitionLocations.of(List.of("b", "broken"))))
        .isInstanceOf(PartitionsLost.class);

    first.drop("run", _ -> true);
    ExchangeService second = node("c", heap);
    produce(second, 1, 80_000, expected);
    try (PartitionSet input = reader.fetch("run", both, PartitionLocations.of(List.of("b", "c")))) {
      assertHolds(input, expected);
    }
    second.drop("run", _ -> true);
    assertThat(reader.store().heapUsed()).isZero();
    assertThat(spills()).isEmpty();
  }

  @Test
  void oneStalledSourceAmongManyIsReportedAndTheRestIsKept() {
    ExchangeService reader = node("a", 1 << 30);
    ByteArrayOutputStream[] expected = sinks();
    List<String> sources = new ArrayList<>(List.of("a"));
    produce(reader, 0, 1 << 20, expected);
    for (int task = 1; task < 34; task++) {
      sources.add("n" + task);
      produce(node(sources.getLast(), 1 << 30), task, 1 << 20, expected);
    }
    network
        .node("stalled")
        .serveDownload(ExchangeService.FETCH, (_, _) -> Threads.sleep(Duration.ofSeconds(50)));
    Input all = new Input("s", 0, sources.size(), 0, PARTITIONS);
    sources.set(1, "stalled");

    assertThatThrownBy(() -> reader.fetch("run", all, PartitionLocations.of(sources)))
        .isInstanceOfSatisfying(
            PartitionsLost.class,
            lost -> assertThat(lost.late() ? lost.node() : "").isEqualTo("stalled"));

    sources.set(1, "n1");
    network.cutOff("n2");
    try (PartitionSet input = reader.fetch("run", all, PartitionLocations.of(sources))) {
      assertHolds(input, expected);
    }
  }

  @Test
  void aSilentLinkIsBypassedThroughAnotherNode() {
    network.silence("a", "b");
    ExchangeService reader = node("a", 1 << 30);
    ByteArrayOutputStream[] expected = sinks();
    produce(node("b", 1 << 30), 0, 80_000, expected);
    produce(node("c", 1 << 30), 1, 80_000, expected);
    try (PartitionSet input =
        reader.fetch(
            "run", new Input("s", 0, 2, 0, PARTITIONS), PartitionLocations.of(List.of("b", "c")))) {
      assertHolds(input, expected);
    }
    assertThat(reader.store().heapUsed()).isZero();
  }

  @Test
  void aRelayDoesNotHideThatItsSourceIsDamaged() throws IOException {
    produce(node("a", 0), 0, 1 << 20, sinks());
    damageSpill();
    node("b", 0);
    Rpc rpc = network.node("c");
    rpc.setRoutes(_ -> List.of("b"));
    ExchangeService reader =
        new ExchangeService(
            "c", rpc, Optional::of, new PartitionStore("c", folder.resolve("c"), 1 << 30));
    assertThatThrownBy(
            () ->
                reader.fetch(
                    "run",
                    new Input("s", 0, 1, 0, PARTITIONS),
                    PartitionLocations.of(List.of("a"))))
        .isInstanceOfSatisfying(
            PartitionsLost.class, lost -> assertThat(lost.node()).isEqualTo("a"))
        .hasMessageContaining("damaged");
  }

  @Test
  void aDiskThatRefusesFailsTheTask() throws IOException {
    ExchangeService node = node("a", 0);
    Files.delete(folder.resolve("a"));
    Files.createFile(folder.resolve("a"));
    assertThatThrownBy(() -> produce(node, 0, 1 << 20, sinks()))
        .isInstanceOf(ScratchDiskFull.class);
  }

  /** A folder that is gone has no free space, while its open files could still be written. */
  @Test
  void everyWriteOfAScratchFileAsksForRoom() throws IOException {
    Path scratch = folder.resolve("a");
    SpillFile file = new PartitionSpace(scratch, 0).newFile();
    file.write(0, new byte[10], 0, 10);
    Files.move(scratch, folder.resolve("moved"));
    assertThatThrownBy(() -> file.write(10, new byte[10], 0, 10))
        .isInstanceOf(ScratchDiskFull.class)
        .hasMessageContaining("must stay free");
    file.delete();
  }

  private static void assertHolds(PartitionSet input, ByteArrayOutputStream[] expected) {
    for (int partition = 0; partition < PARTITIONS; partition++) {
      assertThat(read(input, partition)).isEqualTo(expected[partition].toByteArray());
    }
  }

  private ExchangeService node(String name, long heap) {
    return new ExchangeService(
        name,
        network.node(name),
        Optional::of,
        new PartitionStore(name, folder.resolve(name), heap));
  }

  /** Writes records of up to 300 bytes, and a few larger than the sorter's buffer. */
  private static long produce(
      ExchangeService node, int task, long memory, ByteArrayOutputStream[] copy) {
    Random random = new Random(task);
    try (PartitionStore.Draft draft = node.store().draft(PARTITIONS, memory)) {
      for (int i = 0; i < 500; i++) {
        byte[] record = new byte[1 + (i % 100 == 50 ? 200_000 : random.nextInt(300))];
        random.nextBytes(record);
        int partition = random.nextInt(PARTITIONS / 2) * 2 + task % 2;
        draft.sorter().write(partition, record, 1, record.length - 1);
        copy[partition].write(record, 1, record.length - 1);
      }
      long digest = draft.sorter().finish();
      node.store().publish("run", "s", task, draft.sorter().output());
      return digest;
    }
  }

  private static ByteArrayOutputStream[] sinks() {
    return Stream.generate(ByteArrayOutputStream::new)
        .limit(PARTITIONS)
        .toArray(ByteArrayOutputStream[]::new);
  }

  static byte[] read(PartitionSet set, int partition) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    set.read(
        partition,
        chunk -> all.write(chunk.array(), chunk.position(), chunk.end() - chunk.position()));
    return all.toByteArray();
  }

  private void damageSpill() throws IOException {
    byte[] bytes = Files.readAllBytes(spills().getFirst());
    bytes[bytes.length - 1] ^= 1;
    Files.write(spills().getFirst(), bytes);
  }

  private List<Path> spills() throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(Files::isRegularFile).toList();
    }
  }
}
