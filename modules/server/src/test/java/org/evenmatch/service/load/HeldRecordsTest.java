package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.export.LiveRecords;
import org.evenmatch.dataset.export.LiveRecordsFlow;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.input.InputFolders;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.CurrentSnapshot;
import org.evenmatch.metadata.batch.ListDatasets;
import org.evenmatch.metadata.batch.ListHeld;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A doubtful dump loads, and what it lacks stays live until another dump lacks it too. */
class HeldRecordsTest extends NightsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");
  private static final Replacement WHOLE = new Replacement(10, true, false);

  @Test
  void aCutDumpHoldsWhatItLacksWithTheStoredValues() throws IOException {
    send(Replacement.DEFAULT, rows(0, 1000, "old"));
    BatchReceipt cut = send(Replacement.DEFAULT, rows(0, 950, "new"));

    assertHolds(cut, 50, "unfinished");
    assertThat(List.of(cut.records(), cut.replaced(), cut.live()))
        .containsExactly(950L, 950L, 1000L);
    assertThat(current()).hasSize(1000).containsEntry("s:949", "new").containsEntry("s:950", "old");
    assertThat(send(Replacement.DEFAULT, rows(0, 1000, "new")).held()).isZero();
  }

  @Test
  void soDoesOneThatIsCutAfterItsLastRecordWasDeleted() throws IOException {
    send(Replacement.DEFAULT, rows(0, 1000, "v"));
    datasets.delete("d", caller("x"), SOURCE, files("ids", "999\n"));

    assertHolds(send(Replacement.DEFAULT, rows(0, 920, "v")), 79, "deleted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDumpThatEndsWithTheRecordsOfLaterLoadsRemovesOthersAtOnce(boolean compacted)
      throws IOException {
    loadBehindADump(compacted);

    assertThat(send(Replacement.DEFAULT, rows(5, 1090, "v")).removed()).isEqualTo(5);
  }

  private void loadBehindADump(boolean compacted) throws IOException {
    send(Replacement.DEFAULT, rows(0, 1000, "v"));
    for (int first = 1000; first < 1090; first += 3) {
      send(null, rows(first, first + 3, "v") + rows(first - 900, first - 870, "w"));
      if (compacted) {
        compact();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDumpThatIsCutAmongTheRecordsOfLaterLoadsHoldsTheRest(boolean compacted) throws IOException {
    loadBehindADump(compacted);

    assertHolds(send(Replacement.DEFAULT, rows(0, 1010, "v")), 80, "loaded since");
  }

  @Test
  void soDoesAFolderThatRsyncIsStillWriting(@TempDir Path folder) throws IOException {
    send(Replacement.DEFAULT, "1,v\n", "2,v\n");
    Files.writeString(folder.resolve("a.csv"), "id,v\n1,v\n");
    Files.writeString(folder.resolve(".b.csv.Xa81Qz"), "id,v\n2,v\n");
    List<Datasets.File> found = new ArrayList<>();
    for (Path path : InputFolders.files(folder)) {
      found.add(file(path.toString(), Files.readString(path)));
    }
    assertHolds(
        datasets.load("d", caller("x"), SOURCE, Replacement.DEFAULT, found.iterator(), null),
        1,
        "unfinished");
  }

  @Test
  void aDumpThatItsSenderDoubtsRemovesNothingWhateverElseItStates() throws IOException {
    send(Replacement.DEFAULT, rows(0, 100, "v"));
    int first = 0;
    for (Replacement doubted :
        List.of(
            new Replacement(10, false, false, true, false),
            new Replacement(10, true, false, true, true),
            new Replacement(100, false, false, true, false))) {
      first++;
      assertHolds(send(doubted, rows(first, 100, "v")), first, "may lack records");
    }
    assertThat(send(Replacement.DEFAULT, rows(first, 100, "w")).removed()).isEqualTo(3);
  }

  @Test
  void theLimitOnShrinkingCountsHeldRecords() throws IOException {
    send(Replacement.DEFAULT, rows(0, 1000, "v"));
    send(Replacement.DEFAULT, rows(0, 910, "v"));
    for (Replacement replacement : List.of(Replacement.DEFAULT, WHOLE)) {
      assertThatThrownBy(() -> send(replacement, rows(0, 830, "v")))
          .hasMessageContaining("170 of the 1,000");
    }
  }

  @Test
  void aBareHeaderEmptiesNoSmallSource() throws IOException {
    send(Replacement.DEFAULT, rows(0, 10, "v"));
    assertHolds(send(Replacement.DEFAULT, ""), 10, "unfinished");
    assertThat(send(Replacement.upTo(100), "").removed()).isEqualTo(10);
  }

  @Test
  void theSameFilesInAnotherOrderAreNoOtherBytes() throws IOException {
    send(Replacement.DEFAULT, "1,v\n2,v\n", "3,v\n4,v\n");
    send(Replacement.DEFAULT, "1,v\n", "3,v\n4,v\n");
    String since = source().heldSince();

    assertHolds(send(Replacement.DEFAULT, "3,v\n4,v\n", "1,v\n"), 1, "bytes");
    assertThat(source().heldSince()).isNotNull().isEqualTo(since);
  }

  @Test
  void aRejectWithAnIdBringsItsRecordBack() throws IOException {
    send(Replacement.DEFAULT, rows(0, 4, "v"));
    send(Replacement.DEFAULT, rows(0, 2, "v"));
    assertHolds(spoiled("0,v\n2,\u00FF\n1,v\n"), 1, "line 3");
    assertThat(held()).containsExactly("s:3");
  }

  @Test
  void suchARejectReplacesNothing() throws IOException {
    send(Replacement.DEFAULT, rows(0, 4, "v"));
    BatchReceipt receipt = spoiled("0,w\n1,\u00FF\n3,w\n");
    assertThat(List.of(receipt.replaced(), receipt.held(), receipt.live()))
        .containsExactly(2L, 1L, 4L);
  }

  @Test
  void suchARejectMayEndAFile() throws IOException {
    send(Replacement.DEFAULT, rows(0, 3, "v"));
    spoiled("0,v\n1,v\n2,\u00FF\n");
    assertHolds(send(Replacement.DEFAULT, rows(0, 2, "v")), 1, "unfinished");
  }

  @Test
  void theMetricsFollowADeletionWithoutASource() throws IOException {
    send(Replacement.DEFAULT, rows(0, 4, "v"));
    send(Replacement.DEFAULT, rows(0, 2, "v"));
    datasets.delete("d", caller("one"), ReadOptions.DEFAULT, files("ids", "s:2\n"));
    assertThat(datasets.queries().held()).extracting(ListHeld.Source::records).containsExactly(1L);
    datasets.delete("d", caller("other"), ReadOptions.DEFAULT, files("ids", "s:3\n"));
    assertThat(datasets.queries().held()).isEmpty();
  }

  @Test
  void anUndoSaysThatNothingIsHeld() throws IOException {
    send(Replacement.DEFAULT, rows(0, 4, "v"));
    send(Replacement.DEFAULT, rows(0, 2, "v"));
    assertThat(datasets.undo("d", "s", caller("undo")).held()).isZero();
  }

  @Test
  void aHeldRecordEndedNoFileEvenIfTheEndsAreLost() throws IOException {
    send(Replacement.DEFAULT, pairs(0, 20));
    send(Replacement.DEFAULT, pairs(0, 19));
    Batch cut = cluster.query(new CurrentSnapshot("d")).batches().getFirst();
    files.lose(Objects.requireNonNull(cut.fileEnds().many()).file().name());
    assertThat(send(Replacement.DEFAULT, rows(0, 38, "new")).removed()).isEqualTo(2);
  }

  @Test
  void onlyASourceThatMayHaveSomeGoesWithoutTheCount() throws IOException {
    for (String source : List.of("s", "t")) {
      load(source, true, rows(0, 4, "v"));
    }
    send(Replacement.DEFAULT, rows(0, 2, "v"));
    for (int i = 0; i < 110; i++) {
      assertThat(load("s", false, "0," + i + "\n").held()).isIn(2L, null);
      assertThat(load("t", false, "0," + i + "\n").held()).isZero();
    }
  }

  private BatchReceipt spoiled(String rows) throws IOException {
    byte[] text = ("id,v\n" + rows).getBytes(StandardCharsets.ISO_8859_1);
    var file = new Datasets.File("a.csv", new ByteArrayInputStream(text));
    return datasets.load(
        "d", caller("x"), SOURCE, Replacement.DEFAULT, List.of(file).iterator(), _ -> {});
  }

  @Test
  void theEndsOfManyFilesSurviveCompaction() throws IOException {
    send(Replacement.DEFAULT, pairs(0, 20));
    for (int i = 0; i < 6; i++) {
      load("s", false, "0,changed " + i + "\n");
    }
    compact();
    assertThat(datasets.queries().describe("d").batches().getFirst().merged()).isTrue();

    assertHolds(send(Replacement.DEFAULT, pairs(1, 20)), 2, "unfinished");
    datasets.undo("d", "s", caller("undo"));
    assertThat(send(Replacement.DEFAULT, rows(1, 40, "v")).removed()).isOne();
  }

  @Test
  void aLoadOfFewFilesStoresNoFileForItsEnds() throws IOException {
    send(null, pairs(0, 8));
    assertThat(collect()).isEqualTo(2);
  }

  @Test
  void aDeletionWithoutASourceEndsAHold() throws IOException {
    send(Replacement.DEFAULT, rows(0, 5, "v"));
    send(Replacement.DEFAULT, rows(0, 2, "v"));
    datasets.delete("d", caller("x"), ReadOptions.DEFAULT, files("ids", "s:3\n"));

    assertThat(source().held()).isEqualTo(2);
    assertThat(load("s", false, "4,v\n").held()).isOne();
    assertThat(held()).containsExactly("s:2");
  }

  @Test
  void aBundleLeavesADumpThatHoldsRecordsToBeLoadedAlone() throws IOException {
    send(Replacement.DEFAULT, rows(0, 5, "v"));
    BundleOutcome outcome =
        datasets.loadBundle(
            "d",
            caller("b"),
            ReadOptions.DEFAULT,
            Replacement.DEFAULT,
            csv("id,v\n0,v\n"),
            () -> "s");

    assertThat(outcome.receipts()).isEmpty();
    assertThat(current()).hasSize(5);
  }

  /** The state of a source, as the manual's table has it. */
  private record Model(
      Map<String, String> live,
      Set<String> held,
      Set<String> ends,
      Set<String> loaded,
      Set<String> bytes) {
    Model copy() {
      return new Model(
          new TreeMap<>(live),
          new TreeSet<>(held),
          new TreeSet<>(ends),
          new TreeSet<>(loaded),
          new TreeSet<>(bytes));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void anyHistoryFollowsTheTable(int seed) throws IOException {
    Random random = new Random(seed);
    Model now = new Model(Map.of(), Set.of(), Set.of(), Set.of(), Set.of());
    Model undone = null;
    List<String> lastDump = List.of();
    int holding = 0;
    for (int step = 0; step < 150; step++) {
      Model next = now.copy();
      int choice = step < 12 ? step % 4 : random.nextInt(12);
      BatchReceipt receipt = null;
      if (choice < 3) {
        List<String> texts = randomFiles(random, 5, "l" + step);
        receipt = send(null, texts.toArray(String[]::new));
        Map<String, String> rows = rowsOf(texts);
        next.live.putAll(rows);
        next.held.removeAll(rows.keySet());
        next.loaded.addAll(now.bytes.isEmpty() ? Set.of() : rows.keySet());
        next.ends.addAll(now.bytes.isEmpty() ? endsOf(texts) : Set.of());
        undone = now;
      } else if (choice == 3) {
        compact();
      } else if (choice == 4) {
        String id = "" + random.nextInt(10);
        receipt = datasets.delete("d", caller("k" + keys++), SOURCE, files("ids", id + "\n"));
        next.live.remove("s:" + id);
        next.held.remove("s:" + id);
        undone = now;
      } else if (choice == 5 && undone != null) {
        datasets.undo("d", "s", caller("k" + keys++));
        next = undone;
        undone = null;
      } else {
        boolean repeats = choice == 6 && !lastDump.isEmpty();
        lastDump = repeats ? lastDump : randomFiles(random, 85, "d" + step);
        if (!repeats && random.nextInt(3) == 0) {
          lastDump.set(0, ",no id\n" + lastDump.getFirst());
        }
        boolean whole = random.nextInt(6) == 0;
        receipt = send(whole ? WHOLE : Replacement.DEFAULT, lastDump.toArray(String[]::new));
        next = afterDump(now, lastDump, whole);
        assertThat(receipt.removed())
            .isEqualTo(now.live.size() + receipt.added() - next.live.size());
        // A repeat may count as one step with the load before it.
        undone = repeats ? null : now;
      }
      now = next;
      holding += now.held.isEmpty() ? 0 : 1;
      assertThat(current()).as("step " + step).isEqualTo(now.live);
      assertThat(held()).as("step " + step).isEqualTo(now.held);
      assertThat(source().held()).isEqualTo(now.held.size());
      assertThat(datasets.queries().held().stream().mapToLong(ListHeld.Source::records).sum())
          .isEqualTo(now.held.size());
      if (receipt != null) {
        assertThat(receipt.held()).isEqualTo(now.held.size());
        assertThat(receipt.live()).isEqualTo(now.live.size());
      }
    }
    assertThat(holding).isGreaterThan(20);
  }

  private static Model afterDump(Model before, List<String> texts, boolean whole) {
    Map<String, String> rows = rowsOf(texts);
    Set<String> lacking = new TreeSet<>(before.live.keySet());
    lacking.removeAll(rows.keySet());
    boolean damaged = texts.getFirst().startsWith(",");
    Set<String> elsewhere = new TreeSet<>(endsOf(texts));
    elsewhere.retainAll(before.live.keySet());
    elsewhere.removeAll(before.ends);
    boolean unfinished =
        !whole
            && (!Collections.disjoint(lacking, before.ends)
                || (!Collections.disjoint(elsewhere, before.loaded)
                    && !Collections.disjoint(lacking, before.loaded))
                || (!elsewhere.isEmpty() && !before.live.keySet().containsAll(before.ends)));
    boolean confirms =
        !before.bytes.equals(Set.copyOf(texts))
            && !unfinished
            && Collections.disjoint(before.held, rows.keySet());
    lacking.removeIf(
        id -> before.held.contains(id) ? confirms || (whole && !damaged) : !damaged && !unfinished);
    lacking.forEach(id -> rows.put(id, before.live.get(id)));
    return new Model(rows, lacking, endsOf(texts), Set.of(), Set.copyOf(texts));
  }

  /** Two files with some of ten ids, which are too few for the limit on shrinking. */
  private static List<String> randomFiles(Random random, int percent, String value) {
    List<String> texts = new ArrayList<>();
    for (int first : List.of(0, 5)) {
      int certain = first + random.nextInt(5);
      texts.add(
          IntStream.range(first, first + 5)
              .filter(id -> id == certain || random.nextInt(100) < percent)
              .mapToObj(id -> id + "," + (id == certain ? value : "v") + "\n")
              .collect(Collectors.joining()));
    }
    return texts;
  }

  private static Map<String, String> rowsOf(List<String> texts) {
    Map<String, String> rows = new TreeMap<>();
    texts.stream()
        .flatMap(String::lines)
        .filter(line -> !line.startsWith(","))
        .forEach(line -> rows.put("s:" + line.charAt(0), line.substring(2)));
    return rows;
  }

  @Test
  void packingADamagedDumpDoesNotMakeItAnother() throws IOException {
    send(Replacement.DEFAULT, "1,v\n2,v\n3,v\n");
    String damaged = "1,v\nlost\n3,v\n";
    assertThat(send(Replacement.DEFAULT, damaged).held()).isOne();

    ByteArrayOutputStream packed = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(packed)) {
      out.write(("id,v\n" + damaged).getBytes(StandardCharsets.UTF_8));
    }
    var again =
        List.of(new Datasets.File("a.csv.gz", new ByteArrayInputStream(packed.toByteArray())));
    datasets.load("d", caller("x"), SOURCE, Replacement.DEFAULT, again.iterator(), _ -> {});
    assertThat(current()).containsKey("s:2");
  }

  private static Set<String> endsOf(List<String> texts) {
    return texts.stream()
        .map(text -> "s:" + text.lines().toList().getLast().charAt(0))
        .collect(Collectors.toSet());
  }

  private Set<String> held() {
    Flow export =
        new LiveRecordsFlow(
            cluster.query(new CurrentSnapshot("d")), null, LiveRecordsFlow.Survey.NOTHING, true);
    LiveRecords records = (LiveRecords) play("test", export).result();
    Set<String> ids = new TreeSet<>();
    for (int part = 0; part < records.parts(); part++) {
      records.read(
          files,
          records.head(files),
          part,
          Set.of(),
          chunk -> IntStream.range(0, chunk.rows()).forEach(row -> ids.add(chunk.ids().text(row))));
    }
    return ids;
  }

  private ListDatasets.Source source() {
    return datasets.queries().describe("d").sources().getFirst();
  }

  private static String[] pairs(int first, int end) {
    return IntStream.range(first, end)
        .mapToObj(i -> rows(2 * i, 2 * i + 2, "v"))
        .toArray(String[]::new);
  }

  private static String rows(int first, int end, String value) {
    return IntStream.range(first, end)
        .mapToObj(i -> i + "," + value + "\n")
        .collect(Collectors.joining());
  }

  private BatchReceipt send(@Nullable Replacement replacement, String... rowsOfFiles)
      throws IOException {
    String[] texts = Stream.of(rowsOfFiles).map(rows -> "id,v\n" + rows).toArray(String[]::new);
    return datasets.load(
        "d", caller("k" + keys++), SOURCE, replacement, files("a.csv", texts), _ -> {});
  }
}
