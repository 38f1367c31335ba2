package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.dataset.rename.Renaming;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.metadata.RenamingChange;
import org.evenmatch.metadata.batch.ChangeOverrides;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.metadata.batch.ReleaseBatches;
import org.evenmatch.metadata.batch.RenamingsSince;
import org.evenmatch.metadata.batch.UndoBatch;
import org.evenmatch.metadata.batch.UndoableRenamings;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Loads that give records new ids, by a table or by their 035s. */
class RenamedLoadsTest extends DatasetsFixture {
  private static final ReadOptions OPTIONS = ReadOptions.DEFAULT.withSource("s");

  private Overrides overrides;

  @BeforeEach
  void startOverrides() {
    overrides =
        new Overrides(
            cluster.add("o", "o:1", network.node("o:1")), files, (_, _, _, _) -> List.of());
  }

  @Test
  void aDumpLacksNoRenamedRecordAndAnUndoTakesAllBack() throws IOException {
    dump(rows("", 0, 100), null);
    Map<String, String> before = current();
    decide("s:1", "s:2");
    decide("s:2", "s:3");
    pin("old");
    BatchReceipt receipt = dump(rows("n", 0, 100), table(0, 200));
    assertThat(receipt)
        .extracting(
            BatchReceipt::renamed,
            BatchReceipt::added,
            BatchReceipt::replaced,
            BatchReceipt::removed,
            BatchReceipt::held)
        .containsExactly(100L, 0L, 100L, 0L, 0L);
    assertThat(decisions(null)).containsExactly("s:n1 s:n2", "s:n2 s:n3");
    assertThat(decisions("old")).containsExactly("s:1 s:2", "s:2 s:3");
    decide("s:n4", "s:n5");
    pin("new");
    datasets.undo("d", "s", caller("undo"));
    assertThat(current()).isEqualTo(before);
    assertThat(decisions(null)).containsExactly("s:1 s:2", "s:2 s:3", "s:4 s:5");
    assertThat(decisions("new")).containsExactly("s:n1 s:n2", "s:n2 s:n3", "s:n4 s:n5");
    assertThat(renamedSince("new")).containsEntry("s:n7", "s:7");
    assertThat(renamedSince("old")).isEmpty();
  }

  @Test
  void aLoadRenamesTheRecordsThatItDoesNotBring() throws IOException {
    load("s", false, "1,a\n2,b\n3,c\n4,d\n");
    BatchReceipt receipt = send(datasets, "k", null, "2,x\n3,y\n", "1,2\n2,1\n3,4\n4,5\n6,7\n");
    assertThat(receipt)
        .extracting(
            BatchReceipt::records,
            BatchReceipt::deletions,
            BatchReceipt::renamed,
            BatchReceipt::added,
            BatchReceipt::replaced,
            BatchReceipt::live)
        .containsExactly(2L, 0L, 4L, 1L, 1L, 5L);
    assertThat(current())
        .isEqualTo(Map.of("s:1", "b", "s:2", "x", "s:3", "y", "s:4", "c", "s:5", "d"));
    assertThat(send(datasets, "k", null, "2,x\n3,y\n", "1,2\n2,1\n3,4\n4,5\n6,7\n"))
        .isEqualTo(receipt);
    assertThatThrownBy(() -> send(datasets, "k", null, "2,x\n3,y\n", "1,9\n"))
        .hasMessageContaining("other files");
    assertThat(send(datasets, "only", null, "", "1,9\n").deletions()).isZero();
    assertThat(current()).containsOnlyKeys("s:9", "s:2", "s:3", "s:4", "s:5");
    datasets.undo("d", "s", caller("undo"));
    assertThat(current()).containsOnlyKeys("s:1", "s:2", "s:3", "s:4", "s:5");
  }

