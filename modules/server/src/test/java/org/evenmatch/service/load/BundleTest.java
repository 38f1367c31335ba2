package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.files.FileRef;
import org.evenmatch.format.InputLimits;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.CurrentSnapshot;
import org.junit.jupiter.api.Test;

class BundleTest extends DatasetsFixture {
  /** Each source is its name, an equals sign and its rows. */
  private Map<String, BatchReceipt> bundle(
      Caller caller, Replacement replacement, String... sources) throws IOException {
    List<String[]> parts = Arrays.stream(sources).map(source -> source.split("=", 2)).toList();
    Queue<String> names = new ArrayDeque<>(parts.stream().map(part -> part[0]).toList());
    return datasets
        .loadBundle(
            "d",
            caller,
            ReadOptions.DEFAULT,
            replacement,
            parts.stream().map(part -> file("a.csv", "id,v\n" + part[1])).iterator(),
            names::remove)
        .receipts();
  }

  @Test
  void sourcesShareOneFileUntilTheLastIsGone() throws IOException {
    load("a", false, "1,old\n9,old");
    Map<String, BatchReceipt> receipts = bundle(caller("k"), null, "a=1,x\n2,y", "bad=1", "b=1,z");
    assertThat(receipts).containsOnlyKeys("a", "b");
    assertThat(receipts.get("a"))
        .extracting(BatchReceipt::added, BatchReceipt::replaced, BatchReceipt::live)
        .containsExactly(1L, 1L, 3L);
    assertThat(current()).isEqualTo(Map.of("a:1", "x", "a:2", "y", "a:9", "old", "b:1", "z"));
    assertThat(collect()).isEqualTo(3);
    datasets.undo("d", "a", caller("undo"));
    assertThat(current()).isEqualTo(Map.of("a:1", "old", "a:9", "old", "b:1", "z"));
    datasets.drop("d", caller("drop"));
    eventually(() -> collect() == 0);
  }

  @Test
  void theCopiesAreConfirmedAfterTheCountsAsAHolderMayDieDuringThem() throws IOException {
    load("a", false, "1,old\n9,old");
    AtomicLong readBefore = new AtomicLong(-1);
    UnaryOperator<List<FileRef>> restore =
        refs -> {
          readBefore.set(files.bytesRead());
          return refs;
        };
    datasets = node("e", new Datasets.Storage(files, files::sink, restore, this::sound));
    long atStart = files.bytesRead();

    assertThat(bundle(caller("k"), null, "a=1,x\n2,y", "b=1,z")).containsOnlyKeys("a", "b");
    assertThat(files.bytesRead()).isGreaterThan(atStart).isEqualTo(readBefore.get());
  }

  @Test
  void theCopiesAreConfirmedAgainForTheNextLeader() throws IOException {
    AtomicLong confirmations = new AtomicLong();
    UnaryOperator<List<FileRef>> restore =
        refs -> {
          confirmations.incrementAndGet();
          return refs;
        };
    datasets = node("e", new Datasets.Storage(files, files::sink, restore, this::sound));
    cluster.losesFirstTries = true;

    load("a", false, "1,old");
    assertThat(confirmations).hasValue(2);
    assertThat(bundle(caller("k"), null, "a=1,x", "b=1,z")).containsOnlyKeys("a", "b");
    assertThat(confirmations).hasValue(4);
  }

  @Test
  void aBundleFillsSeveralPacks() throws IOException {
    Random random = new Random(1);
    Map<String, String> values = new TreeMap<>();
    for (int source = 0; source < 100; source++) {
      byte[] noise = new byte[50_000];
      random.nextBytes(noise);
      values.put("s" + source + ":1", HexFormat.of().formatHex(noise));
    }
    String[] files =
        values.entrySet().stream()
            .map(value -> value.getKey().replace(':', '=') + "," + value.getValue())
            .toArray(String[]::new);

    assertThat(bundle(caller("k"), null, files)).hasSize(100);
    assertThat(current()).isEqualTo(values);
    assertThat(collect()).isEqualTo(2);
  }

  @Test
  void aFileOverTheLimitIsLeftOutThoughItsStartIsSound() throws IOException {
    String rows =
        ("1," + "x".repeat(1021) + "\n").repeat(InputLimits.BUNDLED_FILE_BYTES / 1024 - 1);

    assertThat(bundle(caller("k"), null, "a=" + rows + "2," + "y".repeat(2000), "b=" + rows))
        .containsOnlyKeys("b");
    assertThat(current()).containsOnlyKeys("b:1");
  }

