package org.evenmatch.service.catalogue;

import java.util.List;
import java.util.Objects;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.export.MarcOptions;
import org.evenmatch.catalogue.export.MergeFlow;
import org.evenmatch.catalogue.export.MergedExport;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileSource;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.io.PartedExport;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.RecordExports;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/**
 * Merges published entities for a reader. Like one of {@link RecordExports}, the run and its merged
 * records last only as long as the reader's hold.
 */
public final class MergedExports {
  /** What a reader asks for. See {@link MergeFlow#ofPublished}. */
  public record Wanted(
      @Nullable Long publication,
      @Nullable Long since,
      @Nullable String source,
      List<String> prefer,
      String format,
      MarcOptions marc) {
    /** Format 6 stored no options for MARC. */
    public Wanted {
      marc = Objects.requireNonNullElse(marc, MarcOptions.PLAIN);
    }
  }

  record Request(Catalogue catalogue, Wanted wanted) {}

  private final RecordExports exports;
  private final Publications publications;
  private final FileSource files;

  public MergedExports(RecordExports exports, Publications publications, FileSource files) {
    this.exports = exports;
    this.publications = publications;
    this.files = files;
  }

  /** The flow of a run of the kind {@link RecordExports#MERGED}. */
  public static Flow flow(RunInfo run, Snapshot snapshot) {
    Request request = Wire.decode(run.input(), Request.class);
    Wanted wanted = request.wanted();
    return MergeFlow.ofPublished(
            request.catalogue(),
            snapshot,
            wanted.since(),
            wanted.source(),
            wanted.prefer(),
            OutputFormat.named(wanted.format()))
        .with(wanted.marc());
  }

  /** Waits for a new export, which the reader then holds. */
  public RunInfo begin(String dataset, Wanted wanted, RecordExports.Reader reader) {
    NameRules.checkSource(wanted.source());
    wanted.prefer().forEach(NameRules::checkSource);
    Catalogue all = publications.catalogue(dataset);
    Catalogue catalogue =
        all.upTo(Objects.requireNonNullElse(wanted.publication(), all.latest().number()));
    Long since = wanted.since();
    Catalogue needed =
        catalogue.trimBefore(since == null || since == 0 ? catalogue.latest().number() : since);
    boolean whole = wanted.source() == null && (since == null || since == 0);
    return exports.begin(
        whole ? RecordExports.Group.ALL_MERGED : RecordExports.Group.SOME_MERGED,
        dataset,
        Wire.encode(new Request(needed, wanted)),
        StoredCatalogue.references(needed),
        reader);
  }

  /** The source whose credential began an export, if one did. */
  public static @Nullable String library(RunInfo run) {
    return Wire.decode(run.input(), Request.class).wanted().marc().library();
  }

  public PartedExport open(RunInfo run) {
    return new MergedExport(
        files,
        Wire.decode(CommittedJobs.result(run), MergedExport.Stored.class),
        OutputFormat.named(Wire.decode(run.input(), Request.class).wanted().format()));
  }
}
