package org.evenmatch.analysis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.analysis.code.PairCode;
import org.evenmatch.analysis.code.PrefixCode;
import org.evenmatch.analysis.code.PrefixDecoder;
import org.evenmatch.analysis.code.References;
import org.evenmatch.analysis.code.RowTexts;
import org.evenmatch.analysis.code.SymbolCounts;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.record.Column;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BodyCodecTest {
  private static final JobSpec JOB = JobFile.parse("{dataset: d, blocking: [[a]], compare: []}");
  private static final int ROWS = 700;
  private static final int[] FIRST_LETTERS = {0, '0', 'a', 0x430, 0x4E00, 0x10FF00};

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20, ROWS})
  void recordsComeBackWhateverTheCodeWasTrainedOn(int trainedRows) {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      Column ids = column(random, 1, 1);
      Column[] fields =
          Stream.generate(() -> column(random, 0, 3)).limit(seed % 4).toArray(Column[]::new);
      PrefixCode code = train(seed % 2 == 0 ? ids : column(random, 1, 1), fields, trainedRows);
      assertRoundTrip(new SmallBodies(code, code), ids, fields, random);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 20, ROWS})
  void largeRecordsComeBackWhateverTheirReferences(int trainedRows) {
    for (int seed = 0; seed < 20; seed++) {
      Random random = new Random(seed);
      Column[] fields = new Column[1 + seed % 6];
      int[] references = new int[fields.length];
      for (int field = 0; field < fields.length; field++) {
        references[field] = random.nextInt(References.NONE, field + 1);
        Column like = field == 0 ? null : fields[random.nextInt(field)];
        fields[field] =
            like == null || random.nextInt(3) == 0
                ? column(random, 0, 3)
                : random.nextBoolean() ? like : varied(like, random);
      }
      Column[] trained = seed % 2 == 0 ? fields : new Column[] {column(random, 1, 1)};
      assertRoundTrip(
          new LargeBodies(trainPairs(trained, trainedRows), references),
          column(random, 1, 1),
          fields,
          random);
    }
  }

  @Test
  void aFieldThatRepeatsAnotherTakesAFewBytes() {
    Random random = new Random(1);
    Column ids = column(random, 1, 1);
    Column title = column(random, 1, 3);
    Column[] fields = {title, column(random, 1, 3), title};
    References references = new References();
    references.add(fields, ROWS);
    int[] chosen = references.choose(fields.length);

    RowTexts texts = new RowTexts().take(fields, chosen, 0, ROWS);

    assertThat(chosen[2]).isZero();
    assertThat(IntStream.range(0, ROWS).map(row -> texts.end(row) - texts.start(row)).sum())
        .isLessThan(title.byteSize() + fields[1].byteSize() + 16 * ids.rows());
  }

  @Test
  void variantsOfTwoTextsTakeAFewBytesEach() {
    Random random = new Random(1);
    Column ids = column(random, 1, 1);
    Column endings = column(random, 2, 2);
    List<List<String>> rows = new ArrayList<>();
    for (List<String> two : texts(endings)) {
      rows.add(IntStream.range(0, 20).mapToObj(i -> i * i + two.get(i % 2)).toList());
    }
    Column[] fields = {Column.of(rows)};
    References references = new References();
    references.add(fields, ROWS);
    RowTexts texts = new RowTexts().take(fields, references.choose(1), 0, ROWS);

    assertThat(IntStream.range(0, ROWS).map(row -> texts.end(row) - texts.start(row)).sum())
        .isLessThan(endings.byteSize() + 6 * fields[0].values());
    assertRoundTrip(
        new LargeBodies(trainPairs(fields, 20), references.choose(1)), ids, fields, random);
  }

  /** Some rows are written without notice, and some are read while others still come. */
  private static void assertRoundTrip(BodyCode code, Column ids, Column[] fields, Random random) {
    BodyCode.Writer writer = code.writer();
    BodyCode.Reader reader = code.reader(new KeyPrefixes(JOB), fields.length);
    writer.expect(fields);
    for (int round = 0; round < 2; round++) {
      reader.clear();
      for (int row = 0; row < ROWS; row++) {
        ByteWriter out = new ByteWriter(1);
        int weight = writer.write(ids, row % 7 == 0 ? fields.clone() : fields, row, null, out);
        byte[] body = out.toArray();
        assertThat(code.id(body, 0, body.length)).isEqualTo(ids.text(row));
        assertThat(code.textBytes(body, 0, body.length))
            .isEqualTo(weight)
            .isGreaterThanOrEqualTo(ids.length(row) + Column.bytes(fields, row));
        reader.add(body, 0, body.length);
        if (random.nextInt(300) == 0) {
          assertThat(reader.columns()[0].rows()).isEqualTo(row + 1);
        }
      }
      assertThat(Stream.of(reader.columns()).map(BodyCodecTest::texts))
          .isEqualTo(
              Stream.concat(Stream.of(ids), Stream.of(fields)).map(BodyCodecTest::texts).toList());
    }
  }

  /** Each row has its values cut short or made longer, and some twice. */
  private static Column varied(Column like, Random random) {
    List<List<String>> rows = new ArrayList<>();
    for (List<String> values : texts(like)) {
      List<String> own = new ArrayList<>();
      for (String value : values) {
        for (int copies = random.nextInt(3); copies > 0; copies--) {
          int letters = random.nextInt(1, value.codePointCount(0, value.length()) + 1);
          own.add(
              value.substring(0, value.offsetByCodePoints(0, letters)) + "é".repeat(copies - 1));
        }
      }
      rows.add(own);
    }
    return Column.of(rows);
  }

  private static PairCode trainPairs(Column[] fields, int rows) {
    PairCode.Counts counts = new PairCode.Counts();
    RowTexts texts = new RowTexts().take(fields, new References().choose(fields.length), 0, rows);
    for (int row = 0; row < rows; row++) {
      counts.add(texts.array(), texts.start(row), texts.end(row));
    }
    return new PairCode(counts.train().model());
  }

  @Test
  void textTakesAboutItsEntropyAndNeverMuchMoreThanItsBytes() {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < 4000; i++) {
      text.append("bcdfghk".charAt(random.nextInt(7))).append("aei".charAt(random.nextInt(3)));
    }
    Column ids = Column.of(List.of(List.of(text.toString())));
    Column other = Column.of(List.of(List.of("война и мир".repeat(100))));
    PrefixCode code = train(ids, BodyCodec.NO_FIELDS, 1);

    assertThat(write(code, ids, BodyCodec.NO_FIELDS, 0).length).isLessThan(4000 * 5 / 8 + 10);
    assertThat(write(code, other, BodyCodec.NO_FIELDS, 0).length).isLessThan(other.byteSize() + 10);
  }

  @Test
  void aByteThatTheTwoBeforeItDecideTakesOneBit() {
    Random random = new Random(1);
    StringBuilder text = new StringBuilder();
    for (int i = 0; i < 4000; i++) {
      int letter = random.nextInt(16);
      text.append((char) ('a' + letter)).append('-').append((char) ('A' + letter));
    }
    Column ids = Column.of(List.of(List.of(text.toString())));

    assertThat(write(train(ids, BodyCodec.NO_FIELDS, 1), ids, BodyCodec.NO_FIELDS, 0).length)
        .isLessThan(4000 * 62 / 80);
  }

  @Test
  void aLongTextTakesRoomInItsOwnLaneOnly() {
    Column ids = Column.of(List.of(List.of("long".repeat(250_000))));
    PrefixCode code = train(ids, BodyCodec.NO_FIELDS, 1);
    byte[] body = write(code, ids, BodyCodec.NO_FIELDS, 0);
    PrefixDecoder decoder = new PrefixDecoder(code);

    decoder.decode(
        Arrays.copyOf(body, body.length + PrefixDecoder.OVERRUN),
        new int[] {0, 0, 0, 0, body.length});

    assertThat(decoder.text().length).isBetween(ids.byteSize(), 2 * ids.byteSize());
  }

  @Test
  void largeRecordsWithOtherFieldsHaveOtherHashes() {
    Column ids = Column.of(List.of(List.of("1"), List.of("1")));
    Column[] titles = {Column.of(List.of(List.of("Emma"), List.of("Persuasion")))};
    BodyCode code = new LargeBodies(trainPairs(titles, 2), new References().choose(1));
    BodyCode.Writer writer = code.writer();
    writer.expect(titles);

    List<Long> hashes = new ArrayList<>();
    for (int row = 0; row < 2; row++) {
      ByteWriter out = new ByteWriter(1);
      writer.write(ids, titles, row, null, out);
      hashes.add(code.hash(out.toArray(), 0, out.size()));
    }

    assertThat(hashes).as("the hashes").doesNotHaveDuplicates();
  }

  /** Letters of one script, a few of which are far commoner than the rest. */
  private static Column column(Random random, int leastValues, int mostValues) {
    int first = FIRST_LETTERS[random.nextInt(FIRST_LETTERS.length)];
    double skew = 1 + random.nextInt(40);
    List<List<String>> rows = new ArrayList<>();
    while (rows.size() < ROWS) {
      List<String> values = new ArrayList<>();
      for (int left = random.nextInt(leastValues, mostValues + 1); left > 0; left--) {
        StringBuilder value = new StringBuilder();
        random
            .doubles(1 + random.nextInt(random.nextInt(200) == 0 ? 20_000 : 30))
            .forEach(draw -> value.appendCodePoint(first + (int) (255 * Math.pow(draw, skew))));
        values.add(value.toString());
      }
      rows.add(values);
    }
    return Column.of(rows);
  }

  private static PrefixCode train(Column ids, Column[] fields, int rows) {
    SymbolCounts counts = new SymbolCounts();
    ByteWriter text = new ByteWriter(1);
    for (int row = 0; row < rows; row++) {
      BodyCodec.text(ids, fields, row, null, text);
      counts.add(text.array(), PrefixCode.TEXT, text.size());
    }
    return new PrefixCode(PrefixCode.Model.unpack(counts.train(50).model().pack()));
  }

  private static byte[] write(PrefixCode code, Column ids, Column[] fields, int row) {
    ByteWriter text = new ByteWriter(1);
    ByteWriter out = new ByteWriter(1);
    BodyCodec.text(ids, fields, row, null, text);
    code.write(text, 0, out);
    return out.toArray();
  }

  private static List<List<String>> texts(Column column) {
    return IntStream.range(0, column.rows()).mapToObj(column::texts).toList();
  }
}