  @Test
  void dumpsInAnyOrderReuseTheirOwnRows() throws IOException {
    String rows = IntStream.range(0, 1000).mapToObj(i -> i + ",x\n").collect(Collectors.joining());
    bundle(
        caller("first"), Replacement.upTo(0), "a=" + rows, "b=" + rows, "c=" + rows, "d=" + rows);
    var segments =
        cluster.query(new CurrentSnapshot("d")).batches().stream().map(Batch::segments).toList();

    assertThat(
            bundle(
                caller("next"),
                Replacement.upTo(0),
                "b=" + rows,
                "d=" + rows,
                "a=" + rows,
                "c=" + rows))
        .hasSize(4);
    assertThat(cluster.query(new CurrentSnapshot("d")).batches())
        .map(Batch::segments)
        .containsExactlyInAnyOrderElementsOf(segments);
    assertThat(current()).hasSize(4000);
  }

  @Test
  void aSourceIsSavedOnceInBundlesOrAlone() throws IOException {
    Map<String, BatchReceipt> first = bundle(caller("k"), null, "a=1,x", "b=1,y");
    load("b", false, "1,later");
    assertThat(bundle(caller("k"), null, "a=1,x", "b=1,y")).isEqualTo(first);
    assertThat(bundle(caller("k"), null, "a=1,x", "b=1,other")).containsOnlyKeys("a");
    ReadOptions b = ReadOptions.DEFAULT.withSource("b");
    assertThat(datasets.load("d", caller("k.1"), b, null, csv("id,v\n1,y"), null))
        .isEqualTo(first.get("b"));
    assertThat(current()).isEqualTo(Map.of("a:1", "x", "b:1", "later"));
  }

  @Test
  void anOvertakenOrShrinkingSourceIsLeftOut() throws IOException {
    load(
        "big",
        false,
        IntStream.range(0, 30).mapToObj(i -> i + ",x\n").collect(Collectors.joining()));
    Caller late = new Caller("k", datasets.position());
    load("a", false, "1,newer");
    assertThat(bundle(late, Replacement.DEFAULT, "a=1,older", "big=1,y", "c=1,z"))
        .containsOnlyKeys("c");
    assertThat(current()).hasSize(32).containsEntry("a:1", "newer").containsEntry("big:1", "x");
  }

  @Test
  void aNameThatWasNotUtf8LoadsNothing() throws IOException {
    String garbled = "M\uFFFDnchen";
    assertThat(bundle(caller("k"), null, garbled + "=1,x", "b=1,y")).containsOnlyKeys("b");
    assertThatThrownBy(() -> load(garbled, true, "1,x")).hasMessageContaining("not UTF-8");
  }

  @Test
  void aBundleTakesOnlySoManyFieldNames() throws IOException {
    List<String> sources = IntStream.range(0, 10).mapToObj(i -> "s" + i).toList();
    Queue<String> names = new ArrayDeque<>(sources);
    Iterator<Datasets.File> files = sources.stream().map(BundleTest::wideFile).iterator();

    assertThat(
            datasets
                .loadBundle("d", caller("k"), ReadOptions.DEFAULT, null, files, names::remove)
                .receipts())
        .hasSizeBetween(1, 5);
  }

  @Test
  void aBatchStopsReadingAtTooManyFieldNames() throws IOException {
    Iterator<Datasets.File> different =
        IntStream.range(0, 30).mapToObj(i -> wideFile("s" + i)).iterator();
    assertThatThrownBy(
            () -> datasets.load("d", caller("k"), ReadOptions.DEFAULT, null, different, null))
        .hasMessageContaining("different field names");
    assertThat(different).hasNext();
    Iterator<Datasets.File> same = IntStream.range(0, 30).mapToObj(_ -> wideFile("s")).iterator();
    ReadOptions oneRecord = ReadOptions.DEFAULT.withLaterWins(true);
    assertThat(datasets.load("d", caller("l"), oneRecord, null, same, null).records())
        .isEqualTo(30);
  }

  private static Datasets.File wideFile(String source) {
    String header =
        IntStream.range(0, 900)
            .mapToObj(i -> "," + source + "_" + i + "x".repeat(240))
            .collect(Collectors.joining());
    return file("a.csv", "id" + header + "\n1" + ",v".repeat(900) + "\n");
  }
}
