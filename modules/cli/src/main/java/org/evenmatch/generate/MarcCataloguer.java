package org.evenmatch.generate;

import static org.evenmatch.generate.InventedPhrases.capital;

import java.util.Locale;
import org.evenmatch.generate.Publication.Bond;
import org.evenmatch.generate.Publication.Name;

/**
 * Writes a whole MARC record from its role and its library, with that library's habits, and with
 * slips and gaps that leave its keys as planned.
 */
final class MarcCataloguer {
  private static final String[] COUNTRIES = {"nyu", "dcu", "enk", "gw ", "fr ", "cau", "xx "};
  private static final String[] LANGUAGES = {"ger", "fre", "spa", "ita", "pol"};
  private static final String[] PRELIMINARIES = {"", "", "iii, ", "iv, ", "vi, ", "ix, ", "xii, "};
  private static final String[] BINDINGS = {"", "", " (pbk.)", " (hardcover)"};
  private static final String[] EDITIONS = {"2nd ed.", "Rev. ed.", "3rd ed.", "First edition."};
  private static final String[] SCALES = {"24,000", "24,000", "24,000", "25,000", "63,360"};
  private static final String[] ILLUSTRATIONS = {"illustrations", "illustrations, maps", "tables"};

  private enum Carrier {
    PRINT(' ', "unmediated", "n", "volume", "nc"),
    ONLINE('o', "computer", "c", "online resource", "cr"),
    MICROFICHE('b', "microform", "h", "microfiche", "he");

    private final char form;
    private final String media;
    private final String mediaCode;
    private final String term;
    private final String code;

    Carrier(char form, String media, String mediaCode, String term, String code) {
      this.form = form;
      this.media = media;
      this.mediaCode = mediaCode;
      this.term = term;
      this.code = code;
    }
  }

  private final long seed;
  private final Stems stems;
  private final StandardNumbers numbers;
  private final long records;

  /** The night has this many records at first. */
  MarcCataloguer(long seed, long records) {
    this.seed = seed;
    this.records = records;
    stems = new Stems(seed);
    numbers = new StandardNumbers(seed);
  }

  byte[] describe(Layout.Role role, String library, String id) {
    return new Description(role, library, id).write();
  }

  static byte[] deletion(String id) {
    return new MarcBuffer().field("001", id).finish("00000dam a2200000 a 4500", false);
  }

  /** One record in the making. */
  private final class Description {
    private final MarcBuffer marc = new MarcBuffer();
    private final Layout.Role role;
    private final String library;
    private final String id;
    private final Publication item;
    private final Carrier carrier;
    private final boolean map;
    private final boolean dated;
    private final boolean rda;
    private final boolean vernacular;

    /** Draws the same for all copies of an edition, as long as nothing else decides how often. */
    private final SplitMix64 edition;

    private final SplitMix64 typing;

    Description(Layout.Role role, String library, String id) {
      this.role = role;
      this.library = library;
      this.id = id;
      item = new Publication(seed, stems, role);
      edition = new SplitMix64(seed, SplitMix64.Topic.DETAILS, role.entity());
      typing = new SplitMix64(seed, SplitMix64.Topic.TYPING, role.versionNumber());
      map = item.kind == Kind.SERIES;
      carrier =
          map || edition.chance(0.65)
              ? Carrier.PRINT
              : edition.chance(0.6) ? Carrier.ONLINE : Carrier.MICROFICHE;
      dated =
          item.kind != Kind.SMALL
              || item.bond == Bond.YEAR
              || role.copy().has(Copy.YEAR_AND_EXTENT);
      rda = typing.chance(habit(0) ? 0.95 : 0.3);
      vernacular = item.script.compareTo(Script.ACCENTED) > 0 && typing.chance(0.7);
    }

    /** Whether the library has the habit with this number. Three in four libraries have each. */
    private boolean habit(int number) {
      return SplitMix64.mix(seed + 16L * library.hashCode() + number) % 4 != 0;
    }

    byte[] write() {
      controlFields();
      identifiers();
      classification();
      name(item.author, item.author.isPerson() ? "100" : "110");
      String title = title();
      imprint();
      extent();
      String series = series();
      MarcNotes.add(marc, edition, typing, habit(1));
      addedEntries(title, series);
      MarcNotes.addHoldings(marc, library, id, carrier == Carrier.ONLINE || habit(2), typing);
      String level = typing.chance(0.75) ? (rda ? " i" : " a") : typing.chance(0.5) ? "Ka" : "1 ";
      return marc.finish(
          "00000"
              + (role.version() > 0 ? 'c' : 'n')
              + (map ? 'e' : 'a')
              + "m a2200000"
              + level
              + " 4500",
          item.script == Script.ACCENTED && habit(3));
    }

