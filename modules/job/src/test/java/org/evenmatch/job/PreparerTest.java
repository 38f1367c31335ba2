package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;

class PreparerTest {
  private record Key(int rule, long high, long low) {}

  @Test
  void dropsBlankAndRepeatedResultsAndCutsByCodePoint() {
    PreparedChunk prepared =
        prepare(
            """
        fields:
          folded: {from: a, normalize: [fold]}
          cut: {from: a, normalize: [{prefix: 2}]}
        blocking: [[folded], [cut]]
        """,
            Map.of(
                "a",
                List.of(List.of("Éa", "--", "ea!", "b"), List.of(), List.of("\u00a0 x", "𠀀é𠀀"))));
    assertThat(rows(prepared.field("folded")))
        .containsExactly(List.of("ea", "b"), List.of(), List.of("x", "𠀀e𠀀"));
    assertThat(rows(prepared.field("cut")))
        .containsExactly(List.of("Éa", "--", "ea", "b"), List.of(), List.of("𠀀é"));
  }

  @Test
  void joinsEveryCombinationUnlessAFieldIsMissing() {
    PreparedChunk prepared =
        prepare(
            """
        fields:
          last: {from: last, normalize: [{missing: [unknown, n/a]}]}
          name: {join: [a, last], normalize: [fold]}
        blocking: [[name]]
        """,
            Map.of(
                "a", List.of(List.of("Ann", "Bo"), List.of("Cy"), List.of(), List.of("Di")),
                "last",
                    List.of(
                        List.of("Lee", "Ray"),
                        List.of("n/a"),
                        List.of("Fox"),
                        List.of("Unknown"))));
    assertThat(rows(prepared.field("name")))
        .containsExactly(
            List.of("ann lee", "bo lee", "ann ray", "bo ray"),
            List.of(),
            List.of(),
            List.of("di unknown"));
  }

  @Test
  void refusesAJoinOfTooManyOrTooLongValues() {
    String job = "fields: {j: {join: [a, a]}}\nblocking: [[j]]";
    List<String> many = IntStream.range(0, 40).mapToObj(Integer::toString).toList();
    for (List<String> values : List.of(many, List.of("x".repeat(600_000)))) {
      assertThatThrownBy(() -> prepare(job, Map.of("a", List.of(values))).keys())
          .hasMessageContaining("the field 'j' would give the record 'r0' more than");
    }
  }

  @Test
  void namesTheFirstRecordOfAJoinThatIsTooLargeAmongRepeatedRows() {
    List<List<String>> a = new ArrayList<>(Collections.nCopies(100, List.of("x")));
    a.set(70, IntStream.range(0, 40).mapToObj(Integer::toString).toList());
    a.set(90, a.get(70));
    String job = "fields: {j: {join: [a, a], normalize: [fold, squeeze]}}\nblocking: [[j]]";
    assertThatThrownBy(() -> prepare(job, Map.of("a", a)).keys())
        .hasMessageContaining("the field 'j' would give the record 'r70'");
  }

  @Test
  void aRowHasTheSameFieldsAloneAndAmongOthers() {
    JobSpec job = JobFile.parse(Presets.jobFile("marc21", "d"));
    List<String> texts =
        RandomTexts.of(
            "The a of 1 24 000 1999 v. p. xii part two full Smith, É & ae s ed. --", 5, 400);
    Random random = new Random(3);
    Preparer together = new Preparer(job);
    Preparer alone = new Preparer(job);
    for (int trial = 0; trial < 40; trial++) {
      int size = random.nextInt(1, 120);
      Map<String, Column> fields = new HashMap<>();
      for (String name : job.loadedFields()) {
        fields.put(name, randomColumn(size, texts, random));
      }
      Column ids = Column.of(IntStream.range(0, size).mapToObj(i -> List.of("r" + i)).toList());
      RecordChunk chunk = new RecordChunk(ids, fields, new BitSet());
      Column[] all = together.prepare(chunk).compared();
      for (int row = 0; row < size; row++) {
        assertThat(texts(all, row)).isEqualTo(texts(alone.prepare(row(chunk, row)).compared(), 0));
      }
    }
  }

  @Test
  void listsWithTheSameBytesStayApart() {
    Column lists =
        Column.of(
            List.of(
                List.of("ab", "c"),
                List.of("a", "bc"),
                List.of("abc"),
                List.of("abc\0"),
                List.of(),
                List.of("ab", "c"),
                List.of("abc")));
    assertThat(Groups.ofLists(lists).codes()).containsExactly(0, 1, 2, 3, 4, 0, 2);
  }

  /** It may be empty, sparse or full, and its lists may repeat or not. */
  private static Column randomColumn(int rows, List<String> texts, Random random) {
    int choices = 1 << random.nextInt(9);
    int filled = random.nextInt(5);
    return Normalizer.pool(
        Column.of(
            IntStream.range(0, rows)
                .map(_ -> random.nextInt(4) < filled ? 1 + random.nextInt(5) / 4 : 0)
                .mapToObj(count -> random.ints(count, 0, choices).mapToObj(texts::get).toList())
                .toList()));
  }

  private static RecordChunk row(RecordChunk chunk, int row) {
    int[] order = {row};
    Map<String, Column> fields = new HashMap<>();
    chunk.fields().forEach((name, column) -> fields.put(name, column.select(order, 0, 1)));
    return new RecordChunk(chunk.ids().select(order, 0, 1), fields, new BitSet());
  }

