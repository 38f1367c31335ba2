package org.evenmatch.service.catalogue;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.review.SourceSurvey;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.reference.CatalogueNames;
import org.evenmatch.metadata.reference.ListReferences;
import org.evenmatch.metadata.reference.SwapReferences;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.RecordExports;
import org.evenmatch.task.Flow;

/** Surveys the sources of publications, and keeps each data set's latest findings in the log. */
public final class Surveys {
  /** What one publication showed. {@code time} is that publication's. */
  public record Survey(long publication, long time, Map<String, SourceSurvey.Source> sources) {}

  private final Metadata metadata;
  private final Publications publications;

  public Surveys(Metadata metadata, Publications publications) {
    this.metadata = metadata;
    this.publications = publications;
  }

  public static Flow flow(RunInfo run, Snapshot pinned) {
    return new SourceSurvey(Wire.decode(run.input(), Catalogue.Kept.class), pinned);
  }

  /** For a data set whose publications have been dropped. */
  static void forget(Metadata metadata, String dataset) {
    String name = CatalogueNames.survey(dataset);
    ListReferences.Answer stored = metadata.query(new ListReferences(name, false));
    if (!stored.references().isEmpty()) {
      metadata.submit(
          new SwapReferences(
              UUID.randomUUID().toString(), stored.position(), List.of(), List.of(name)));
    }
  }

  /** Empty if there is none, or if its publication is no longer kept. */
  public Optional<Survey> latest(String dataset) {
    Catalogue catalogue = publications.catalogue(dataset);
    return decode(read(dataset))
        .filter(survey -> catalogue.hasPublications() && survey.publication >= catalogue.oldest());
  }

  /** Surveys the latest publication, unless that has been done. */
  public void renew(String dataset, RecordExports exports, RecordExports.Reader reader) {
    Catalogue catalogue = publications.reader(dataset, null).needed(0);
    long number = catalogue.latest().number();
    Survey survey = null;
    for (ListReferences.Answer stored = read(dataset);
        decode(stored).filter(known -> known.publication >= number).isEmpty();
        stored = read(dataset)) {
      survey = survey == null ? take(catalogue, exports, reader) : survey;
      Reference put =
          new Reference(CatalogueNames.survey(dataset), Wire.compress(survey), List.of(), null);
      metadata.submit(
          new SwapReferences(
              UUID.randomUUID().toString(), stored.position(), List.of(put), List.of()));
    }
  }

  private static Survey take(
      Catalogue catalogue, RecordExports exports, RecordExports.Reader reader) {
    RunInfo run =
        exports.begin(
            RecordExports.Group.SURVEYS,
            catalogue.dataset(),
            Wire.encode(catalogue.editions().getFirst()),
            StoredCatalogue.references(catalogue),
            reader);
    return new Survey(
        catalogue.latest().number(),
        catalogue.latest().time(),
        Wire.decode(CommittedJobs.result(run), SourceSurvey.Findings.class).sources());
  }

  private ListReferences.Answer read(String dataset) {
    return metadata.query(new ListReferences(CatalogueNames.survey(dataset), false));
  }

  private static Optional<Survey> decode(ListReferences.Answer stored) {
    return stored.references().stream().findAny().map(it -> Wire.decode(it.value(), Survey.class));
  }
}
