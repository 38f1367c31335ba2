package org.evenmatch.service.catalogue.legacy;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.legacy.LastMembersFlow;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.CommittedJobs;
import org.evenmatch.store.FileStore;
import org.evenmatch.task.Flow;

/** Gives an edition from before format 7 the last members of its retired ids. */
public final class OlderEditions {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "successors";

  private final FileStore store;
  private final RunClient runs;

  public OlderEditions(FileStore store, RunClient runs) {
    this.store = store;
    this.runs = runs;
  }

  public static Flow flow(RunInfo run) {
    return Wire.decode(run.input(), LastMembersFlow.class);
  }

  /**
   * The layer that the latest edition lacks, if any. Its files last until the run is discarded.
   *
   * @param references those that keep the catalogue's files
   * @param runKeys takes the key of the run
   */
  public Optional<FileRef> lackedLayer(
      Catalogue catalogue, List<String> references, Set<String> runKeys) {
    if (!catalogue.hasPublications()
        || PublishedEntities.open(store, catalogue.editions().getFirst()).hasLastMembers()) {
      return Optional.empty();
    }
    Catalogue.Kept edition = catalogue.editions().getFirst();
    List<PublicationInfo> history =
        catalogue.publications().reversed().stream()
            .takeWhile(this::hasChanges)
            .toList()
            .reversed();
    String key =
        "%s of %s as %d".formatted(KIND, edition.file().name(), catalogue.latest().number());
    runKeys.add(key);
    RunInfo run =
        runs.runOnReferences(
            key,
            KIND,
            catalogue.dataset(),
            references,
            Wire.encode(new LastMembersFlow(edition, history)));
    return Optional.of(Wire.decode(CommittedJobs.result(run), FileRef.class));
  }

  private boolean hasChanges(PublicationInfo publication) {
    return !store.check(List.of(publication.changes())).anyDestroyed()
        && !store.check(PublishedChanges.Step.of(store, publication).rows().files()).anyDestroyed();
  }
}