    private void controlFields() {
      String entered = MarcNotes.day(typing);
      marc.field("001", id).field("003", library);
      marc.field("005", "20").text(entered).number(typing.between(10, 23)).text("0000.0");
      if (carrier != Carrier.PRINT) {
        marc.field("007", carrier == Carrier.ONLINE ? "cr |||||||||||" : "he bmb024baca");
      }
      String language = edition.pick(LANGUAGES);
      marc.field("008", entered)
          .text(dated ? "s" + item.year : "nuuuu")
          .text("    " + edition.pick(COUNTRIES))
          .text(map ? "ag  bh a     0   " : "a    " + carrier.form + "b    000 0 ")
          .text(
              switch (item.script) {
                case LATIN -> "eng";
                case ACCENTED -> language;
                case CYRILLIC -> "rus";
                case HAN -> "chi";
              })
          .text(" d");
    }

    private void identifiers() {
      boolean merged = edition.chance(0.06);
      if (role.copy().has(Copy.LCCN)) {
        marc.field("010", "  ").sub('a', "  " + numbers.lccn(role));
      }
      if (merged && role.copy().has(Copy.OCLC)) {
        marc.field("019", "  ").sub('a', "").number(numbers.formerOclc(role));
      }
      for (String isbn : numbers.isbns(role)) {
        marc.field("020", "  ").sub('a', isbn).text(typing.pick(BINDINGS));
      }
      if (role.copy().has(Copy.OCLC)) {
        marc.field("035", "  ").sub('a', habit(4) ? "(OCoLC)" : "(OCoLC)ocm");
        marc.number(numbers.oclc(role));
      }
      if (habit(5)) {
        marc.field("035", "  ").sub('a', "(" + library + ")").text(id);
      }
      marc.field("040", "  ").sub('a', library).sub('b', "eng").sub('c', library);
    }

    private void classification() {
      if (edition.chance(0.85) || map) {
        String stem = (char) ('A' + edition.below(26)) + " " + edition.between(1, 99) + ".";
        marc.field("086", "0 ").sub('a', stem).number(edition.between(1, 99)).text(":");
        marc.text(map ? item.partNumber : Integer.toString(edition.between(1, 9999)));
      }
      if (edition.chance(0.12)) {
        marc.field("088", "  ").sub('a', "TR-").number(edition.between(100, 99_999));
      }
    }

    private void name(Name name, String tag) {
      if (name.isPerson()) {
        marc.field(tag, "1 ").sub('a', spelled(name.stem() + ", " + name.forename())).text(",");
        marc.sub('d', "").number(1840 + name.stem().charAt(1)).text("-");
        if (rda) {
          marc.sub('e', tag.equals("100") ? "author." : "editor.");
        }
      } else {
        marc.field(tag, "2 ").sub('a', spelled(name.stem())).text(".").sub('b', name.unit() + ".");
      }
      if (habit(1)) {
        MarcNotes.addAuthority(marc, "names/n", name.stem().hashCode());
      }
    }

    /** Returns the main title. */
    private String title() {
      // A stray's title has an opening of its own.
      String opening = role.copy().isIntact() ? item.opening : stems.word(records + role.number());
      String rest = item.title.length() < 2 ? "" : RandomWords.slip(item.title, 0.04, 0, typing);
      String title = rest.isEmpty() ? opening : opening + " " + rest;
      boolean article = edition.chance(0.15) && item.script == Script.LATIN && !map;
      marc.field("245", article ? "14" : "10");
      marc.sub('a', article ? "The " + title : spelled(capital(title)));
      if (!item.subtitle.isEmpty() && typing.chance(0.9)) {
        marc.text(" :").sub('b', spelled(item.subtitle));
      }
      if (!item.partNumber.isEmpty()) {
        marc.text(".").sub('n', item.partNumber);
      }
      if (!item.partName.isEmpty()) {
        marc.text(",").sub('p', item.partName);
      }
      String credits = edition.chance(0.5) ? " ; " + InventedPhrases.words(2, 9, 0.6, edition) : "";
      if (typing.chance(0.8)) {
        Name first = item.kind == Kind.REPETITIVE ? item.contributor : item.author;
        marc.text(" /").sub('c', spelled(first.statement())).text(map ? "" : credits);
      }
      marc.text(".");
      if (edition.chance(0.4)) {
        marc.field("246", "3 ").sub('a', capital(map ? item.partName : title));
      }
      return title;
    }

