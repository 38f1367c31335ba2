package org.evenmatch.format.marc;

import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Which version of the MARC reader added or changed each field. A batch records its reader's
 * version, so that no job compares values which two readers made by different rules.
 *
 * <p>A field has changed if a sound record would give it other values. So has {@code fingerprint},
 * whenever a field that it covers has.
 */
public final class MarcRevisions {
  /**
   * This program's reader. Reader N came with release 0.N.0, and 3 also stands for earlier ones.
   */
  public static final int READER = 8;

  private static final Map<Integer, String> ADDED =
      Map.of(
          3,
          "title title_main title_part title_original responsibility author names edition scale"
              + " place publisher date extent size series series_number lccn isbn issn oclc year"
              + " publisher_number document_number report_number country language type level carrier",
          4,
          "oclc_former corporate_author meeting uniform_title work_number translation format"
              + " names_original place_original publisher_original barcode host_title host_part"
              + " performers description fingerprint",
          6,
          "doi multipart computer_medium recording_format other_carrier document_scheme"
              + " document_former",
          7,
          "disc_format");

  private static final Map<Integer, String> CHANGED =
      Map.of(4, "oclc year carrier", 5, "year carrier format fingerprint");

  private MarcRevisions() {}

  /** The fields that a reader of this version did not make. */
  public static Set<String> addedSince(int reader) {
    return since(ADDED, reader).collect(Collectors.toSet());
  }

  /** The fields that it made by other rules. */
  public static Set<String> changedSince(int reader) {
    Set<String> added = addedSince(reader);
    return since(CHANGED, reader)
        .filter(field -> !added.contains(field))
        .collect(Collectors.toSet());
  }

  private static Stream<String> since(Map<Integer, String> fields, int reader) {
    return fields.entrySet().stream()
        .filter(version -> version.getKey() > reader)
        .flatMap(version -> Stream.of(version.getValue().split(" ")));
  }
}
