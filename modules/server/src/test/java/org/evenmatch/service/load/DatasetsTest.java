package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PipedInputStream;
import java.io.PipedOutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.Collectors;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.TestSnapshots;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.Reject;
import org.evenmatch.metadata.BatchFingerprint;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.BatchSummary;
import org.evenmatch.metadata.CurrentSnapshot;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.RunFigures;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ListDatasets;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.metadata.run.AbortRun;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.api.Test;

class DatasetsTest extends DatasetsFixture {
  private static final String ROW = "1," + "b".repeat(48) + "\n";
  private static final String SAME_CRC = "2,bbbbbbbbccbccbbcbcccbbcbcccbcbbcbbbbbbbbbbbbbbbb\n";

  @Test
  void aNodeStartsOnADiskOfItsOwnForUploads() throws IOException {
    Path found = Files.createDirectories(scratch.resolve("disk/lost+found"));
    Files.createFile(found.resolve("#12"));
    Files.createFile(scratch.resolve("disk/leftover"));
    assertThat(Datasets.emptied(scratch.resolve("disk")).toFile().list())
        .containsExactly("lost+found");
  }

  @Test
  void pinnedSnapshotsKeepTheirRecordsAndNothingElseIsKept() throws IOException {
    for (int seed = 0; seed < 12; seed++) {
      Random random = new Random(seed);
      Map<String, String> model = new HashMap<>();
      Map<String, Map<String, String>> pinned = new TreeMap<>();
      loadSources();
      for (int step = 0; step < 30; step++) {
        String source = "s" + random.nextInt(3);
        List<String> ids =
            random.ints(random.nextInt(8), 0, 10).mapToObj(Integer::toString).toList();
        String value = "v" + step;
        switch (random.nextInt(8)) {
          case 0 -> {
            String run =
                cluster
                    .submit(new StartRun("run" + keys++, "match", "d", false, new byte[0], 0))
                    .id();
            pinned.put(run, Map.copyOf(model));
          }
          case 1 -> {
            long unknown =
                ids.stream()
                    .distinct()
                    .filter(id -> model.remove(source + ":" + id) == null)
                    .count();
            assertThat(
                    datasets
                        .delete(
                            "d",
                            caller("k" + keys++),
                            ReadOptions.DEFAULT.withSource(source),
                            files("ids.txt", String.join("\n", ids)))
                        .unknown())
                .isEqualTo(unknown);
          }
          case 2 -> cluster.setLeader(random.nextBoolean() ? "a" : "c");
          case 3 -> {
            datasets.drop("d", caller("k" + keys++));
            model.clear();
            loadSources();
          }
          default -> {
            boolean replace = random.nextInt(3) == 0;
            model.keySet().removeIf(id -> replace && id.startsWith(source + ":"));
            ids.forEach(id -> model.put(source + ":" + id, value));
            BatchReceipt receipt =
                load(
                    source,
                    replace,
                    ids.stream().map(id -> id + "," + value + "\n").collect(Collectors.joining()));
            assertThat(receipt.records()).isEqualTo(ids.size());
            assertThat(receipt.displaced()).isEqualTo(ids.size() - Set.copyOf(ids).size());
          }
        }
        collect();
        assertThat(current()).isEqualTo(model);
        assertThat(datasets.queries().describe("d").live()).isEqualTo(model.size());
      }
      datasets.drop("d", caller("k" + keys++));
      pinned.forEach(
          (run, records) -> {
            collect();
            assertThat(TestSnapshots.read(files, cluster.query(new PinnedSnapshot(run)), 2))
                .isEqualTo(records);
            cluster.submit(new AbortRun(run, null, RunFigures.NONE, 0));
          });
      eventually(() -> collect() == 0);
    }
  }

  @Test
  void aRetriedLoadIsAppliedOnceAndGetsTheSameAnswer() throws IOException {
    List<Reject> first = new ArrayList<>();
    List<Reject> second = new ArrayList<>();
    String text = "id,v\n1,a\n,no id\n1,b\n";
    BatchReceipt receipt =
        datasets.load("d", caller("once"), ReadOptions.DEFAULT, null, csv(text), first::add);
    assertThat(receipt)
        .isEqualTo(
            new BatchReceipt(
                "d",
                1,
                2,
                1,
                0,
                0L,
                1,
                1L,
                0L,
                0L,
                null,
                1L,
                null,
                null,
                null,
                receipt.fingerprint(),
                receipt.digest(),
                null,
                null));
    load(null, false, "1,later\n");
    cluster.setLeader("c");
    assertThat(
            nodes
                .get("d")
                .load("d", caller("once"), ReadOptions.DEFAULT, null, csv(text), second::add))
        .isEqualTo(receipt);
    assertThat(second).hasSize(1).isEqualTo(first);
    assertThat(current()).isEqualTo(Map.of("1", "later"));
  }