  @Test
  void aDumpThatComesAgainSwapsNothingBack() throws IOException {
    dump("1,a\n2,b\n", null);
    pin("old");
    assertThat(dump("2,a\n1,b\n", "1,2\n2,1\n").renamed()).isEqualTo(2);
    assertThat(dump("2,a\n1,b\n", "1,2\n2,1\n").renamed()).isZero();
    assertThat(renamedSince("old")).isEqualTo(Map.of("s:1", "s:2", "s:2", "s:1"));
    datasets.undo("d", "s", caller("undo"));
    assertThat(current()).isEqualTo(Map.of("s:1", "a", "s:2", "b"));
    assertThat(renamedSince("old")).isEmpty();
  }

  @Test
  void theLatestDumpSwapsNothingBackAfterOtherLoads() throws IOException {
    dump("1,a\n2,b\n", null);
    dump("2,a\n1,b\n", "1,2\n2,1\n");
    load("s", false, "3,c\n");
    assertThat(dump("2,a\n1,b\n", "1,2\n2,1\n").renamed()).isZero();
  }

  @Test
  void aDumpWhoseTableFoundNoRecordsSwapsNoneWhenItComesAgain() throws IOException {
    dump("2,a\n1,b\n", "1,2\n2,1\n");
    assertThat(dump("2,a\n1,b\n", "1,2\n2,1\n").renamed()).isZero();
  }

  @Test
  void aDumpThatIsReadInAnotherWaySwapsNothingBack() throws IOException {
    dump("1,a\n2,b\n", null);
    dump("2,a\n1,b\n", "1,2\n2,1\n");
    List<Datasets.File> same =
        List.of(file("t.csv", "old_id,new_id\n1,2\n2,1\n"), file("a.csv", "id,v\n2,a\n1,b\n"));
    ReadOptions other = ReadOptions.fromParameters(Map.of("source", "s", "encoding", "utf-8")::get);
    assertThat(
            datasets
                .load("d", caller("k"), other, Replacement.DEFAULT, true, same.iterator(), null)
                .renamed())
        .isZero();
  }

  @Test
  void anotherDumpWithTheSameTableIsRefusedIfItWouldRenameAgain() throws IOException {
    dump("1,a\n2,b\n", null);
    dump("2,a\n1,b\n", "1,2\n2,1\n");
    assertThatThrownBy(() -> dump("2,a\n1,mended\n", "1,2\n2,1\n"))
        .hasMessageContaining("came with this table");
    assertThat(current()).isEqualTo(Map.of("s:2", "a", "s:1", "b"));
    assertThat(send(datasets, "k", null, "", "1,2\n2,1\n").renamed()).isEqualTo(2);

    dump(rows("n", 1, 3), table(1, 3));
    assertThat(dump(rows("n", 1, 4), table(1, 3)).renamed()).isZero();
  }

  @Test
  void titlesThatShareAShortHashDiffer() throws IOException {
    marc(book("b1", "Map 1p"));
    assertThat(marc(book("991", "Map 32", "035   $a(OCoLC)b1")).removed()).isOne();
  }

  @Test
  void anUndoLeavesADecisionOnTheAbsentRecordThatItNamed() throws IOException {
    dump("1,a\n2,b\n3,c\n4,d\n", null);
    decide("s:1", "s:2");
    decide("s:2", "s:4");
    dump("1,a\n3,c\n4,d\n", null);
    dump("5,a\n2,c\n4,d\n", "1,5\n3,2\n");
    assertThat(decisions(null)).containsExactly("s:5 s:2", "s:2 s:4");
    datasets.undo("d", "s", caller("undo"));
    assertThat(decisions(null)).containsExactly("s:1 s:2", "s:2 s:4");
  }

  @Test
  void aDecisionOnANewRecordRestsWhileAnUndoGivesItsIdBack() throws IOException {
    dump("1,ulysses\n9,other\n", null);
    dump("1,emma\n2,ulysses\n9,other\n", "1,2\n");
    decide("s:1", "s:9");
    decide("s:1", "s:2");
    for (int again = 0; again < 2; again++) {
      datasets.undo("d", "s", caller("undo" + again));
      assertThat(decisions(null)).containsExactly("s:1 (undone) s:9", "s:1 (undone) s:1");
      dump("1,emma\n2,ulysses\n9,other\n", "1,2\n");
      assertThat(decisions(null)).containsExactly("s:1 s:9", "s:1 s:2");
    }
    datasets.undo("d", "s", caller("last"));
    dump("9,ulysses\n1,other\n", "1,9\n9,1\n");
    assertThat(decisions(null)).containsExactly("s:1 (undone) s:1", "s:1 (undone) s:9");
  }

