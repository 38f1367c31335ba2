package org.evenmatch.service.catalogue;

import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.history.RewoundFlow;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.catalogue.read.Editions;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileSource;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.PinnedSnapshot;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.service.ReadLeases;
import org.evenmatch.service.RecordExports;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/** Keeps a publication for a read of its tables, through later publications and a trim. */
public final class HeldPublications {
  /** A hold, and the publication as it keeps it. */
  public record Held(String export, CatalogueReader reader) {}

  private record Rewinding(Catalogue catalogue, long number) {}

  private final Metadata metadata;
  private final RecordExports exports;
  private final ReadLeases leases;
  private final Publications publications;

  public HeldPublications(
      Metadata metadata, RunClient runs, ReadLeases leases, Publications publications) {
    this.metadata = metadata;
    exports = new RecordExports(metadata, runs, leases, publications.files());
    this.leases = leases;
    this.publications = publications;
  }

  /** Holds a publication, and its changes since another or since 0. */
  public Held hold(CatalogueReader publication, long since, RecordExports.Reader reader) {
    Catalogue needed = publication.needed(since);
    RunInfo run =
        exports.hold(
            needed.dataset(), Wire.compress(needed), StoredCatalogue.references(needed), reader);
    return new Held(
        run.id(), new CatalogueReader(publications, needed, publication.info().number()));
  }

  /** The flow of a run of the kind {@link RecordExports#REWIND}. */
  public static Flow flow(RunInfo run) {
    Rewinding request = Wire.decode(run.input(), Rewinding.class);
    return RewoundFlow.ofEdition(request.catalogue, request.number);
  }

  /**
   * The same publication, with its records. If they are archived, that takes a run and two holds.
   *
   * @param atEnd takes what must be done once the read has ended
   */
  public CatalogueReader withRecords(
      CatalogueReader publication, RecordExports.Reader reader, Consumer<Runnable> atEnd) {
    if (publication.isWhole()) {
      return publication;
    }
    Catalogue needed = publication.forMerging(null, null, List.of());
    keep(publication, reader, atEnd);
    byte[] input = Wire.compress(new Rewinding(needed, publication.info().number()));
    RunInfo run =
        exports.begin(
            RecordExports.Group.REWOUND,
            needed.dataset(),
            input,
            StoredCatalogue.references(needed),
            reader);
    renew(run.id(), reader, atEnd);
    Editions ofRun =
        new Editions() {
          @Override
          public FileSource files() {
            return publications.files();
          }

          @Override
          public Snapshot snapshot(String dataset, Catalogue.Kept edition) {
            return edition.snapshot(files(), metadata.query(new PinnedSnapshot(run.id())));
          }
        };
    Catalogue.Kept edition = Wire.decode(CommittedJobs.result(run), Catalogue.Kept.class);
    return new CatalogueReader(ofRun, needed.upTo(publication.info(), edition), null);
  }

  /** Holds a publication until its reader has run what {@code atEnd} is given. */
  public void keep(
      CatalogueReader publication, RecordExports.Reader reader, Consumer<Runnable> atEnd) {
    renew(hold(publication, 0, reader).export, reader, atEnd);
  }

  private void renew(String id, RecordExports.Reader reader, Consumer<Runnable> atEnd) {
    ReadLeases.Renewal renewal = leases.renew(id, reader.name());
    atEnd.accept(
        () -> {
          renewal.close();
          leases.releaseSoon(id, reader.name());
        });
  }

  /** Renews a hold. Empty if it has lapsed, or is none of this data set. */
  public Optional<CatalogueReader> find(
      String export, @Nullable String reader, String dataset, long publication) {
    if (!export.startsWith(RecordExports.READ + "-")) {
      throw Failure.notFound("there is no export " + export);
    }
    RunInfo run;
    try {
      run = leases.hold(export, reader, true);
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.NOT_FOUND) {
        throw failure;
      }
      return Optional.empty();
    }
    return Optional.of(run)
        .filter(held -> held.dataset().equals(dataset))
        .map(
            held ->
                new CatalogueReader(
                    publications, Wire.decode(held.input(), Catalogue.class), publication));
  }
}