    private void imprint() {
      if (map) {
        if (edition.chance(0.9)) {
          marc.field("250", "  ").sub('a', "Revised in the field ");
          marc.number(item.year - edition.below(25)).text(".");
        }
        marc.field("255", "  ").sub('a', "Scale 1:").text(edition.pick(SCALES)).text(" ;");
        marc.sub('b', "conic projection").sub('c', "(W ").number(edition.below(180));
        marc.text("°07ʹ30ʺ/N ").number(edition.below(90)).text("°52ʹ30ʺ).");
      } else if (edition.chance(0.15)) {
        String named = InventedPhrases.NAMES.pick(edition) + " ed.";
        marc.field("250", "  ").sub('a', edition.chance(0.3) ? named : edition.pick(EDITIONS));
      }
      marc.field(rda ? "264" : "260", rda ? " 1" : "  ");
      marc.sub('a', typing.chance(0.2) ? "[" + item.place + "] :" : item.place + " :");
      marc.sub('b', RandomWords.slip(item.publisher, 0.05, 1, typing)).text(",");
      String year = Integer.toString(item.year);
      marc.sub('c', !dated ? "[n.d.]" : typing.chance(0.3) ? "[" + year + "]" : year + ".");
    }

    private void extent() {
      String preliminaries = edition.pick(PRELIMINARIES);
      marc.field("300", "  ").sub('a', count(typing.chance(0.85) ? preliminaries : ""));
      if (edition.chance(0.5)) {
        marc.text(" :").sub('b', edition.pick(ILLUSTRATIONS));
      }
      // Each version has another size, so a changed record always differs in a loaded field.
      marc.text(" ;").sub('c', "").number(edition.between(18, 30) + role.version()).text(" cm");
      marc.field("336", "  ").sub('a', map ? "cartographic image" : "text");
      marc.sub('b', map ? "cri" : "txt").sub('2', "rdacontent");
      marc.field("337", "  ").sub('a', carrier.media).sub('b', carrier.mediaCode);
      marc.sub('2', "rdamedia");
      marc.field("338", "  ").sub('a', map ? "sheet" : carrier.term);
      marc.sub('b', map ? "nb" : carrier.code).sub('2', "rdacarrier");
    }

    private String count(String preliminaries) {
      if (map) {
        return "1 map";
      }
      String volume = rda ? " volume" : " v.";
      if (item.bond == Bond.SURNAME) {
        return item.extent == 0
            ? "1" + volume + " (unpaged)"
            : item.extent + volume + (rda ? "s" : "");
      }
      int pages = item.extent;
      if (item.bond == Bond.YEAR && !role.copy().has(Copy.YEAR_AND_EXTENT)) {
        // Two members of a block may miscount alike, but a stray must not.
        if (!role.copy().isIntact() || typing.chance(0.3)) {
          return "1" + volume + " (various pagings)";
        }
        pages += typing.between(1, 3);
      }
      String count = preliminaries + pages + (rda ? " pages" : " p.");
      return carrier == Carrier.ONLINE ? "1 online resource (" + count + ")" : count;
    }

    /** Returns the series' title with its number, or nothing. */
    private String series() {
      if (map || !edition.chance(0.5)) {
        return "";
      }
      String series = InventedPhrases.SERIES.pick(edition) + " ;";
      String number = Integer.toString(1 + edition.below(8 << edition.below(10)));
      marc.field("490", "1 ").sub('a', series).sub('v', typing.chance(0.3) ? "no. " : "");
      marc.text(number);
      return series;
    }

    private void addedEntries(String title, String series) {
      if (!map && edition.chance(0.3)) {
        name(item.contributor, "700");
      }
      if (!map && edition.chance(0.65)) {
        name(item.body, "710");
      }
      if (edition.chance(0.25)) {
        marc.field("776", "08").sub('i', "Also issued as:").sub('a', item.author.stem() + ".");
        marc.sub('t', capital(title)).sub('d', item.place + " : " + item.publisher);
      }
      if (!series.isEmpty()) {
        marc.field("830", " 0").sub('a', series);
        MarcNotes.addAuthority(marc, "series/s", series.hashCode());
      }
      if (vernacular) {
        marc.field("880", "10").sub('6', "245-01");
        marc.sub('a', item.script.write(title.toLowerCase(Locale.ROOT), false, typing));
      }
    }

    /** Accents differ from copy to copy, and fold away. */
    private String spelled(String text) {
      return item.script == Script.ACCENTED ? item.script.withLetters(text, typing) : text;
    }
  }
}
