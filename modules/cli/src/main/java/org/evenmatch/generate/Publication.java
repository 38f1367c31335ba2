package org.evenmatch.generate;

import static org.evenmatch.generate.InventedPhrases.capital;

/**
 * An edition as it was published, which all its copies describe.
 *
 * <p>The pair count rests on this class. Each title, name and statement of responsibility starts
 * with a stem that no other block has, so no key of the preset reaches beyond a block. All editions
 * of a block agree in what their {@link Bond} names. The editions of a small block differ in the
 * year or else in the extent, so a name, year and extent are a key of one edition.
 */
final class Publication {
  /** What makes the key of a block, together with the title's opening or with a body's name. */
  enum Bond {
    YEAR,
    PAGES,
    /** The author's surname, in records without pages. */
    SURNAME,
    /** The year, the pages and the issuing body. */
    BODY
  }

  /** A person if there is a forename. Otherwise a body, perhaps with a subunit. */
  record Name(String stem, String forename, String unit) {
    boolean isPerson() {
      return !forename.isEmpty();
    }

    /** As a title page gives it. */
    String statement() {
      return isPerson() ? "by " + forename + " " + stem : (stem + ", " + unit);
    }
  }

  private static final String[] NAME_ENDINGS = {"", "", "", "", "a", "s", "ov", "sen", "ia"};
  private static final String[] CAPTIONS = {"Part", "Volume", "Vol.", "No.", "Band"};

  final Kind kind;
  final Script script;
  final Bond bond;
  final Name author;
  final Name contributor;
  final Name body;
  final int year;

  /** Pages, or under {@link Bond#SURNAME} volumes. It is 0 if the edition is not counted. */
  final int extent;

  final String opening;

  /** The rest of the main title. It and the strings below may be empty. */
  final String title;

  final String subtitle;
  final String partNumber;
  final String partName;
  final String place;
  final String publisher;

  Publication(long seed, Stems stems, Layout.Role role) {
    SplitMix64 block = new SplitMix64(seed, SplitMix64.Topic.BLOCK, role.block());
    SplitMix64 edition = new SplitMix64(seed, SplitMix64.Topic.EDITION, role.entity());
    kind = role.kind();
    script = Script.pick(role, block);
    bond = bond(kind, block);
    boolean small = kind == Kind.SMALL;
    boolean inParts = small && block.chance(0.04);

    boolean ownAuthor = kind == Kind.DISTINCT;
    SplitMix64 heading = ownAuthor ? edition : block;
    boolean person =
        bond == Bond.SURNAME || (bond != Bond.BODY && kind != Kind.SERIES && heading.chance(0.6));
    author = name(stems, 3 * (ownAuthor ? role.entity() : role.block()), person, heading);
    SplitMix64 others = small ? block : edition;
    long owner = small ? role.block() : role.entity();
    contributor = name(stems, 3 * owner + 1, true, others);
    body = name(stems, 3 * owner + 2, false, others);

    int firstYear = block.between(1900, 2002);
    int place = role.copy().edition();
    year =
        bond == Bond.YEAR || bond == Bond.BODY
            ? firstYear
            : small ? firstYear + 2 * place : edition.between(1900, 2025);
    int pages = pages(block);
    extent =
        switch (kind) {
          case SMALL ->
              bond == Bond.SURNAME ? 2 + pages % 5 : bond == Bond.YEAR ? pages + 7 * place : pages;
          case AGENCY -> pages;
          case DISTINCT -> pages(edition);
          case REPETITIVE, SERIES -> 0;
        };

    opening = stems.word(kind == Kind.AGENCY ? role.entity() : role.block());
    String region = InventedPhrases.REGIONS.pick(edition);
    title =
        switch (kind) {
          case SMALL -> wording(block);
          case DISTINCT, AGENCY -> wording(edition);
          case REPETITIVE -> "";
          case SERIES ->
              "%s series (%s), [%s]"
                  .formatted(
                      InventedPhrases.words(1, 1, 0, block),
                      InventedPhrases.words(1, 1, 0, block),
                      region);
        };
    SplitMix64 subtitles = small && edition.chance(0.7) ? block : edition;
    subtitle =
        kind != Kind.SERIES && subtitles.chance(kind == Kind.REPETITIVE ? 0.03 : 0.4)
            ? wording(subtitles)
            : "";

    if (kind == Kind.SERIES) {
      partNumber = sheetNumber(block, edition);
      String area = edition.chance(0.7) ? "--" + InventedPhrases.NAMES.pick(edition) + " Co." : "";
      partName =
          InventedPhrases.name(edition)
              + " "
              + InventedPhrases.words(1, 1, 0, block)
              + ", "
              + region
              + area;
    } else {
      partNumber = inParts ? block.pick(CAPTIONS) + " " + (1 + place) : "";
      partName =
          inParts && block.chance(0.5) ? capital(InventedPhrases.words(1, 4, 0.3, edition)) : "";
    }
    boolean oneHouse = kind == Kind.SERIES || kind == Kind.AGENCY || (small && edition.chance(0.7));
    SplitMix64 house =
        oneHouse ? new SplitMix64(seed, SplitMix64.Topic.STOCK, role.block()) : edition;
    this.place = InventedPhrases.PLACES.pick(house);
    publisher = InventedPhrases.PUBLISHERS.pick(house);
  }

  private static Bond bond(Kind kind, SplitMix64 block) {
    return switch (kind) {
      case DISTINCT, SERIES -> Bond.YEAR;
      case REPETITIVE -> Bond.SURNAME;
      case AGENCY -> Bond.BODY;
      case SMALL -> block.chance(0.55) ? Bond.YEAR : block.chance(0.9) ? Bond.PAGES : Bond.SURNAME;
    };
  }

  private static Name name(Stems stems, long number, boolean person, SplitMix64 random) {
    String stem = capital(stems.word(number)) + random.pick(NAME_ENDINGS);
    return person
        ? new Name(stem, capital(Stems.forename(random)), "")
        : new Name(stem, "", InventedPhrases.UNITS.pick(random));
  }

  /** More than any count of preliminary pages, and mostly few. */
  private static int pages(SplitMix64 random) {
    return 20 + random.below(16 << random.below(7));
  }

  private static String wording(SplitMix64 random) {
    String words = InventedPhrases.words(2, random.chance(0.8) ? 10 : 22, 0.4, random);
    return random.chance(0.3) ? words + ", " + random.between(1900, 2025) : words;
  }

  /** A map sheet's place in a grid, and the codes of its series, as in "40217-C6-KM-050". */
  private static String sheetNumber(SplitMix64 block, SplitMix64 edition) {
    return "%d-%c%d-%cM-0%d"
        .formatted(
            1000 * edition.between(20, 59) + edition.below(120),
            'A' + edition.below(8),
            edition.between(1, 8),
            'F' + block.below(3),
            block.between(10, 99));
  }
}
