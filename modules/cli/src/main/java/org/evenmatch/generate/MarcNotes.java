package org.evenmatch.generate;

/** The notes, subjects, links and holdings that make up half of a MARC record's bytes. */
final class MarcNotes {
  private static final String[] MONTHS = {"January", "March", "May", "June", "August", "October"};
  private static final String[] SHELVES = {"stacks", "stacks", "annex", "reference", "offsite"};

  private MarcNotes() {}

  /** Copies of an edition share these fields, but each may leave some out. */
  static void add(MarcBuffer marc, SplitMix64 edition, SplitMix64 typing, boolean linked) {
    for (int left = edition.between(1, 5); left > 0; left--) {
      String note = InventedPhrases.NOTES.pick(edition);
      if (typing.chance(0.9)) {
        marc.field("500", "  ").sub('a', note).text(".");
      }
    }
    if (edition.chance(0.4)) {
      marc.field("500", "  ").sub('a', "Issued in ").text(edition.pick(MONTHS)).text(".");
    }
    if (edition.chance(0.4)) {
      marc.field("504", "  ").sub('a', "Includes bibliographical references and index.");
    }
    if (edition.chance(0.05)) {
      marc.field("520", "  ")
          .sub('a', InventedPhrases.capital(InventedPhrases.words(15, 60, 0.1, edition)));
    }
    String region = InventedPhrases.REGIONS.pick(edition);
    for (int left = edition.between(1, 5); left > 0; left--) {
      String topic = InventedPhrases.TOPICS.pick(edition);
      marc.field("650", " 0").sub('a', topic).sub('z', region).text(".");
      if (linked && left == 1) {
        addAuthority(marc, "subjects/t", topic.hashCode());
      }
    }
    if (edition.chance(0.5)) {
      marc.field("651", " 0").sub('a', region).sub('x', "History.");
    }
    if (edition.chance(0.5)) {
      String genre = InventedPhrases.TOPICS.get(edition.below(8));
      marc.field("655", " 7").sub('a', genre).text(".").sub('2', "local");
      addAuthority(marc, "genres/g", genre.hashCode());
    }
  }

  static void addAuthority(MarcBuffer marc, String list, int hash) {
    marc.sub('0', "https://authorities.example.org/").text(list).number(hash >>> 6);
  }

  static void addHoldings(
      MarcBuffer marc, String library, String id, boolean online, SplitMix64 typing) {
    String shelf = typing.pick(SHELVES);
    marc.field("852", "0 ").sub('a', library).sub('b', shelf).sub('h', "Z");
    marc.number(typing.below(1000));
    if (online) {
      marc.field("856", "40").sub('z', "Available to the library's readers");
      marc.sub('u', "https://").text(library).text(".example.org/catalogue/record?id=").text(id);
    }
    marc.field("907", "  ").sub('a', id).sub('b', "converted from the old system");
    for (int left = typing.between(1, 2); left > 0; left--) {
      marc.field("949", "  ").sub('l', shelf).sub('t', "standard loan").sub('s', "on shelf");
      marc.sub('c', "").number(left);
    }
    marc.field("994", "  ").sub('a', "02").sub('b', library);
  }

  /** Six digits: year, month and day. */
  static String day(SplitMix64 random) {
    return Integer.toString(
        10_000 * random.between(10, 25) + 100 * random.between(1, 12) + random.between(1, 28));
  }
}
