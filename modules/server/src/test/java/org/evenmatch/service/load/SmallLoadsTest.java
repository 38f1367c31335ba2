package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.Parallel;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.Reject;
import org.evenmatch.metadata.BatchReceipt;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SmallLoadsTest extends DatasetsFixture {
  /** Without a value, it deletes. */
  private record Change(String source, List<String> ids, String value) {}

  @Override
  int smallBytes() {
    return SmallLoads.MOST_BYTES;
  }

  @Override
  Duration cleanerPause() {
    return Duration.ofSeconds(1);
  }

  @BeforeEach
  void awaitTheQueue() {
    eventually(
        () -> {
          int before = files.names().size();
          Uncheck.run(
              () -> send(datasets, "other", new Change("s", List.of("1"), "v"), "w" + keys++));
          return files.names().size() == before + 1;
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void simultaneousChangesAllApplyOnceWithExactCounts(boolean withSources) throws IOException {
    List<String> sources = withSources ? List.of("s", "s", "s", "t") : Arrays.asList((String) null);
    Map<Long, Map.Entry<Change, BatchReceipt>> byBatch = new ConcurrentSkipListMap<>();
    List<Change> changes = new ArrayList<>();
    Random random = new Random(1);
    for (int n = 0; n < 500; n++) {
      List<String> ids =
          random.ints(1 + random.nextInt(10), 0, 300).distinct().mapToObj(id -> "" + id).toList();
      changes.add(
          new Change(
              sources.get(n % sources.size()),
              ids,
              n > 3 && random.nextInt(4) == 0 ? null : "v" + n));
    }
    for (int n = 0; n < 4; n++) {
      BatchReceipt receipt = send(datasets, "d", changes.get(n), "k" + n);
      byBatch.put(receipt.batch(), Map.entry(changes.get(n), receipt));
    }
    int filesBefore = files.names().size();

    // Each key comes twice, the first four late.
    Parallel.map(
        IntStream.range(0, 2 * changes.size()).boxed().toList(),
        500,
        n -> {
          Change change = changes.get(n / 2);
          Datasets node = nodes.get(List.of("a", "b", "c", "d").get(n % 4));
          BatchReceipt receipt = Uncheck.get(() -> send(node, "d", change, "k" + n / 2));
          return byBatch.put(receipt.batch(), Map.entry(change, receipt));
        });

    assertThat(byBatch).hasSameSizeAs(changes);
    Map<String, String> model = new HashMap<>();
    byBatch.values().forEach(each -> apply(each.getKey(), each.getValue(), model));
    assertThat(current()).isEqualTo(model);
    assertThat(files.names().size() - filesBefore).isLessThan(changes.size());
    eventually(() -> !cluster.read(state -> state.files().hasOpenOwners()));
  }

  private static void apply(Change change, BatchReceipt receipt, Map<String, String> model) {
    String prefix = change.source() == null ? "" : change.source() + ":";
    List<String> unknown =
        change.ids().stream().map(id -> prefix + id).filter(id -> !model.containsKey(id)).toList();
    long known = (long) change.ids().size() - unknown.size();
    change.ids().forEach(id -> model.compute(prefix + id, (_, _) -> change.value()));
    assertThat(List.of(receipt.added(), receipt.replaced(), receipt.removed(), receipt.unknown()))
        .isEqualTo(
            change.value() == null
                ? List.of(0L, 0L, known, (long) unknown.size())
                : List.of((long) unknown.size(), known, 0L, 0L));
    assertThat(receipt.live())
        .isEqualTo(model.keySet().stream().filter(id -> id.startsWith(prefix)).count());
    if (change.value() == null && !unknown.isEmpty()) {
      assertThat(receipt.unknownIds()).isEqualTo(unknown.stream().limit(5).toList());
    }
  }

  @Test
  void aSmallExportDoesNotDoubleItsSource() throws IOException {
    load("crm", false, "1,a\n");
    ReadOptions options = ReadOptions.DEFAULT.withSource("crm");
    assertThatThrownBy(
            () -> datasets.load("d", caller("x"), options, null, csv("id,v\ncrm:1,b\n"), null))
        .hasMessageContaining("--prefixed-ids");
    assertThat(load("crm", false, "crm:1,b\n").replaced()).isOne();
  }

  @Test
  void anOvertakenLoadWaitsForItsOwnClientAndNotForTheNextLeader() throws IOException {
    load("s", false, "1,a\n");
    Caller late = new Caller("late", datasets.position());
    load("s", false, "1,newer\n");
    Overtaken first = overtaken(late);
    assertThat(current()).isEqualTo(Map.of("s:1", "newer"));

    assertThat(refusedConfirmation(first, "another").upload()).isNull();
    assertThat(nodes.get("c").confirm("d", first.upload(), first.position(), "s").replaced())
        .isOne();
    assertThat(current()).isEqualTo(Map.of("s:1", "late"));

    Overtaken second = overtaken(new Caller("later", late.position()));
    cluster.setLeader("c");
    assertThat(refusedConfirmation(second, null).upload()).isNull();
    assertThat(datasets.queries().describe("d").batches()).hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamOfLoadsStarvesNoSlowClient(boolean dump) throws Exception {
    load("s", false, "1,a\n");
    Caller slow = new Caller("slow", datasets.position());
    AtomicInteger streamed = new AtomicInteger();
    AtomicBoolean done = new AtomicBoolean();
    Change other = new Change("s", List.of("2"), "b");
    Thread stream =
        Thread.startVirtualThread(
            () -> {
              while (!done.get()) {
                Uncheck.run(() -> send(nodes.get("c"), "d", other, "n" + streamed.get()));
                streamed.incrementAndGet();
              }
            });
    eventually(() -> streamed.get() > 0);
    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    Replacement whole = dump ? Replacement.upTo(100) : null;
    Overtaken last =
        catchThrowableOfType(
            Overtaken.class,
            () -> datasets.load("d", slow, options, whole, csv("id,v\n1,slow\n"), null));

    // The client answers only after two more loads, or once the stream has stood still.
    for (int tries = 0; last != null && tries < 20; tries++) {
      int seen = streamed.get();
      for (int glance = 0; glance < 100 && streamed.get() < seen + 2; glance++) {
        Thread.sleep(1);
      }
      last = refusedConfirmation(last, null);
    }
    done.set(true);
    stream.join();

    assertThat(current()).containsEntry("s:1", "slow");
  }

  @Test
  void aLoadReadsOnlyTheIndexesOfThosePartsOfItsSourceThatMayHaveItsIds() throws IOException {
    List<List<String>> parts = new ArrayList<>();
    for (int part = 10; part < 30; part++) {
      String prefix = "p" + part + "-";
      parts.add(IntStream.range(0, 300).mapToObj(row -> prefix + row).toList());
      send(datasets, "d", new Change("s", parts.getLast(), "v"), "part" + part);
    }
    long before = files.bytesRead();
    send(datasets, "d", new Change("s", parts.get(10).subList(0, 2), "w"), "near");
    long ofOnePart = files.bytesRead() - before;

    List<String> apart = List.of(parts.getFirst().getFirst(), parts.getLast().getLast());
    BatchReceipt receipt = send(datasets, "d", new Change("s", apart, "w"), "apart");

    assertThat(receipt.replaced()).isEqualTo(2);
    assertThat(files.bytesRead() - before).isLessThan(4 * ofOnePart);
  }

  @Test
  void aLoadWithoutAPositionPassesOnlyIfItUndoesNothing() throws IOException {
    List<BatchReceipt> receipts =
        Parallel.map(
            IntStream.range(0, 50).boxed().toList(),
            50,
            n -> Uncheck.get(() -> loadAs(Caller.withoutPosition("k" + n), "id,v\n" + n + ",a\n")));
    assertThat(receipts).extracting(BatchReceipt::live).doesNotHaveDuplicates();

    overtaken(Caller.withoutPosition("again"));

    assertThat(current()).hasSize(50).doesNotContainValue("late");
  }

  @Test
  void rejectsComeOnceAndRefusalsAreThoseOfALoadAlone() throws IOException {
    List<Reject> rejects = new ArrayList<>();
    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    datasets.load("d", caller("k"), options, null, csv("id,v\n1,a\n2,b,c\n"), rejects::add);
    assertThat(rejects).hasSize(1);

    assertThatThrownBy(() -> loadAs(caller("k"), "id,v\n3,a\n"))
        .hasMessageContaining("other files");
    assertThatThrownBy(() -> loadAs(caller("l"), "id,v\n3,a,b\n")).hasMessageContaining("line 2");
    assertThatThrownBy(() -> send(datasets, "d", new Change("t", List.of("1"), null), "m"))
        .hasMessageContaining("no source named t");
    cluster.fill();
    assertThatThrownBy(() -> loadAs(caller("n"), "id,v\n3,a\n")).hasMessageContaining("metadata");
    assertThat(current()).isEqualTo(Map.of("s:1", "a"));
  }

  @Test
  void aRequestThatOutgrowsItsBufferLosesNoByte() throws IOException {
    Map<String, String> records = new TreeMap<>();
    String[] texts = new String[20];
    for (int file = 0; file < texts.length; file++) {
      String value = "x".repeat(file == 2 ? SmallLoads.MOST_BYTES : 10);
      records.put("s:" + file, value);
      texts[file] = "id,v\n" + file + "," + value + "\n";
    }
    datasets.load(
        "d", caller("k"), ReadOptions.DEFAULT.withSource("s"), null, files("a.csv", texts), null);
    assertThat(current()).isEqualTo(records);
  }

  @Test
  void heldRecordsAreReleasedAndUndoTakesBackTheLastLoad() throws IOException {
    Replacement dump = Replacement.DEFAULT;
    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    datasets.load("d", caller("a"), options, dump, csv("id,v\n1,a\n2,a\n3,a\n"), null);
    assertThat(datasets.load("d", caller("b"), options, dump, csv("id,v\n1,a\n"), null).held())
        .isEqualTo(2);

    assertThat(load("s", false, "2,b\n").held()).isOne();
    assertThat(load("s", false, "2,c\n").held()).isOne();
    assertThat(load("s", false, "3,b\n").held()).isZero();
    assertThat(datasets.undo("d", "s", caller("c")).held()).isOne();
    assertThat(current()).isEqualTo(Map.of("s:1", "a", "s:2", "c", "s:3", "a"));
  }

  private Overtaken overtaken(Caller caller) {
    Overtaken overtaken =
        catchThrowableOfType(Overtaken.class, () -> loadAs(caller, "id,v\n1,late\n"));
    assertThat(overtaken.upload()).isNotNull();
    return overtaken;
  }

  private Overtaken refusedConfirmation(Overtaken change, String source) {
    return catchThrowableOfType(
        Overtaken.class, () -> datasets.confirm("d", change.upload(), change.position(), source));
  }

  private BatchReceipt loadAs(Caller caller, String text) throws IOException {
    return datasets.load("d", caller, ReadOptions.DEFAULT.withSource("s"), null, csv(text), null);
  }

  @Test
  void aLookUpPassesTheLoadsThatWaitToBeParsed() throws Exception {
    MemoryBudget budget =
        new MemoryBudget(1, Map.of(MemoryUse.LOOK_UP, MemoryBudget.Quota.shares(1, 1)));
    Datasets.Storage storage = new Datasets.Storage(files, files::sink, it -> it, this::sound);
    SmallLoads small = new SmallLoads(cluster.add("e"), storage, budget, scratch);
    List<String> served = new CopyOnWriteArrayList<>();
    Executable load =
        () ->
            small.load(
                "d",
                "k",
                caller("k"),
                _ -> {
                  served.add("load");
                  throw Failure.badInput("it is loaded alone");
                },
                null);
    Executable lookUp =
        () -> {
          try (var _ = budget.reserve(MemoryUse.LOOK_UP)) {
            served.add("look-up");
          }
        };
    List<Thread> threads = new ArrayList<>();
    try (var _ = budget.reserve(MemoryUse.LOOK_UP)) {
      for (Executable request : List.of(load, load, load, load, lookUp)) {
        Thread thread = Thread.ofPlatform().start(() -> assertDoesNotThrow(request));
        eventually(
            () -> String.valueOf(LockSupport.getBlocker(thread)).matches(".*(Latch|Semaphore).*"));
        threads.add(thread);
      }
    }
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(served).hasSize(5).startsWith("load", "look-up");
  }

  /** As a client does. */
  private static BatchReceipt send(Datasets node, String dataset, Change change, String key)
      throws IOException {
    ReadOptions options = ReadOptions.DEFAULT.withSource(change.source());
    long position = node.position();
    String upload = null;
    while (true) {
      Caller caller = new Caller(key, position);
      try {
        if (upload != null) {
          return node.confirm(dataset, upload, position, null);
        }
        if (change.value() == null) {
          return node.delete(
              dataset, caller, options, files("ids.txt", String.join("\n", change.ids())));
        }
        String rows =
            change.ids().stream()
                .map(id -> id + "," + change.value() + "\n")
                .collect(Collectors.joining());
        return node.load(dataset, caller, options, null, csv("id,v\n" + rows), null);
      } catch (Overtaken overtaken) {
        position = overtaken.position();
        upload = overtaken.upload();
      }
    }
  }
}
