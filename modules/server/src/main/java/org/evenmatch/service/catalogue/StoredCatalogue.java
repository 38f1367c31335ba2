package org.evenmatch.service.catalogue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.evenmatch.base.Wire;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.BackupTable;
import org.evenmatch.metadata.IdGaps;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.Reference;
import org.evenmatch.metadata.reference.CatalogueNames;
import org.evenmatch.metadata.reference.ListReferences;
import org.evenmatch.metadata.reference.SwapReferences;
import org.jspecify.annotations.Nullable;

/**
 * A catalogue as the log holds it: one reference whose value is the {@link Catalogue}, and one for
 * each of its {@link Catalogue#files files}, which keeps all that the file lists. An edition's
 * reference also keeps its job's snapshot.
 *
 * @param cluster the id that the cluster had when the catalogue last changed, or empty if a restore
 *     has come since
 * @param seen the position of the references at which it was read
 * @param sealed the earliest time that the next publication could then have
 */
record StoredCatalogue(Catalogue catalogue, @Nullable String cluster, long seen, long sealed) {

  private record Head(String cluster, Catalogue catalogue) {}

  /**
   * A catalogue with what its new files list.
   *
   * @param pin that of a new edition's snapshot, unless it is its job's
   */
  record Next(Catalogue catalogue, Map<FileRef, List<FileRef>> newFiles, @Nullable String pin) {
    Next(Catalogue catalogue, Map<FileRef, List<FileRef>> newFiles) {
      this(catalogue, newFiles, null);
    }

    Next(Catalogue catalogue) {
      this(catalogue, Map.of());
    }
  }

  static ListReferences query(String dataset) {
    NameRules.checkBatch(dataset, null);
    return new ListReferences(CatalogueNames.head(dataset), false);
  }

  /** The data sets that have ever had a publication. */
  static List<String> datasets(Metadata metadata) {
    return metadata.query(new ListReferences(CatalogueNames.PREFIX, false)).references().stream()
        .map(reference -> CatalogueNames.datasetOf(reference.name()))
        .distinct()
        .toList();
  }

  /** Reads the answer to a {@link #query}. */
  static StoredCatalogue of(String dataset, ListReferences.Answer found) {
    if (found.references().isEmpty()) {
      return new StoredCatalogue(Catalogue.empty(dataset), null, found.position(), found.sealed());
    }
    Head head = Wire.decode(found.references().getFirst().value(), Head.class);
    // A cluster that was put back to its empty start can take its own backup, under its old id.
    String cluster = found.restored() ? "" : head.cluster();
    return new StoredCatalogue(head.catalogue(), cluster, found.position(), found.sealed());
  }

  /**
   * The catalogue to change. A restore or a recovery gives the cluster another id, and may have
   * lost publications whose numbers users hold, so numbers then skip ahead.
   */
  Catalogue toChange(Cluster now) {
    boolean wentBack =
        cluster == null
            ? now.metadata().query(new BackupTable.WentBack())
            : !cluster.equals(now.id());
    return wentBack
        ? catalogue.skipping(IdGaps.publicationsAfter(catalogue.lastNumber()))
        : catalogue;
  }

  /** The name under which changes to the catalogue are ordered. */
  static String scope(String dataset) {
    return "catalogue " + dataset;
  }

  /** The id under which an edition's snapshot is pinned. */
  static String pin(String dataset, Catalogue.Kept edition) {
    return Reference.pin(name(dataset, edition.file()));
  }

  /** The references that keep a catalogue's files. The latest edition's comes first. */
  static List<String> references(Catalogue catalogue) {
    return catalogue.files().stream().map(file -> name(catalogue.dataset(), file)).toList();
  }

  /** The swap that replaces this catalogue, unless another has. */
  SwapReferences swapFor(Next next, String cluster) {
    String dataset = catalogue.dataset();
    List<Reference> puts = new ArrayList<>();
    puts.add(
        new Reference(
            CatalogueNames.head(dataset),
            Wire.compress(new Head(cluster, next.catalogue())),
            List.of(),
            null));
    Map<FileRef, String> pins = new HashMap<>();
    next.catalogue()
        .editions()
        .forEach(
            kept -> pins.put(kept.file(), Objects.requireNonNullElse(next.pin, kept.job().id())));
    // A file that the catalogue does not name gets no reference, as nothing would remove it.
    Set<FileRef> staying = Set.copyOf(next.catalogue().files());
    for (FileRef file : staying) {
      List<FileRef> listed = next.newFiles().get(file);
      if (listed != null) {
        puts.add(
            new Reference(
                name(dataset, file),
                new byte[0],
                listed.stream().map(FileRef::name).toList(),
                pins.get(file)));
      }
    }
    List<String> removals =
        catalogue.files().stream()
            .filter(file -> !staying.contains(file))
            .map(file -> name(dataset, file))
            .toList();
    Long time = isPublishedBy(next) ? next.catalogue().latest().time() : null;
    return new SwapReferences(UUID.randomUUID().toString(), seen, puts, removals, time);
  }

  /** Whether the next catalogue has a new publication. */
  boolean isPublishedBy(Next next) {
    return next.catalogue().hasPublications()
        && next.catalogue().latest().number() > catalogue.lastNumber();
  }

  private static String name(String dataset, FileRef file) {
    return CatalogueNames.files(dataset) + file.name();
  }
}
