package org.evenmatch.service.load;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.export.LiveRecordsFlow;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.CurrentSnapshot;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.record.LossyOriginals;
import org.evenmatch.runtime.LocalRunner;
import org.evenmatch.task.Flow;
import org.junit.jupiter.api.Test;

/** Dumps that are sent again, with few changes. */
class ReloadTest extends DatasetsFixture {
  private final Random random = new Random(1);
  private final Map<String, String> records = new LinkedHashMap<>();

  @Test
  void aLargeShuffledDumpStoresOnlyWhatChanged() throws IOException {
    fill(450_000);
    dump(datasets);
    long first = files.bytesStored();
    int names = files.names().size();
    change(450);
    assertThat(dump(datasets).replaced()).isEqualTo(450_000);
    assertThat(files.bytesStored() - first).isLessThan(first / 200);
    assertThat(files.names()).hasSize(names + 3);
    records.put("s:7", "delta");
    load("s", false, "7,delta\n");
    assertThat(current()).isEqualTo(records);
  }

  @Test
  void aYearOfDumpsKeepsFilesAndBytesFlat() throws IOException {
    fill(2000);
    dump(datasets);
    long first = files.bytesStored();
    long written = 0;
    for (int night = 0; night < 365; night++) {
      change(4);
      long before = files.bytesStored();
      dump(datasets);
      written += files.bytesStored() - before;
      Batch batch = snapshot().batches().getFirst();
      assertThat(batch.bytes()).isLessThan(first * 5 / 4);
      assertThat(batch.parts().size()).isLessThan(12);
    }
    // A twentieth is mostly the index's delta, which each dump writes again. The rest is fixed.
    assertThat(written).isLessThan(365 * (first / 20 + 1500));
    assertThat(current()).isEqualTo(records);
    eventually(() -> collect() < 20);
  }

  @Test
  void anExportLeavesTheOmittedRowsToTheirBatch() throws IOException {
    fill(300);
    dump(datasets);
    change(3);
    dump(datasets);
    LocalRunner runner =
        new LocalRunner(
            new LocalRunner.Limits(1, 1, 64 << 20),
            files,
            files.sink("export-1"),
            new PartitionStore("local", scratch.resolve("partitions"), 1L << 40));
    Flow export = new LiveRecordsFlow(snapshot(), null, LiveRecordsFlow.Survey.NOTHING, false);
    assertThat(runner.run(export, _ -> {}).commit().keep())
        .as("the log refuses a run that keeps a batch's file")
        .extracting(file -> FileNames.owner(file.name()))
        .containsOnly("export-1");
  }

  @Test
  void aDumpMakesUpForAnyLostFile() throws IOException {
    fill(300);
    // A file may also be lost just after its copies were checked.
    Datasets trusting =
        node("e", new Datasets.Storage(files, files::sink, refs -> refs, refs -> refs));
    for (int lost = 0; lost < 7; lost++) {
      load("s", true, "");
      dump(datasets);
      change(3);
      dump(datasets);
      assertThat(snapshot().batches().getFirst().files()).hasSize(5);
      files.lose(snapshot().batches().getFirst().files().get(lost % 5).name());
      dump(lost < 5 ? datasets : trusting);
      List<FileRef> listed = snapshot().batches().getFirst().files();
      assertThat(sound(listed)).isEqualTo(listed);
      assertThat(current()).isEqualTo(records);
    }
  }

  @Test
  void reusedFilesOutlastADropDuringTheUpload() throws IOException {
    fill(300);
    dump(datasets);
    FileRef segment = snapshot().batches().getFirst().files().getFirst();
    dump(
        interrupted(
            () -> {
              datasets.drop("d", caller("drop"));
              cluster.submit(new ReleaseBatches(List.of()));
              collect();
            }));
    cluster.submit(new ReleaseBatches(List.of()));
    collect();
    assertThat(snapshot().batches().getFirst().files()).contains(segment);
    assertThat(current()).isEqualTo(records);
    datasets.drop("d", caller("again"));
    eventually(() -> collect() == 0);
  }