  @Test
  void aRetryThatOvertakesTheFirstTryWins() throws Exception {
    PipedOutputStream slow = new PipedOutputStream();
    Future<BatchReceipt> first = startLoad("b", slow);
    BatchReceipt receipt =
        datasets.load("d", caller("slow"), ReadOptions.DEFAULT, null, csv("id,v\n1,a\n"), null);
    finishLoad(slow);
    assertThat(first.get()).isEqualTo(receipt);
    assertThat(collect()).isEqualTo(2);
  }

  @Test
  void aKeyIsRefusedWithOtherFilesOrOptions() throws IOException {
    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    String text = "id,v\n1,a\n2,a\n";
    datasets.load("d", caller("k"), options, null, csv(text), null);
    datasets.delete("d", caller("k"), options, files("ids", "2"));
    List<ThrowingCallable> others =
        List.of(
            () -> datasets.load("d", caller("k"), options, null, csv("id,v\n1,b\n2,a\n"), null),
            () -> datasets.load("d", caller("k"), options, Replacement.DEFAULT, csv(text), null),
            () -> datasets.load("d", caller("k"), options.withSource("t"), null, csv(text), null),
            () -> datasets.delete("d", caller("k"), options, files("ids", "1")));
    for (ThrowingCallable other : others) {
      assertThatThrownBy(other).hasMessageContaining("from other files or options");
    }
    assertThat(current()).isEqualTo(Map.of("s:1", "a"));
  }

  @Test
  void aKeyIsRefusedWithAFileThatHasItsChecksum() throws IOException {
    datasets.load("d", caller("k"), ReadOptions.DEFAULT, null, csv("id,v\n" + ROW), null);

    assertThatThrownBy(
            () ->
                datasets.load(
                    "d", caller("k"), ReadOptions.DEFAULT, null, csv("id,v\n" + SAME_CRC), null))
        .hasMessageContaining("from other files or options");
  }

  @Test
  void dumpsWithOneChecksumAreUndoneOneByOne() throws IOException {
    load("s", true, "0,first\n");
    BatchFingerprint checksum = load("s", true, ROW).fingerprint();
    assertThat(load("s", true, SAME_CRC).fingerprint()).isEqualTo(checksum);
    load("s", true, SAME_CRC);

    datasets.undo("d", "s", caller("undo"));

    assertThat(current()).containsOnlyKeys("s:1");
  }

  @Test
  void aLoadIsRefusedIfOtherFilesTakeItsKeyMeanwhile() throws Exception {
    PipedOutputStream slow = new PipedOutputStream();
    Future<BatchReceipt> first = startLoad("b", slow);
    datasets.load("d", caller("slow"), ReadOptions.DEFAULT, null, csv("id,v\n1,other\n"), null);
    finishLoad(slow);
    assertThatThrownBy(first::get).hasMessageContaining("from other files or options");
    assertThat(current()).isEqualTo(Map.of("1", "other"));
  }

  @Test
  void aBadRowInALaterFileRefusesTheWholeBatch() {
    Iterator<Datasets.File> input =
        List.of(file("a.csv", "id,v\n" + "1,a\n".repeat(70_000)), file("b.csv", "id,v\n,x\n"))
            .iterator();
    assertThatThrownBy(
            () -> datasets.load("d", caller("k"), ReadOptions.DEFAULT, null, input, null))
        .hasMessageContaining("b.csv");
    assertThat(datasets.queries().list()).isEmpty();
    eventually(() -> collect() == 0);
  }

