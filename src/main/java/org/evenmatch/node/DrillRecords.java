package org.evenmatch.node;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;

/** A {@link Drill}'s job and records: near copies with gaps and lists, in blocks of many sizes. */
final class DrillRecords {
  static final String JOB =
      """
      dataset: drill
      blocking: [[block], [number]]
      prior: -10
      compare:
        - field: title
          else: -1
          levels:
            - {exact: true, weight: 3}
            - {jaro_winkler: 0.96, weight: 2}
            - {jaro_winkler: 0.86, weight: 1}
        - {field: name, else: -1, levels: [{exact: true, weight: 2}, {levenshtein: 2, weight: 1}]}
        - {field: name, else: -1, levels: [{exact: true, weight: 2}, {jaro_winkler: 0.9, weight: 1}]}
        - {field: year, else: -1, levels: [{exact: true, weight: 2}, {within: 1, weight: 1}]}
        - {field: number, else: -1, levels: [{within: 2, weight: 1}]}
      """;

  private static final List<String> FIELDS = List.of("block", "title", "name", "year", "number");
  private static final String LETTERS = "aeioulnrstbcdhmgpw   ";
  private static final int SMALL_BLOCKS = 1200;

  private final SplittableRandom random = new SplittableRandom(0);
  private final ColumnBuilder ids = new ColumnBuilder();
  private final List<ColumnBuilder> fields =
      Stream.generate(ColumnBuilder::new).limit(FIELDS.size()).toList();

  private DrillRecords() {}

  static RecordChunk make() {
    DrillRecords records = new DrillRecords();
    for (int size : new int[] {2200, 700, 300, 150, 90, 70, 50, 30}) {
      records.addBlock(size, size % 100 == 0 ? 3 : 20);
    }
    for (int block = 0; block < SMALL_BLOCKS; block++) {
      records.addBlock(1 + block % 10, 6);
    }
    Map<String, Column> columns = new HashMap<>();
    FIELDS.forEach(name -> columns.put(name, records.fields.get(columns.size()).build()));
    return new RecordChunk(records.ids.build(), columns, new BitSet());
  }

  private void addBlock(int size, int meanCopies) {
    String stem = words(15);
    String commonName = words(12);
    for (int left = size; left > 0; ) {
      String title = stem + words(random.nextInt(4, 80));
      String name = random.nextBoolean() ? commonName : words(random.nextInt(4, 40));
      String year = Integer.toString(random.nextInt(1850, 2030));
      String number = Integer.toString(random.nextInt(50_000));
      for (int copies = random.nextInt(1, 2 * meanCopies); copies > 0 && left > 0; copies--) {
        ids.add(Integer.toString(ids.rows()));
        ids.endRow();
        fields.getFirst().add(stem);
        addText(fields.get(1), title);
        addText(fields.get(2), name);
        addOrLose(fields.get(3), year);
        addOrLose(fields.get(4), number);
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
    StringBuilder text = new StringBuilder().append(LETTERS.charAt(random.nextInt(10)));
    while (text.length() < length) {
      text.append(LETTERS.charAt(random.nextInt(LETTERS.length())));
    }
    return text.toString();
  }
}
