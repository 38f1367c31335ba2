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
          "cairo|le caire|kairo|al qahirah",
          "cologne|koln|koeln",
          "copenhagen|kobenhavn|kopenhagen|copenhague",
          "florence|firenze|florenz",
          "geneva|geneve|genf|ginevra",
          "genoa|genova|genes|genua",
          "ghent|gent|gand",
          "gothenburg|goteborg",
          "hague|the hague|den haag|la haye|s gravenhage",
          "hanover|hannover",
          "havana|la habana|habana",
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
          "saint petersburg|st petersburg|sankt peterburg|leningrad",
          "seville|sevilla",
          "strasbourg|strassburg",
          "turin|torino",
          "venice|venezia|venedig|venise",
          "vienna|wien|vienne",
          "warsaw|warszawa|warschau|varsovie",
          "zurich|zuerich");

  private Cities() {}

  /** The English name of a listed city, or else the name itself. It follows fold. */
  static String english(String city) {
    return ENGLISH.getOrDefault(city, city);
  }
}