  @Test
  void anUploadOfASilentNodeIsClosedAndItsLateCommitRefused() throws Exception {
    PipedOutputStream slow = new PipedOutputStream();
    Future<BatchReceipt> late = startLoad("d", slow);
    cluster.setUp("d", false);
    eventually(() -> cluster.read(state -> state.datasets().uploads().isEmpty()));
    finishLoad(slow);
    assertThatThrownBy(late::get)
        .cause()
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.kind()).isEqualTo(Failure.Kind.NOT_NOW));
    assertThat(datasets.queries().list()).isEmpty();
    assertThat(collect()).isZero();
  }

  @Test
  void aSlowUploadOutlivesOneThatItsNodeForgot() throws Exception {
    PipedOutputStream slow = new PipedOutputStream();
    Future<BatchReceipt> load = startLoad("d", slow);
    cluster.submit(
        new BeginUpload(new DatasetTable.Upload("load-lost", "d", "lost", "d"), null, false));
    eventually(() -> cluster.read(state -> state.files().isClosed("load-lost")));
    finishLoad(slow);
    assertThat(load.get().records()).isOne();
  }

  @Test
  void theListingCountsSourcesAndBatches() throws IOException {
    load("x", false, "1,a\n2,b\n");
    load("y", false, "1,a\n1,b\n");
    load("x", true, "3,c\n");
    ListDatasets.Dataset listed = datasets.queries().describe("d");
    assertThat(datasets.queries().list()).containsExactly(listed);
    assertThat(listed.fields()).containsExactly("v");
    assertThat(listed.counts().records()).isEqualTo(2);
    assertThat(listed.sources()).extracting(ListDatasets.Source::name).containsExactly("x", "y");
    assertThat(listed.batches()).extracting(BatchSummary::source).containsExactly("y", "x");
    assertThat(
            RecordLookup.find(
                FileWork.Runner.here(files),
                cluster.query(new CurrentSnapshot("d")),
                List.of("x:1", "x:3", "y:1")))
        .containsOnlyKeys("x:3", "y:1");
  }

  @Test
  void mistakesAreRefusedAndChangeNothing() throws IOException {
    load("x", false, "1,a\n");
    ReadOptions options = ReadOptions.DEFAULT.withSource("x");
    assertThatThrownBy(
            () -> datasets.load("../d", caller("k"), options, null, csv("id\n1\n"), null))
        .hasMessageContaining("name");
    assertThatThrownBy(() -> load("x".repeat(101), false, "1,a\n"))
        .hasMessageContaining("100 bytes");
    assertThatThrownBy(() -> load(null, true, "1,a\n")).hasMessageContaining("--source");
    assertThatThrownBy(
            () ->
                datasets.load(
                    "d", caller("k"), options, Replacement.DEFAULT, csv("id,v\n,a\n"), _ -> {}))
        .hasMessageContaining("rejected");
    assertThatThrownBy(() -> datasets.delete("e", caller("k"), options, files("ids", "1\n")))
        .hasMessageContaining("no data set");
    assertThatThrownBy(() -> datasets.drop("e", caller("k" + keys++)))
        .hasMessageContaining("no data set");
    assertThat(current()).isEqualTo(Map.of("x:1", "a"));
  }

  @Test
  void aDumpThatIsCutShortEndsNoHoldingEvenWithRejects() throws IOException {
    load("x", false, "1,a\n2,b\n3,c\n");
    String marc = new String(MarcSamples.utf8(MarcSamples.book("1")), StandardCharsets.UTF_8);
    ReadOptions options = ReadOptions.DEFAULT.withSource("x");
    Map<String, String> dumps =
        Map.of(
            "a.mrc", marc + marc.substring(0, 30),
            "a.jsonl", "{\"id\":1}\n{\"id\":2,\"v",
            "a.csv", "id,v,w\n1,a,a\n2,b");
    dumps.forEach(
        (name, text) ->
            assertThatThrownBy(
                    () ->
                        datasets.load(
                            "d",
                            caller("cut"),
                            options,
                            Replacement.DEFAULT,
                            List.of(file(name, text)).iterator(),
                            _ -> {}))
                .hasMessageContaining("cut short"));
    assertThat(current()).hasSize(3);

    datasets.load("d", caller("added"), options, null, csv("id,v\n4,d\n5"), _ -> {});
    assertThat(current()).hasSize(4);
  }

  private void loadSources() throws IOException {
    for (String source : List.of("s0", "s1", "s2")) {
      load(source, false, "");
    }
  }

  private Future<BatchReceipt> startLoad(String node, PipedOutputStream body) throws IOException {
    Iterator<Datasets.File> input =
        List.of(new Datasets.File("a.csv", new PipedInputStream(body))).iterator();
    FutureTask<BatchReceipt> load =
        new FutureTask<>(
            () ->
                nodes.get(node).load("d", caller("slow"), ReadOptions.DEFAULT, null, input, null));
    Thread.startVirtualThread(load);
    eventually(() -> cluster.read(state -> !state.datasets().uploads().isEmpty()));
    return load;
  }

  private static void finishLoad(PipedOutputStream body) throws IOException {
    body.write("id,v\n1,a\n".getBytes(StandardCharsets.UTF_8));
    body.close();
  }
}
