package org.evenmatch.service.catalogue;

import java.util.List;
import java.util.Objects;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.export.MarcOptions;
import org.evenmatch.catalogue.export.MergeFlow;
import org.evenmatch.catalogue.export.MergedExport;
import org.evenmatch.catalogue.history.RewoundFlow;
import org.evenmatch.catalogue.read.CatalogueReader;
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
      MarcOptions marc,
      @Nullable String entity) {
    /** Format 6 stored no options for MARC. */
    public Wanted {
      marc = Objects.requireNonNullElse(marc, MarcOptions.PLAIN);
    }
  }

  record Request(Catalogue catalogue, Wanted wanted, @Nullable LastingId live) {}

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
    return new RewoundFlow(
        request.catalogue(),
        Objects.requireNonNullElse(wanted.publication(), request.catalogue().latest().number()),
        snapshot,
        (catalogue, records) -> flow(request, catalogue, records));
  }

  private static MergeFlow flow(Request request, Catalogue catalogue, Snapshot records) {
    Wanted wanted = request.wanted();
    OutputFormat format = OutputFormat.named(wanted.format());
    MergeFlow flow =
        request.live() != null
            ? MergeFlow.ofEntity(
                catalogue, records, request.live(), wanted.source(), wanted.prefer(), format)
            : MergeFlow.ofPublished(
                catalogue, records, wanted.since(), wanted.source(), wanted.prefer(), format);
    return flow.with(wanted.marc());
  }

  /** Waits for a new export, which the reader then holds. */
  public RunInfo begin(String dataset, Wanted wanted, RecordExports.Reader reader) {
    Long since = wanted.since();
    if (since != null && wanted.entity() != null) {
      throw Failure.badInput("give either --entity or --since");
    }
    CatalogueReader published = publications.reader(dataset, wanted.publication());
    Catalogue needed = published.forMerging(since, wanted.source(), wanted.prefer());
    LastingId live =
        wanted.entity() == null
            ? null
            : published
                .entity(wanted.entity())
                .orElseThrow(() -> Failure.notFound(dataset + " has no entity " + wanted.entity()))
                .id();
    boolean whole = live == null && wanted.source() == null && (since == null || since == 0);
    return exports.begin(
        whole ? RecordExports.Group.ALL_MERGED : RecordExports.Group.SOME_MERGED,
        dataset,
        Wire.encode(new Request(needed, wanted, live)),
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
