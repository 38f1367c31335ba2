package org.evenmatch.dataset.legacy;

import java.util.Collection;
import java.util.List;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.index.IndexFile;
import org.jspecify.annotations.Nullable;

/**
 * What the batches of releases up to 0.5.0 tell of their reader, which they did not record. A MARC
 * reader always needed a source, and listed all its fields in a batch, even those without a value.
 */
public final class OlderBatches {
  /** The first reader that batches recorded. */
  private static final int FIRST_RECORDED = 6;

  private static final int OLDEST = 3;

  /** The fields of every MARC reader up to release 0.3.0. */
  static final List<String> MARC_FIELDS =
      List.of(
          ("title title_main title_part responsibility author names edition scale place publisher"
                  + " date extent size series series_number lccn isbn issn publisher_number"
                  + " document_number report_number title_original oclc year country language type"
                  + " level carrier")
              .split(" "));

  /** Those that release 0.4.0 added. Release 0.5.0 added none. */
  static final List<String> LATER_MARC_FIELDS =
      List.of(
          ("corporate_author meeting uniform_title work_number translation names_original"
                  + " place_original publisher_original oclc_former barcode host_title host_part"
                  + " performers description format fingerprint")
              .split(" "));

  private OlderBatches() {}

  /**
   * A batch that a compaction wrote. Before format 8, its reader may have been told from its
   * fields, of which it lists those of all its inputs. So it counts as the oldest possible.
   */
  public static Batch merged(Batch batch) {
    boolean inferred =
        batch.ends() == null && batch.marcReader() > OLDEST && batch.marcReader() < FIRST_RECORDED;
    return inferred ? batch.withMarcReader(OLDEST) : batch;
  }

  /** The value of {@link Batch#marcReader} for a batch that has none. */
  public static int marcReader(
      @Nullable String source, Collection<String> fields, List<IndexFile> index) {
    if (source == null || !fields.containsAll(MARC_FIELDS)) {
      return Batch.NO_MARC;
    }
    if (!fields.containsAll(LATER_MARC_FIELDS)) {
      return OLDEST;
    }
    return index.stream().anyMatch(IndexFile::lacksChecks) ? 4 : 5;
  }
}