  private static List<List<String>> texts(Column[] fields, int row) {
    return Arrays.stream(fields).map(field -> field.texts(row)).toList();
  }

  @Test
  void derivedFieldsHideLoadedOnesAndChainAndPool() {
    PreparedChunk prepared =
        prepare(
            """
        fields:
          key: {from: a, normalize: [{prefix: 3}]}
          a: {from: a, normalize: [fold]}
          pooled: {from: [key, b, absent, id]}
        blocking: [[a], [key], [pooled]]
        """,
            Map.of("a", List.of(List.of("- Hello")), "b", List.of(List.of("B", "hel"))));
    assertThat(prepared.field("a").texts(0)).containsExactly("hello");
    assertThat(prepared.field("key").texts(0)).containsExactly("hel");
    assertThat(prepared.field("pooled").texts(0)).containsExactly("hel", "B", "r0");
  }

  @Test
  void sharesColumnsWhereNoWorkIsNeeded() {
    RecordChunk chunk = chunk(Map.of("a", List.of(List.of("X"))));
    Column[] compared =
        new Preparer(
                JobFile.parse(
                    """
        dataset: d
        fields: {b: {from: a, normalize: [fold]}, c: {from: a, normalize: [fold]}}
        blocking: [[a]]
        compare: [{field: c, levels: &l [{exact: true, weight: 1}]}, {field: a, levels: *l}, {field: b, levels: *l}]
        """))
            .prepare(chunk)
            .compared();
    assertThat(compared[1]).isSameAs(chunk.field("a"));
    assertThat(compared[0]).isSameAs(compared[2]);
  }

  @Test
  void keysAreSortedAndEqualExactlyWhenRuleAndValuesAre() {
    Random random = new Random(1);
    List<String> words = new ArrayList<>(List.of("a", "ab", "b", "bc", "c", "\1a", "é"));
    Supplier<List<List<String>>> column =
        () ->
            IntStream.range(0, 300)
                .mapToObj(
                    _ -> {
                      Collections.shuffle(words, random);
                      return List.copyOf(words.subList(0, random.nextInt(4)));
                    })
                .toList();
    List<List<String>> a = column.get();
    List<List<String>> b = column.get();
    PreparedChunk prepared = prepare("blocking: [[a, b], [a], [b]]", Map.of("a", a, "b", b));
    Keys keys = prepared.keys();
    Map<Key, List<Object>> meanings = new HashMap<>();
    for (int row = 0; row < a.size(); row++) {
      List<List<Object>> expected = new ArrayList<>();
      for (String first : a.get(row)) {
        b.get(row).forEach(second -> expected.add(List.of(0, List.of(first, second))));
        expected.add(List.of(1, List.of(first)));
      }
      b.get(row).forEach(value -> expected.add(List.of(2, List.of(value))));
      List<Key> own = new ArrayList<>();
      List<List<Object>> actual = new ArrayList<>();
      for (int k = keys.rowStarts()[row]; k < keys.rowStarts()[row + 1]; k++) {
        own.add(new Key(keys.rules()[k], keys.high()[k], keys.low()[k]));
        actual.add(
            List.of(
                keys.rules()[k], prepared.keyValues(row, keys.rules()[k], keys.combinations()[k])));
        assertThat(meanings.computeIfAbsent(own.getLast(), _ -> actual.getLast()))
            .isEqualTo(actual.getLast());
      }
      assertThat(actual).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(own)
          .isSortedAccordingTo(
              Comparator.comparingInt(Key::rule)
                  .thenComparingLong(Key::high)
                  .thenComparingLong(Key::low));
    }
    assertThat(meanings.values()).doesNotHaveDuplicates();
    assertThat(meanings.keySet().stream().map(Key::high)).doesNotHaveDuplicates();
  }

  @Test
  void tooManyKeysAreRefusedBeforeTheyAreMade() {
    List<String> many = IntStream.range(0, KeyMaker.MAX_KEYS).mapToObj(Integer::toString).toList();
    Map<String, List<List<String>>> fields = Map.of("a", List.of(List.of("x"), many));
    assertThat(prepare("blocking: [[a], [a, a, a, none]]", fields).keys().rules())
        .hasSize(KeyMaker.MAX_KEYS + 1);
    for (String rules : List.of("[[a], [id]]", "[[a, a, a, a, a, a, a, a]]")) {
      assertThatThrownBy(() -> prepare("blocking: " + rules, fields).keys())
          .isInstanceOf(Failure.class)
          .hasMessageContaining("record 'r1' has more than 1000000");
    }
  }

  private static PreparedChunk prepare(String job, Map<String, List<List<String>>> fields) {
    return new Preparer(JobFile.parse("dataset: d\n" + job)).prepare(chunk(fields));
  }

  private static RecordChunk chunk(Map<String, List<List<String>>> fields) {
    Map<String, Column> columns = new HashMap<>();
    fields.forEach((name, rows) -> columns.put(name, Column.of(rows)));
    Column ids =
        Column.of(
            IntStream.range(0, columns.get("a").rows())
                .mapToObj(row -> List.of("r" + row))
                .toList());
    return new RecordChunk(ids, columns, new BitSet());
  }

  private static List<List<String>> rows(Column column) {
    return IntStream.range(0, column.rows()).mapToObj(column::texts).toList();
  }
}
