package org.evenmatch.service.load;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.format.MarcSamples;
import org.evenmatch.job.Presets;

/** Random records and job files of one kind. */
record NightlyRecords(Kind kind, Random random, int size) {
  private static final List<String> WORDS =
      List.of("annual", "report", "river", "survey", "history", "atlas", "letters");

  enum Kind {
    TABLE,
    MANY_KEYS,
    MARC
  }

  /** All members of the giant share one key. */
  byte[] record(String id, boolean inGiant) {
    int work = inGiant ? size : skewed(size);
    return kind == Kind.MARC ? marc(id, work) : line(id, work).getBytes(StandardCharsets.UTF_8);
  }

  Datasets.File file(Collection<byte[]> records) {
    ByteArrayOutputStream all = new ByteArrayOutputStream();
    records.forEach(all::writeBytes);
    return new Datasets.File(
        kind == Kind.MARC ? "a.mrc" : "a.jsonl", new ByteArrayInputStream(all.toByteArray()));
  }

  /** Each has other weights and entity rules. In a table's, a score tells a pair's levels. */
  String job() {
    if (kind == Kind.MARC) {
      return Presets.jobFile(Presets.MARC21, "d")
          .replaceAll("weight: 2\\b(?!\\.)", "weight: " + (1 + random.nextInt(4)))
          .replaceFirst("(?m)^threshold:.*", "threshold: " + (random.nextInt(3) * 4 - 4));
    }
    return """
    dataset: d
    blocking: [[work], [tags]]
    compare:
      - {field: work, levels: [{exact: true, weight: 0.015625}], else: -0.015625}
      - {field: tags, levels: [{exact: true, weight: 0.25}], else: -0.25}
      - {field: title, levels: [{exact: true, weight: 9}, {jaro_winkler: 0.85, weight: %d}], else: -2}
    threshold: %d
    entities: {%s one_per_source: %b}
    """
        .formatted(
            2 + random.nextInt(4),
            3 + random.nextInt(3),
            random.nextBoolean() ? "apart_below: -1," : "",
            random.nextBoolean());
  }

  private String line(String id, int work) {
    int count = kind == Kind.MANY_KEYS && random.nextInt(3) == 0 ? random.nextInt(120) : 2;
    String tags =
        Stream.generate(
                () ->
                    random.nextBoolean()
                        ? work + "-" + skewed(100)
                        : "t" + random.nextInt(size * 3 * count))
            .limit(count)
            .collect(Collectors.joining("\",\""));
    return """
    {"id":"%s","work":"%s","tags":["%s"],"title":"%s","unused":%d}
    """
        .formatted(
            id,
            random.nextInt(10) == 0 ? "" : "w" + work,
            tags,
            random.nextInt(10) == 0 ? "" : Integer.toString(random.nextInt(300), 3),
            random.nextInt());
  }

  private byte[] marc(String id, int work) {
    List<String> fields = new ArrayList<>();
    int year = 1990 + work % 7 + random.nextInt(5) / 4;
    fields.add("008 900101s%d    xx            000 0 eng d".formatted(year));
    if (random.nextBoolean()) {
      fields.add("035   $a(OCoLC)" + (5_000_000 + work * 7 + random.nextInt(3)));
    }
    fields.add("100 1 $aQuorn%s, Ilse.".formatted(WORDS.get(work % 5)));
    fields.add(
        "245 10$aThe %s of %s %s :$b%s"
            .formatted(
                WORDS.get(work % 7),
                WORDS.get(work / 7 % 7),
                Integer.toString(work, 36).repeat(3),
                WORDS.get(skewed(7))));
    fields.add("260   $aElsewhere :$bInvented Press,$c%d.".formatted(year));
    fields.add("300   $a%d p. ;$c24 cm.".formatted(100 + 20 * skewed(9)));
    return MarcSamples.utf8(MarcSamples.book(id, fields.toArray(String[]::new)));
  }

  private int skewed(int range) {
    return (int) (Math.pow(random.nextDouble(), 4) * range);
  }
}
