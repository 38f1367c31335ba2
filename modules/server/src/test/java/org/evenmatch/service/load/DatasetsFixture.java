package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.metadata.BatchInfo;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.CurrentSnapshot;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ConfirmBatch;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.runtime.MemoryPlan;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Four nodes that take loads into one data set, on files in memory. */
abstract class DatasetsFixture {
  final MemoryFiles files = new MemoryFiles();
  final FakeCluster cluster = new FakeCluster(2);
  final Map<String, Datasets> nodes = new HashMap<>();
  final LoopbackRpc.Network network = new LoopbackRpc.Network();
  Datasets datasets;
  int keys;
  @TempDir Path scratch;

  @BeforeEach
  void start() {
    for (String id : List.of("a", "b", "c", "d")) {
      nodes.put(id, node(id, new Datasets.Storage(files, files::sink, refs -> refs, this::sound)));
    }
    datasets = nodes.get("b");
  }

  @AfterEach
  void stop() {
    cluster.close();
  }

  /** The longest request that shares its file and its log entry with others. */
  int smallBytes() {
    return 0;
  }

  Duration cleanerPause() {
    return Duration.ofMillis(1);
  }

  static Caller caller(String key) {
    return new Caller(key, null);
  }

  BatchReceipt load(String source, boolean replace, String rows) throws IOException {
    return datasets.load(
        "d",
        caller("k" + keys++),
        ReadOptions.DEFAULT.withSource(source).withPrefixedIds(true),
        replace ? Replacement.upTo(100) : null,
        csv("id,v\n" + rows),
        null);
  }

  /** Confirms a batch as an older release did. */
  void storeOlder(Function<FileSink, Batch> writer) {
    Upload upload = new Upload(UploadIds.of(datasets.position(), "old"), "d", "old", "a");
    Batch batch = writer.apply(files.sink(upload.id())).withNotes(null, null);
    StagedBatch staged = new StagedBatch(upload, batch, false, 100, 1, 0, List.of());
    BatchInfo info = new BatchInfo(0, List.of(), null, null);
    // In one step, as the leader gives up an upload that no node works on.
    synchronized (cluster) {
      cluster.submit(new BeginUpload(upload, batch.source(), false));
      cluster.submit(new ConfirmBatch(staged, null, info, 0, false));
    }
  }

  /** A node that lets something happen between its first count and its confirmation. */
  Datasets interrupted(Executable meanwhile) {
    AtomicBoolean happened = new AtomicBoolean();
    return node(
        "e",
        new Datasets.Storage(
            files,
            files::sink,
            refs -> {
              if (!happened.getAndSet(true)) {
                assertDoesNotThrow(meanwhile);
              }
              return refs;
            },
            this::sound));
  }

  Datasets node(String id, Datasets.Storage storage) {
    Rpc rpc = network.node(id + ":1");
    return new Datasets(
        cluster.add(id, id + ":1", rpc),
        rpc,
        storage,
        scratch,
        MemoryPlan.of(1L << 30, 4).nodeBudget(1),
        cleanerPause(),
        smallBytes());
  }

  List<FileRef> sound(List<FileRef> some) {
    Set<String> stored = files.names();
    return some.stream().filter(file -> stored.contains(file.name())).toList();
  }

  Map<String, String> current() {
    return TestSnapshots.read(files, cluster.query(new CurrentSnapshot("d")), 2);
  }

  /** Deletes the garbage, and returns the number of files left. */
  int collect() {
    files.names().stream()
        .filter(
            name ->
                name.startsWith("test.") || cluster.read(state -> state.files().isGarbage(name)))
        .forEach(files::lose);
    return files.names().size();
  }

  /** Asserts that a dump removed nothing, and why it holds so many records. */
  static void assertHolds(BatchReceipt receipt, long held, String because) {
    assertThat(receipt.removed()).isZero();
    assertThat(receipt.held()).isEqualTo(held);
    assertThat(receipt.heldBecause()).contains(because);
  }

  static void eventually(BooleanSupplier condition) {
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (!condition.getAsBoolean()) {
      assertThat(System.nanoTime()).isLessThan(deadline);
      LockSupport.parkNanos(1_000_000);
    }
  }

  static Iterator<Datasets.File> csv(String text) {
    return files("a.csv", text);
  }

  static Iterator<Datasets.File> files(String name, String... texts) {
    return Arrays.stream(texts).map(text -> file(name, text)).iterator();
  }

  static Datasets.File file(String name, String text) {
    return new Datasets.File(name, new ByteArrayInputStream(text.getBytes(StandardCharsets.UTF_8)));
  }
}
