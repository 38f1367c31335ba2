package org.evenmatch.job;

import java.util.Map;

/** The large cities that catalogues name in several languages. */
final class Cities {
  private static final Map<String, String> ENGLISH =
      Synonyms.toFirst(
          "antwerp|antwerpen|anvers",
          "athens|athenai|athina|athenes|athen",
          "basel|bale|basle",
          "beijing|peking|pekin",
          "belgrade|beograd|belgrad",
          "bern|berne",
          "bruges|brugge",
          "brussels|bruxelles|brussel",
          "bucharest|bucuresti|bukarest|bucarest",
          "cairo|caire|kairo|qahirah",
          "cologne|koln|koeln",
          "copenhagen|kobenhavn|kopenhagen|copenhague",
          "florence|firenze|florenz",
          "geneva|geneve|genf|ginevra",
          "genoa|genova|genes|genua",
          "ghent|gent|gand",
          "gothenburg|goteborg",
          "hague|haag|haye|gravenhage",
          "hanover|hannover",
          "havana|habana",
          "helsinki|helsingfors",
          "krakow|cracow|krakau|cracovie",
          "kyiv|kiev|kiew",
          "leuven|louvain",
          "liege|luttich|luik",
          "lisbon|lisboa|lisbonne|lissabon",
          "london|londres|londra",
          "lyon|lyons",
          "marseille|marseilles",
          "milan|milano|mailand",
          "moscow|moskva|moscou|moskau",
          "munich|munchen|muenchen",
          "naples|napoli|neapel",
          "nuremberg|nurnberg|nuernberg",
          "padua|padova|padoue",
          "prague|praha|prag",
          "rome|roma|rom",
          "petersburg|peterburg|leningrad",
          "saint|st|sankt",
          "seville|sevilla",
          "strasbourg|strassburg",
          "turin|torino",
          "venice|venezia|venedig|venise",
          "vienna|wien|vienne",
          "warsaw|warszawa|warschau|varsovie",
          "zurich|zuerich");

  private Cities() {}

  /** Puts the listed words into English. It follows fold. */
  static void english(Words words) {
    for (int i = 0; i < words.count(); i++) {
      String word = words.text(i);
      words.add(ENGLISH.getOrDefault(word, word));
    }
  }
}
