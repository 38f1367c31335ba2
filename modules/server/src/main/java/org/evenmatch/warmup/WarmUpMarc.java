package org.evenmatch.warmup;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.SplittableRandom;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.format.whole.WholeField;
import org.evenmatch.format.whole.WholeRecord;

/**
 * A {@link JobWarmUp}'s large records, as a MARC file, and their job. Such records have other
 * normalizers, stages and scorers than the {@link WarmUpRecords}.
 */
final class WarmUpMarc {
  static final String JOB = resource("marc-job.yaml");

  private static final int CODING_SCHEME = 9;
  private static final byte MARC8_ACUTE = (byte) 0xE2;

  private final RandomGrammar grammar = new RandomGrammar(resource("marc-grammar.properties"));
  private final SplittableRandom random;
  private final List<String> fields;
  private final ByteWriter file = new ByteWriter();
  private int records;

  private WarmUpMarc(long seed) throws IOException {
    random = new SplittableRandom(seed);
    fields = List.of(grammar.expand("fields", random).split(" ", -1));
  }

  /** Makes about five times as many records as the largest block has. */
  static byte[] make(int largestBlock, long seed) throws IOException {
    WarmUpMarc marc = new WarmUpMarc(seed);
    for (int size = largestBlock; size > 4; size = size * 2 / 5) {
      marc.addBlock(size);
    }
    for (int block = 0; block < largestBlock; block++) {
      marc.addBlock(block % 40 == 0 ? 5 + block % 110 : 1 + block % 3);
    }
    return marc.file.toArray();
  }

  private void addBlock(int size) {
    grammar.define("stem", size % 7 == 0 ? "^" : "^ ~");
    grammar.define("stem", grammar.expand("stem", random));
    grammar.define("year", Integer.toString(random.nextInt(1880, 2030)));
    long book = 0;
    for (int member = 0; member < size; member++) {
      book = member == 0 || random.nextBoolean() ? random.nextLong() : book;
      addCopy(new SplittableRandom(book), random.nextInt(4));
    }
  }

  /** A copy has so many twentieths of its fields from another book. */
  private void addCopy(SplittableRandom book, int twentieths) {
    String leader = grammar.expand("leader", book);
    List<WholeField> written = new ArrayList<>();
    written.add(WholeField.of("001", (++records % 4 == 0 ? "ocm1000" : "00") + records));
    for (String field : fields) {
      SplittableRandom usual = book.split();
      String text = grammar.expand(field, random.nextInt(20) < twentieths ? random : usual);
      if (!text.isEmpty()) {
        String typed = random.nextInt(20) < twentieths ? withSlip(text) : text;
        written.add(
            WholeField.of(
                text.substring(0, 3),
                typed.substring(3).replace('$', (char) WholeField.DELIMITER)));
      }
    }
    for (int holdings = records % 100 == 0 ? 80 : 0; holdings > 0; holdings--) {
      written.add(written.get(written.size() / 2));
    }
    int start = file.size();
    MarcFormat.MARC.write(new WholeRecord(leader, written), "a made-up record", file);
    if (records % 8 == 0) {
      turnIntoMarc8(start);
    }
  }

  /** Changes a data field before one of its spaces, so that rare branches are taken too. */
  private String withSlip(String text) {
    int first = text.indexOf('$');
    int at = first < 0 ? -1 : text.indexOf(' ', random.nextInt(first, text.length()) + 4);
    if (at < 0 || text.charAt(at - 2) == '$') {
      return text;
    }
    String before = text.substring(0, at);
    String after = text.substring(at);
    return switch (random.nextInt(8)) {
      case 0, 1 -> before;
      case 2, 3 -> before.substring(0, at - 1) + after;
      case 4 -> before + after.toUpperCase(Locale.ROOT);
      case 5 -> text.substring(0, first + 2) + grammar.expand("oddity", random) + after;
      default -> before + " " + grammar.expand("oddity", random) + after;
    };
  }

  /** Puts an accented letter in the place of each special one. */
  private void turnIntoMarc8(int start) {
    byte[] bytes = file.array();
    bytes[start + CODING_SCHEME] = ' ';
    for (int at = start; at < file.size(); at++) {
      if (bytes[at] < 0) {
        bytes[at] = (bytes[at] & 0xC0) == 0xC0 ? MARC8_ACUTE : (byte) 'e';
      }
    }
  }

  private static String resource(String name) {
    try (InputStream in = Objects.requireNonNull(WarmUpMarc.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
