package org.evenmatch.warmup;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;

/**
 * A {@link JobWarmUp}'s job and records: near copies with gaps and lists, in several scripts and in
 * blocks of many sizes. The JIT throws code away when data takes a branch that it has not seen.
 */
final class WarmUpRecords {
  static final String JOB =
      """
      dataset: warmup
      fields:
        title_n: {from: title, normalize: [fold]}
        name_n: {from: name, normalize: [fold]}
        start: {from: title, normalize: [fold, {prefix: 10}]}
      blocking: [[start, block], [code], [number, year]]
      prior: -10
      compare:
        - field: title_n
          else: -1
          levels:
            - {exact: true, weight: 3}
            - {jaro_winkler: 0.96, weight: 2}
            - {jaro_winkler: 0.86, weight: 1}
        - {field: name_n, else: -1, levels: [{exact: true, weight: 2}, {levenshtein: 2, weight: 1}]}
        - {field: name, else: -1, levels: [{exact: true, weight: 2}, {jaro_winkler: 0.9, weight: 1}]}
        - {field: year, else: -1, levels: [{exact: true, weight: 2}, {within: 1, weight: 1}]}
        - {field: number, else: -1, levels: [{within: 2, weight: 1}]}
      """;

  static final String RULES = "entities: {apart_below: -13}";
  static final double MIN_SCORE = -6;

  private static final List<String> FIELDS =
      List.of("block", "title", "name", "year", "number", "code");
  private static final String PLAIN = "aeioulnrstbcdhmgpw   ";
  private static final List<String> ALPHABETS =
      List.of(
          PLAIN,
          PLAIN,
          PLAIN,
          PLAIN,
          PLAIN + "AST,.-12",
          PLAIN + "éüßÅ",
          "оеаинтсрвлкмдпуй   О",
          "中国古典文学史研究集選書全記日本語 ");

  private final SplittableRandom random;
  private final ColumnBuilder ids = new ColumnBuilder();
  private final List<ColumnBuilder> fields =
      Stream.generate(ColumnBuilder::new).limit(FIELDS.size()).toList();
  private String letters = PLAIN;

  private WarmUpRecords(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Makes about ten times as many records as the largest block has. */
  static RecordChunk make(int largestBlock, long seed) {
    WarmUpRecords records = new WarmUpRecords(seed);
    for (int size = largestBlock; size > 10; size = size * 3 / 5) {
      records.addBlock(size, records.random.nextBoolean() ? 2 : 30);
    }
    for (int block = 0; block < 2 * largestBlock; block++) {
      records.addBlock(block % 50 == 0 ? 10 + block % 90 : 1 + block % 5, 4);
    }
    Map<String, Column> columns = new LinkedHashMap<>();
    FIELDS.forEach(name -> columns.put(name, records.fields.get(columns.size()).build()));
    return new RecordChunk(records.ids.build(), columns, new BitSet());
  }

  private void addBlock(int size, int meanCopies) {
    letters = ALPHABETS.get(random.nextInt(ALPHABETS.size()));
    String stem = words(15);
    String commonName = words(12);
    for (int left = size; left > 0; ) {
      String title = stem + words(random.nextInt(4, 80));
      String name = random.nextBoolean() ? commonName : words(random.nextInt(4, 40));
      String year = Integer.toString(random.nextInt(1850, 2030));
      String number = Integer.toString(random.nextInt(50_000));
      String code = words(13);
      for (int copies = random.nextInt(1, 2 * meanCopies); copies > 0 && left > 0; copies--) {
        ids.add("lib".repeat(ids.rows() % 6) + random.nextInt(100) + ":" + ids.rows());
        ids.endRow();
        fields.getFirst().add(stem.substring(0, 4));
        addText(fields.get(1), title);
        addText(fields.get(2), name);
        addOrLose(fields.get(3), year);
        addOrLose(fields.get(4), number);
        addText(fields.get(5), code);
        fields.forEach(ColumnBuilder::endRow);
        left--;
      }
    }
  }

  private void addText(ColumnBuilder field, String text) {
    int at = random.nextInt(text.length());
    switch (random.nextInt(40)) {
      case 0 -> List.of(text, text + "s").forEach(field::add);
      case 1 -> field.add(text.substring(0, at) + "é" + text.substring(at));
      case 2, 3, 4, 5, 6, 7, 8 -> field.add(text.substring(0, at) + "e" + text.substring(at));
      case 9, 10, 11, 12, 13 -> field.add(text.substring(0, at) + "n" + text.substring(at + 1));
      default -> addOrLose(field, text);
    }
  }

  private void addOrLose(ColumnBuilder field, String value) {
    if (random.nextInt(10) > 0) {
      field.add(value);
    }
  }

  private String words(int length) {
    StringBuilder text = new StringBuilder().append(letters.charAt(random.nextInt(10)));
    while (text.length() < length) {
      text.append(letters.charAt(random.nextInt(letters.length())));
    }
    return text.toString();
  }
}