  @Test
  void anUndoSetsADecisionAsideAgainThoughItsRecordDidNotComeBack() throws IOException {
    dump("1,emma\n9,other\n", null);
    decide("s:1", "s:9");
    dump("1,ulysses\n2,emma\n9,other\n", "1,2\n");
    decide("s:1", "s:9");
    datasets.undo("d", "s", caller("first"));
    assertThat(decisions(null)).containsExactly("s:1 s:9", "s:1 (undone) s:9");
    dump("2,emma\n9,other\n", "1,2\n");
    datasets.undo("d", "s", caller("second"));
    assertThat(decisions(null)).containsExactly("s:1 s:9", "s:1 (undone) s:9");
    dump("1,ulysses\n2,emma\n9,other\n", "1,2\n");
    assertThat(decisions(null)).containsExactly("s:2 s:9", "s:1 s:9");
  }

  @Test
  void aDecisionOnAnIdThatARecordOnlyPassesThroughStays() throws IOException {
    marc(book("1", "Floods"), book("2", "Dams"), book("9", "Weirs"));
    decide("s:2", "s:9");
    marc(book("1", "Floods"), book("9", "Weirs"));
    List<Datasets.File> input =
        List.of(
            file("t.csv", "old_id,new_id\n1,2\n"),
            new Datasets.File("a.mrc", new ByteArrayInputStream(book("3", "Floods", "035   $a2"))));

    assertThat(
            datasets
                .load(
                    "d",
                    caller("both"),
                    OPTIONS,
                    Replacement.upTo(100),
                    true,
                    input.iterator(),
                    null)
                .renamed())
        .isEqualTo(2);
    assertThat(decisions(null)).containsExactly("s:2 s:9");
    datasets.undo("d", "s", caller("undo"));
    assertThat(decisions(null)).containsExactly("s:2 s:9");
  }

  @Test
  void aCutDumpHoldsTheRestUnderTheirNewIds() throws IOException {
    dump(rows("", 0, 100), null);
    assertThat(dump(rows("n", 0, 95), table(0, 100)).held()).isEqualTo(5);
    assertThat(current()).hasSize(100).containsEntry("s:n99", "v99");
  }

  @Test
  void aHeldRecordThatComesBackRenamedKeepsTheOthersHeld() throws IOException {
    dump(rows("", 0, 100), null);
    assertThat(dump(rows("", 0, 94), null).held()).isEqualTo(6);
    assertThat(dump(rows("n", 0, 97), table(0, 100)).held()).isEqualTo(3);
  }

  @Test
  void theEndOfADumpIsKnownUnderItsNewId() throws IOException {
    dump(rows("", 0, 100), null);
    send(datasets, "k", null, "", table(0, 100));
    assertThat(dump(rows("n", 0, 95), null).held()).isEqualTo(5);
    assertThat(send(datasets, "l", null, "", "n99,last\n").held()).isEqualTo(4);
  }

  @Test
  void whatHappensDuringTheCountIsRenamedToo() throws IOException {
    load("s", false, "1,a\n2,b\n");
    send(
        interrupted(
            () -> {
              load("s", false, "3,c\n1,z\n");
              decide("s:1", "s:3");
            }),
        "k",
        null,
        "4,d\n",
        "1,n1\n3,n3\n");
    assertThat(current()).isEqualTo(Map.of("s:n1", "z", "s:2", "b", "s:n3", "c", "s:4", "d"));
    assertThat(decisions(null)).containsExactly("s:n1 s:n3");
  }

