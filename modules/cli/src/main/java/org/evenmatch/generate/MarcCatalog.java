package org.evenmatch.generate;

import static org.evenmatch.generate.InventedPhrases.capital;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.job.Identifiers;
import org.marc4j.MarcStreamWriter;
import org.marc4j.converter.impl.UnicodeToAnsel;
import org.marc4j.marc.DataField;
import org.marc4j.marc.MarcFactory;
import org.marc4j.marc.Record;

/**
 * Made-up libraries' MARC records. Each work has two editions, some titles are generic, and each
 * library describes its copies in its own way.
 */
public final class MarcCatalog {
  private static final double COPIES_OF_AN_EDITION = 2;
  private static final String[] GENERIC_TITLES = {
    "Poems", "Collected works", "Annual report", "Selected letters"
  };
  private static final String[] PLACES = {
    "London", "New York", "Kraków", "Tromsø", "São Paulo", "Zürich"
  };

  private record Edition(
      long number,
      String title,
      String subtitle,
      String author,
      int ordinal,
      int year,
      String place,
      String publisher,
      int pages) {}

  private final MarcFactory factory = MarcFactory.newInstance();
  private final long seed;
  private final int libraries;
  private final double held;
  private final long editions;

  /** The libraries will hold about this many records together. */
  public MarcCatalog(long records, int libraries, long seed) {
    this.seed = seed;
    this.libraries = libraries;
    held = Math.min(1, COPIES_OF_AN_EDITION / libraries);
    editions = Math.round(records / (held * libraries));
  }

  /** Libraries are numbered from 1. */
  public static String source(int library) {
    return "library" + library;
  }

  /** Writes one library's records as ISO 2709, every third library's in MARC-8. */
  public void writeRecords(int library, Path file) throws IOException {
    boolean marc8 = library % 3 == 0;
    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file), 1 << 16)) {
      MarcStreamWriter writer = new MarcStreamWriter(out, marc8 ? "ISO8859_1" : "UTF-8");
      if (marc8) {
        writer.setConverter(new UnicodeToAnsel());
      }
      long id = 0;
      for (long edition = 0; edition < editions; edition++) {
        SplitMix64 random = copy(library, edition);
        if (random.chance(held)) {
          Record record = describe(edition(edition), ++id, random);
          record.getLeader().setCharCodingScheme(marc8 ? ' ' : 'a');
          writer.write(record);
        }
      }
    }
  }

  /** Writes each record's id, with its source, and its true edition. */
  public void writeTruth(Path file) throws IOException {
    try (OutputStream out = Files.newOutputStream(file)) {
      RowWriter rows = TableFormat.CSV.open(List.of("id", "entity_id"), null, out);
      for (int library = 1; library <= libraries; library++) {
        long id = 0;
        for (long edition = 0; edition < editions; edition++) {
          if (copy(library, edition).chance(held)) {
            rows.text(source(library) + ":" + ++id);
            rows.text("edition" + edition);
            rows.endRow();
          }
        }
      }
      rows.finish();
    }
  }

  private SplitMix64 copy(int library, long edition) {
    return new SplitMix64(seed, SplitMix64.Topic.COPY, edition * libraries + library);
  }

  private Edition edition(long number) {
    SplitMix64 work = new SplitMix64(seed, SplitMix64.Topic.FAMILY, number / 2);
    boolean generic = work.chance(0.002);
    String title =
        generic
            ? work.pick(GENERIC_TITLES)
            : capital(RandomWords.extend("", work.between(15, 45), work).strip());
    String subtitle =
        generic || work.chance(0.5)
            ? ""
            : RandomWords.extend("", work.between(15, 40), work).strip();
    String author =
        generic && work.chance(0.5)
            ? "Anonymous"
            : capital(RandomWords.name(work).replaceFirst("o", work.chance(0.1) ? "ø" : "o"));
    int ordinal = (int) (number % 2) + 1;
    int year = work.between(1900, 2015) + (ordinal - 1) * work.between(2, 10);
    SplitMix64 edition = new SplitMix64(seed, SplitMix64.Topic.EDITION, number);
    String publisher =
        capital(
            RandomWords.publisher(
                new SplitMix64(seed, SplitMix64.Topic.STOCK, edition.below(2000))));
    return new Edition(
        number,
        title,
        subtitle,
        author,
        ordinal,
        year,
        edition.pick(PLACES),
        publisher,
        edition.between(40, 900));
  }

  private Record describe(Edition book, long id, SplitMix64 random) {
    boolean sparse = random.chance(0.02);
    Record record = factory.newRecord("00000nam a2200000 a 4500");
    record.addVariableField(factory.newControlField("001", Long.toString(id)));
    record.addVariableField(
        factory.newControlField(
            "008",
            "000101" + (sparse ? "nuuuu" : "s" + book.year()) + "    xx            000 0 eng d"));
    if (!sparse && book.year() >= 1970 && random.chance(0.8)) {
      add(record, "020", "a", isbn(book.number()) + (random.chance(0.3) ? " (pbk.)" : ""));
    }
    if (!sparse && random.chance(0.5)) {
      add(record, "035", "a", "(OCoLC)" + (random.chance(0.5) ? "ocm0" : "") + (book.number() + 1));
    }
    add(record, "100", "a", book.author() + ".");
    String title = RandomWords.slip(book.title(), 0.03, 1, random);
    if (book.subtitle().isEmpty() || random.chance(0.2)) {
      add(record, "245", "a", title + ".");
    } else {
      add(record, "245", "a", title + " :", "b", book.subtitle() + ".");
    }
    if (!sparse) {
      if (book.ordinal() == 2) {
        add(record, "250", "a", random.chance(0.5) ? "2nd ed." : "Second edition.");
      }
      add(
          record,
          random.chance(0.5) ? "260" : "264",
          "a",
          book.place() + " :",
          "b",
          book.publisher() + (random.chance(0.3) ? " & Co.," : ","),
          "c",
          (random.chance(0.3) ? "©" : "") + book.year() + ".");
      add(
          record,
          "300",
          "a",
          random.chance(0.5) ? "xii, " + book.pages() + " p. ;" : book.pages() + " pages ;",
          "c",
          "24 cm");
      add(record, "504", "a", "Includes bibliographical references and index.");
      add(record, "650", "a", capital(RandomWords.extend("", 30, random).strip()), "x", "History.");
    }
    return record;
  }

  private void add(Record record, String tag, String... subfields) {
    DataField field = factory.newDataField(tag, ' ', tag.equals("264") ? '1' : ' ', subfields);
    record.addVariableField(field);
  }

  private static String isbn(long number) {
    String digits = Long.toString(978_000_000_000L + number % 1_000_000_000L);
    return digits + Identifiers.check13(digits);
  }
}