  @Test
  void aDumpIsNotConfirmedWithoutTheCopiesOfItsReusedFiles() throws IOException {
    fill(300);
    dump(datasets);
    Map<String, String> confirmed = Map.copyOf(records);
    FileRef segment = snapshot().batches().getFirst().files().getFirst();
    UnaryOperator<List<FileRef>> restore =
        refs -> {
          if (refs.contains(segment)) {
            throw Failure.notNow("too few copies");
          }
          return refs;
        };
    change(3);
    Datasets node = node("e", new Datasets.Storage(files, files::sink, restore, this::sound));
    assertThatThrownBy(() -> dump(node)).hasMessage("too few copies");
    assertThat(current()).isEqualTo(confirmed);
  }

  @Test
  void aBundledDumpReusesPartsOfAPack() throws IOException {
    fill(1000);
    long[] stored = new long[3];
    for (int night = 0; night < stored.length; night++) {
      change(3);
      long before = files.bytesStored();
      datasets.loadBundle(
          "d",
          caller("k" + night),
          ReadOptions.DEFAULT,
          Replacement.DEFAULT,
          csv(text()),
          () -> "s");
      stored[night] = files.bytesStored() - before;
      assertThat(current()).isEqualTo(records);
    }
    assertThat(stored[2]).isLessThan(stored[0] / 20);
  }

  @Test
  void eachDumpReportsItsLossyOriginalsAndStoresThemOnce() throws IOException {
    String note = "500   $a" + "note ".repeat(1000);
    byte[] clean =
        MarcSamples.utf8(
            IntStream.range(0, 3000)
                .mapToObj(
                    id ->
                        MarcSamples.book(
                            "r" + id, "245 10$aT", note + (id % 100 == 7 ? "M~ller" : "")))
                .toArray(org.marc4j.marc.Record[]::new));
    byte[] marc = new String(clean, ISO_8859_1).replace('~', 'ü').getBytes(ISO_8859_1);
    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    Set<List<Segment>> segments = new HashSet<>();
    for (String key : List.of("first", "second", "second")) {
      var dump = List.of(new Datasets.File("a.mrc", new ByteArrayInputStream(marc))).iterator();
      assertThat(
              datasets
                  .load("d", caller(key), options, Replacement.upTo(0), dump, null)
                  .lossyOriginals())
          .isEqualTo(new LossyOriginals(30, "s:r7"));
      segments.add(snapshot().batches().getFirst().segments());
    }
    assertThat(segments).hasSize(1);
  }

  @Test
  void aDumpOfMarcRecordsListsNoRowWithoutAnOriginal() throws IOException {
    String marc =
        IntStream.range(0, 30)
            .mapToObj("=LDR  00000nam a2200000 a 4500\n=001  %d\n=245  10$aEmma\n\n"::formatted)
            .collect(Collectors.joining());
    ReadOptions options = ReadOptions.DEFAULT.withSource("s");
    var mixed = List.of(file("a.mrk", marc), file("b.csv", "id,v\nx,y\n"));
    datasets.load("d", caller("mixed"), options, Replacement.upTo(100), mixed.iterator(), null);
    assertThat(snapshot().batches().getFirst().hasOriginals()).isFalse();
    datasets.load("d", caller("marc"), options, Replacement.upTo(100), files("a.mrk", marc), null);
    assertThat(snapshot().batches().getFirst().hasOriginals()).isTrue();
  }

  private void fill(int count) {
    IntStream.range(0, count).forEach(id -> records.put("s:" + id, "" + random.nextLong()));
  }

  private void change(int count) {
    for (int i = 0; i < count; i++) {
      records.put("s:" + random.nextInt(records.size()), "" + random.nextLong());
    }
  }

  private String text() {
    List<String> rows = new ArrayList<>();
    records.forEach((id, value) -> rows.add(id.substring(2) + "," + value + "\n"));
    Collections.shuffle(rows, random);
    return "id,v\n" + String.join("", rows);
  }

  private BatchReceipt dump(Datasets node) throws IOException {
    return node.load(
        "d",
        caller("k" + keys++),
        ReadOptions.DEFAULT.withSource("s"),
        Replacement.upTo(100),
        csv(text()),
        null);
  }

  private Snapshot snapshot() {
    return cluster.query(new CurrentSnapshot("d"));
  }
}
