package org.evenmatch.catalogue.index;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** MARC keeps a text in its own script, and a retired number, apart. A search looks at both. */
public final class SearchedFields {
  private static final Map<String, String> COMPANIONS =
      Map.of(
          "title", "title_original",
          "author", "names_original",
          "names", "names_original",
          "publisher", "publisher_original",
          "place", "place_original",
          "oclc", "oclc_former",
          "document_number", "document_former");

  private SearchedFields() {}

  /** The fields that a search of this one reads. */
  public static List<String> of(String field) {
    return Stream.of(field, indexedAs(field)).distinct().toList();
  }

  /** Fields that are searched together share their terms in the index. */
  static String indexedAs(String field) {
    return COMPANIONS.getOrDefault(field, field);
  }
}