  @Test
  void aDecisionByTheOldIdsCannotLandAfterARenaming() throws IOException {
    load("s", false, "1,a\n2,b\n");
    long position = datasets.position();
    send(datasets, "k", null, "", "1,2\n2,3\n");
    assertThatThrownBy(() -> decide(new Caller("late", position), "s:2", "s:3"))
        .isInstanceOf(Overtaken.class);
    Decision decision =
        Decision.of("s:2", "s:3", Decision.Note.of(Decision.Kind.APART, 0, null, null));
    cluster.submit(new ChangeOverrides("d", "now", 0, decision, List.of(), null));
    RenamingChange unaware =
        new RenamingChange(
            List.of(cluster.query(new UndoableRenamings("d", "s"))[0].renaming().inverse()),
            Map.of(),
            position,
            List.of());
    assertThatThrownBy(() -> cluster.submit(new UndoBatch("d", "s", "undo", true, unaware)))
        .hasMessageContaining("changed while");
    datasets.undo("d", "s", caller("undo"));
    assertThat(decisions(null)).containsExactly("s:1 s:2");
  }

  @Test
  void anOvertakenLoadIsRenamedByTheNodeThatConfirmsIt() throws IOException {
    long position = datasets.position();
    load("s", false, "1,a\n");
    Overtaken late =
        catchThrowableOfType(
            Overtaken.class,
            () ->
                datasets.load(
                    "d",
                    new Caller("k", position),
                    OPTIONS,
                    null,
                    true,
                    List.of(file("t.csv", "old_id,new_id\n1,2\n"), file("a.csv", "id,v\n3,c\n"))
                        .iterator(),
                    null));
    assertThat(nodes.get("c").confirm("d", late.upload(), late.position(), null).renamed()).isOne();
    assertThat(current()).isEqualTo(Map.of("s:2", "a", "s:3", "c"));
  }

  @Test
  void aTableLastsWhileAnUndoOrAnOlderSnapshotNeedsIt() throws IOException {
    dump(rows("", 0, 20), null);
    pin("old");
    dump(rows("n", 0, 20), table(0, 20));
    String table = cluster.query(new RenamingsSince("old", null))[0].files().getFirst().name();
    dump(rows("n", 0, 21), null);
    dump(rows("n", 0, 22), null);
    release();
    assertThat(renamedSince("old")).hasSize(20);
    cluster.read(
        state -> {
          state.datasets().unpin("old");
          return true;
        });
    release();
    assertThat(files.names()).doesNotContain(table);
  }

  @ParameterizedTest
  @CsvSource({
    "$ab1, other, '', true",
    "$a(S)b1, other, '', true",
    "$z(Sirsi) b1, SOIL EROSION., '', true",
    "$a(OU)b1, other, '', true",
    "$a(OCoLC)b1, other, '', false",
    "$zb2$ab1, other, '', true",
    "$ab3, other, '', false",
    "$ab1, other, $a(s)b1, false",
    "$ab1, other, $a(OCoLC)b1, true"
  })
  void oneNew035WithALackingIdRenames(String number, String title, String rival, boolean renames)
      throws IOException {
    marc(book("b1", "Soil erosion", "003 OU"), book("b2", "Floods"), book("b3", "Dams"));
    pin("old");
    BatchReceipt receipt =
        marc(
            book("991", title, "035   " + number),
            book("992", "Weirs", "035   $ax" + rival),
            book("b3", "Dams", "035   $ab1"));
    assertThat(renamedSince("old")).isEqualTo(renames ? Map.of("s:b1", "s:991") : Map.of());
    assertThat(receipt.removed()).isEqualTo(renames ? 1 : 2);
  }

