package org.evenmatch.catalogue.search;

import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.SimilarNames;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.record.Text;

/**
 * Compares a new file's columns with the fields that the published job reads. A field that the file
 * lacks adds nothing to a score, so a wrong heading gives false matches, or none.
 */
final class Headings {
  private static final int MOST_LISTED_CHARS = 80;

  private final NewRecords.InputFile file;
  private final Set<String> read;
  private final boolean areBrief;

  /** The fields that such a file could be expected to have, and lacks. */
  private final List<String> lacking;

  /** The columns that no published record has. */
  private final List<String> unknown;

  Headings(NewRecords.InputFile file, Set<String> read, Set<String> published) {
    this.file = file;
    this.read = read;
    areBrief = !file.isMarc() && BriefRecords.areMarc(published);
    Stream<String> expected =
        areBrief
            ? Stream.concat(
                BriefRecords.USUAL_COLUMNS.stream(), BriefRecords.OTHER_COLUMNS.stream())
            : read.stream().filter(field -> published.contains(field) && !file.isMarc());
    lacking =
        expected
            .filter(field -> read.contains(field) && !field.equals(JobSpec.ID))
            .filter(field -> !file.columns().contains(field))
            .sorted()
            .toList();
    unknown =
        file.columns().stream()
            .filter(column -> !published.contains(column) && !read.contains(column))
            .sorted()
            .toList();
  }

  /** Whether the file is a table, and the published records are MARC. */
  boolean areBrief() {
    return areBrief;
  }

  /** Refuses a file that has no field of the job, or seems to have one under another name. */
  void requireNoSlip() {
    for (String field : lacking) {
      for (String column : unknown) {
        if (SimilarNames.mayMean(column, field)) {
          throw Failure.badInput(
              ("%s has no column '%s', which the published job reads; rename '%s' if it is that"
                      + " field, or else add an empty column '%2$s'")
                  .formatted(file.name(), field, column));
        }
      }
    }
    if ((areBrief || !read.contains(JobSpec.ID)) && Collections.disjoint(file.columns(), read)) {
      throw Failure.badInput(
          "%s has none of the fields that the published job reads, such as %s; it has %s, so rename those, or pass over a title with --skip-rows"
              .formatted(
                  file.name(),
                  list(lacking.isEmpty() ? read.stream().sorted().toList() : lacking),
                  list(file.columns().stream().sorted().toList())));
    }
  }

  /** For a file of which no record matches: refuses it if its headings are the likely cause. */
  void requireOtherCause() {
    if (!missed().isEmpty() && (areBrief || !unknown.isEmpty())) {
      throw Failure.badInput(
          "no record of %s matches, as it has no column %s%s; add or rename columns, or lower --min-score"
              .formatted(file.name(), list(missed()), butUnknown()));
    }
  }

  int records() {
    return file.chunks().stream().mapToInt(RecordChunk::rows).sum();
  }

  /** Names the job's fields that the file does not give. */
  Stream<String> warnings() {
    List<String> uncoded =
        file.chunks().stream()
            .filter(_ -> areBrief)
            .flatMap(chunk -> BriefRecords.uncoded(chunk).stream())
            .distinct()
            .toList();
    return Stream.of(
            missed().isEmpty()
                ? ""
                : "%s has no column %s, which the job reads%s."
                    .formatted(file.name(), list(missed()), butUnknown()),
            uncoded.isEmpty() ? "" : list(uncoded) + " is left out, as it lacks MARC's codes.")
        .filter(warning -> !warning.isEmpty());
  }

  /** Most lists of books lack most numbers, which is worth no word. */
  private List<String> missed() {
    return lacking.stream()
        .filter(field -> !areBrief || BriefRecords.USUAL_COLUMNS.contains(field))
        .filter(field -> !(areBrief && field.equals("year") && file.columns().contains("date")))
        .toList();
  }

  private String butUnknown() {
    return unknown.isEmpty() ? "" : " (it has " + list(unknown) + ")";
  }

  static String list(List<String> names) {
    String all = "'" + String.join("', '", names) + "'";
    String first = Text.first(all, MOST_LISTED_CHARS);
    return first.length() < all.length() ? first + "..." : all;
  }
}
