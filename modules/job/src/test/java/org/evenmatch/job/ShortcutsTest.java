package org.evenmatch.job;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;

/** The scans on bytes give what the patterns that define them give. */
class ShortcutsTest {
  @Test
  void extentsAreScannedAsThePatternsReadThem() {
    List<String> extents =
        RandomTexts.of(
            "v v. V. vols volumes pt parts Bde bände tome p p. pages l leaves of of plates Plates col. fold photos"
                + " unnumbered abcdefghijklm in x cm min online microfiches resource ( ) ( ) [ ] < _"
                + " 1 2 3 7 12 25 312 000 0042 12345 1234567 xii iv lx c XXIV cxi",
            8,
            60_000);
    assertSame(ExtentScan.pages(), Normalizer.ofText(Extents::pages), extents);
    assertSame(ExtentScan.pagination(), Normalizer.ofTexts(Extents::pagination), extents);
    assertSame(ExtentScan.subunits(), Normalizer.ofText(Extents::subunits), extents);
    assertSame(ExtentScan.volumes(), Normalizer.ofText(Extents::volumes), extents);
    assertSame(ExtentScan.span(), Normalizer.ofText(Extents::span), extents);
  }

  @Test
  void identifiersAreScannedAsThePatternsReadThem() {
    Random random = new Random(1);
    List<String> starts =
        List.of(
            "",
            "",
            "978",
            "979",
            "n",
            "sn ",
            "abcd",
            "00",
            "123456789",
            "977",
            "ocm",
            "ocn0",
            "on",
            "oc",
            "ocl7");
    List<String> ends =
        List.of(
            "", "", "", "", " (pbk. : alk. paper)", " :", "(X)", " x", " (٣)", " (set) 0306406152");
    List<String> numbers = new ArrayList<>();
    while (numbers.size() < 250_000) {
      StringBuilder number = new StringBuilder(starts.get(random.nextInt(starts.size())));
      String characters = List.of("0123456789", "0123456789X -", "01", "7").get(random.nextInt(4));
      for (int length = random.nextInt(7, 15); number.length() < length; ) {
        number.append(characters.charAt(random.nextInt(characters.length())));
      }
      for (int hyphens = random.nextInt(-4, 5); hyphens > 0; hyphens--) {
        number.insert(random.nextInt(number.length() + 1), '-');
      }
      numbers.add(number + ends.get(random.nextInt(ends.size())));
    }
    assertSame(IdentifierScan.oclc(), Normalizer.ofText(Identifiers::oclc), numbers);
    assertSame(IdentifierScan.lccn(), Normalizer.ofText(Identifiers::lccn), numbers);
    assertSame(IdentifierScan.isbn(), Normalizer.ofTexts(Identifiers::isbns), numbers);
  }

  @Test
  void aMarksCueMissesNoMatch() {
    PartClauses clauses = new PartClauses();
    for (String statement :
        RandomTexts.of(
            "v v. V n.s. N F new Neue nuova ser. série folge 2d 3e 2a author and subject index INDICES"
                + " Sachregister regıster price A La Ma É b - / – , II X 1 2 1900 é 𠀀",
            7,
            40_000)) {
      String expected = statement;
      for (PartClauses.Mark mark : PartClauses.MARKS) {
        expected = mark.pattern().matcher(expected).replaceAll(mark.replacement());
      }
      assertThat(clauses.marked(statement)).as(statement).isEqualTo(expected);
    }
  }

  @Test
  void aSearchForValuesThatChangeMissesNone() {
    List<String> texts =
        RandomTexts.of(
            "a o u e ee Ø & ' ` [ ] ^ C + # ♯ ♭ ™ ٣ 𠀀 1 24 000 ft word longer", 6, 9000);
    for (String name : Normalizers.PLAIN.keySet()) {
      if (Normalizers.create(new DerivedField.Step(name, 0)) instanceof SparseNormalizer sparse) {
        assertSame(sparse, sparse.rewrite(), texts);
      }
    }
  }

  @Test
  void onlyValuesWithoutSignsAreKeptAsTheyAre() {
    List<String> texts = RandomTexts.of("C + # ♯ ♭ ’ Й י 香 1 word", 4, 3000);
    assertSame(SpellingNormalizers.signs(), Normalizer.ofText(SpellingNormalizers::signs), texts);
  }

  @Test
  void numbersAreFoundAsIfAllWordsWereSplit() {
    List<String> texts =
        RandomTexts.of(
            "vol tome level a é 東 𠀀 1 2a 2e 02é 24 000 0042 b12c3 ft x word lengthier", 9, 30_000);
    Normalizer everyWord =
        Words.normalizer(
            words ->
                IntStream.range(0, words.count())
                    .forEach(i -> NumberNormalizers.keepNumbers(words, i)));
    assertSame(NumberNormalizers.numbers(), everyWord, texts);
    assertSame(
        NumberNormalizers.thousands(), Words.normalizer(NumberNormalizers::joinGroups), texts);
  }

  @Test
  void aRowOfAnyLengthLosesItsRepeats() {
    Random random = new Random(2);
    List<List<String>> rows =
        IntStream.range(0, 400)
            .mapToObj(_ -> random.nextInt(1, 300))
            .map(size -> random.ints(size, 0, size).mapToObj(i -> "value " + i).toList())
            .toList();
    Column pooled = Normalizer.pool(Column.of(rows));
    for (int row = 0; row < rows.size(); row++) {
      assertThat(pooled.texts(row)).isEqualTo(rows.get(row).stream().distinct().toList());
    }
  }

  @Test
  void poolingInRunsEqualsPoolingByValues() {
    Random random = new Random(4);
    for (int trial = 0; trial < 300; trial++) {
      int rows = random.nextInt(1, 60);
      Column[] inputs = new Column[random.nextInt(2, 5)];
      for (int i = 0; i < inputs.length; i++) {
        int rarity = 1 << random.nextInt(6);
        inputs[i] =
            Normalizer.pool(
                Column.of(
                    IntStream.range(0, rows)
                        .map(_ -> random.nextInt(rarity) == 0 ? random.nextInt(1, 8) : 0)
                        .mapToObj(size -> random.ints(size, 0, 12).mapToObj(n -> "v" + n).toList())
                        .toList()));
      }
      assertThat(IntStream.range(0, rows).mapToObj(Normalizer.poolClean(inputs)::texts))
          .isEqualTo(IntStream.range(0, rows).mapToObj(Normalizer.pool(inputs)::texts).toList());
    }
  }

  /** Rows have none, one and two of the texts in turn. */
  private static void assertSame(Normalizer quick, Normalizer plain, List<String> texts) {
    List<List<String>> rows = new ArrayList<>();
    for (int at = 0; at + 2 <= texts.size(); at += rows.getLast().size()) {
      rows.add(texts.subList(at, at + rows.size() % 3));
    }
    Column input = Normalizer.pool(Column.of(rows));
    Column expected = plain.applyToAll(input);
    Column actual = quick.applyToAll(input);
    assertThat(expected.values()).isPositive();
    for (int row = 0; row < input.rows(); row++) {
      if (!actual.texts(row).equals(expected.texts(row))) {
        assertThat(actual.texts(row)).as("%s", input.texts(row)).isEqualTo(expected.texts(row));
      }
    }
  }
}