  @Test
  void aCutDumpRenamesBy035OnlyIfThatExplainsMostOfWhatItLacks() throws IOException {
    marc(book("b1", "Floods"), book("b2", "Dams"), book("b3", "Weirs"));
    pin("old");
    BatchReceipt cut =
        marc(Replacement.DEFAULT, book("b1", "Floods"), book("991", "Dams", "035   $zb2"));
    assertThat(cut.held()).isEqualTo(2);
    assertThat(renamedSince("old")).isEmpty();

    marc(book("b1", "Floods"), book("b2", "Dams"), book("b3", "Weirs"));
    BatchReceipt moved =
        marc(
            Replacement.DEFAULT,
            book("1", "Floods", "035   $ab1"),
            book("2", "Dams", "035   $ab2"));
    assertThat(moved.held()).isOne();
    assertThat(renamedSince("old")).isEqualTo(Map.of("s:b1", "s:1", "s:b2", "s:2"));
  }

  @Test
  void aBundleLeavesARenumberedDumpToALoadOfItsOwn() throws IOException {
    marc(book("b1", "Floods"));
    byte[] next = book("991", "Floods", "035   $ab1");
    assertThat(
            datasets
                .loadBundle(
                    "d",
                    caller("all"),
                    ReadOptions.DEFAULT,
                    Replacement.upTo(100),
                    List.of(new Datasets.File("s.mrc", new ByteArrayInputStream(next))).iterator(),
                    () -> "s")
                .receipts())
        .isEmpty();
    assertThat(marc(next).renamed()).isOne();
  }

  private static byte[] book(String id, String title, String... more) {
    return MarcSamples.utf8(
        MarcSamples.book(
            id,
            Stream.concat(Stream.of(more), Stream.of("245 10$a" + title)).toArray(String[]::new)));
  }

  private BatchReceipt marc(byte[]... records) throws IOException {
    return marc(Replacement.upTo(100), records);
  }

  private BatchReceipt marc(Replacement replacement, byte[]... records) throws IOException {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    Stream.of(records).forEach(all::writeBytes);
    return datasets.load(
        "d",
        caller("k" + keys++),
        OPTIONS,
        replacement,
        List.of(new Datasets.File("a.mrc", new ByteArrayInputStream(all.toByteArray()))).iterator(),
        null);
  }

  private BatchReceipt dump(String rows, String table) throws IOException {
    return send(datasets, "k" + keys++, Replacement.DEFAULT, rows, table);
  }

  private static BatchReceipt send(
      Datasets node, String key, Replacement replacement, String rows, String table)
      throws IOException {
    Stream<Datasets.File> first =
        Stream.ofNullable(table).map(text -> file("t.csv", "old_id,new_id\n" + text));
    return node.load(
        "d",
        caller(key),
        OPTIONS,
        replacement,
        table != null,
        Stream.concat(first, Stream.of(file("a.csv", "id,v\n" + rows))).iterator(),
        null);
  }

  private static String rows(String prefix, int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> prefix + i + ",v" + i + "\n")
        .collect(Collectors.joining());
  }

  private static String table(int from, int to) {
    return IntStream.range(from, to)
        .mapToObj(i -> i + ",n" + i + "\n")
        .collect(Collectors.joining());
  }

  private void decide(String one, String other) {
    decide(caller("k" + keys++), one, other);
  }

  private void decide(Caller caller, String one, String other) {
    overrides.change(
        "d",
        caller,
        new Overrides.Request(Overrides.Action.APART, List.of(one, other), null, null));
  }

  private List<String> decisions(String pin) {
    return Stream.of(cluster.query(new ListOverrides("d", pin, null)))
        .map(each -> each.ids().collect(Collectors.joining(" ")))
        .toList();
  }

  private void pin(String id) {
    cluster.read(
        state -> {
          state.datasets().pin("d", id);
          return true;
        });
  }

  private void release() {
    cluster.submit(new ReleaseBatches(List.of()));
    collect();
  }

  private Map<String, String> renamedSince(String pin) {
    Set<String> ids = new HashSet<>();
    List<Renaming> steps = List.of(cluster.query(new RenamingsSince(pin, null)));
    steps.stream().limit(1).forEach(first -> first.forEach(files, (id, _) -> ids.add(id)));
    return Renaming.follow(steps, ids, files);
  }
}
