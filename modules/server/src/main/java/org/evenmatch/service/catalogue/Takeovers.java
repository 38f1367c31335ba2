package org.evenmatch.service.catalogue;

import java.util.Objects;
import java.util.UUID;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.publish.EarlyComparison;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/** Compares the entities of an order's next rules with the publications, while those go on. */
public final class Takeovers {
  /** The kind of the runs that {@link #flow} drives. */
  public static final String KIND = "compare";

  /**
   * A comparison with one publication. Its files last until the rules take over or end.
   *
   * @param key what the request keys of its runs start with
   */
  public record Compared(EarlyComparison found, long publication, String key) {}

  /** Either the entities to compare with the latest edition, or a comparison to bring up to it. */
  private record Request(
      Catalogue catalogue, @Nullable FileRef entities, @Nullable Compared compared) {}

  private final FileSource files;
  private final RunClient runs;

  Takeovers(FileSource files, RunClient runs) {
    this.files = files;
    this.runs = runs;
  }

  public static Flow flow(RunInfo run) {
    Request request = Wire.decode(run.input(), Request.class);
    return request.compared != null
        ? request.compared.found.upTo(request.catalogue, request.compared.publication)
        : EarlyComparison.flow(
            Objects.requireNonNull(request.entities), request.catalogue.editions().getFirst());
  }

  /** Null if the publication is as quick without. */
  @Nullable Compared compare(Catalogue catalogue, FileRef entities, String key) {
    EntitySet set = EntitySet.read(files, entities);
    if (set.regroupedSince(
            PublishedEntities.open(files, catalogue.editions().getFirst()).grouping())
        .isPresent()) {
      return null;
    }
    long latest = catalogue.latest().number();
    EarlyComparison found = run(key + " of " + entities.name(), catalogue, latest, entities, null);
    long rows =
        found == null ? set.records() : found.ids().stream().mapToLong(SortedTable::rows).sum();
    return found == null || PublishStages.ROWS_PER_LOOK_UP * rows > set.records()
        ? null
        : new Compared(found, latest, key);
  }

  /** The comparison as it holds for the latest publication, or null if that cannot be told. */
  @Nullable EarlyComparison current(Catalogue catalogue, Compared compared) {
    if (compared.publication == catalogue.latest().number()) {
      return compared.found;
    }
    return compared.publication < catalogue.oldest()
        ? null
        : run(
            compared.key + " since " + compared.publication,
            catalogue,
            compared.publication,
            null,
            compared);
  }

  private @Nullable EarlyComparison run(
      String key,
      Catalogue catalogue,
      long since,
      @Nullable FileRef entities,
      @Nullable Compared compared) {
    Catalogue needed =
        catalogue
            .upTo(catalogue.latest(), catalogue.editions().getFirst())
            .trimBefore(since, files);
    byte[] result =
        runs.runOnReferences(
                key + " with " + catalogue.latest().number() + " " + UUID.randomUUID(),
                KIND,
                catalogue.dataset(),
                StoredCatalogue.references(needed),
                Wire.compress(new Request(needed, entities, compared)))
            .result();
    return result == null ? null : Wire.decode(result, EarlyComparison.class);
  }
}
