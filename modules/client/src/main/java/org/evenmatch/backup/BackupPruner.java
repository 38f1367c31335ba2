package org.evenmatch.backup;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOSupplier;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Parallel;
import org.evenmatch.storage.ObjectStore;

/**
 * Deletes the backups that are not kept. Manifests go before their files, and a file goes only once
 * every kept manifest has been read and lacks it.
 */
record BackupPruner(BackupPlace place, BackupWriter.Settings settings) {
  /**
   * Prunes after a backup.
   *
   * @param manifests that backup's comes first
   * @param present the files that were there before its moment
   */
  void prune(List<BackupPlace.Listed> manifests, Map<String, ObjectStore.Entry> present)
      throws IOException {
    BackupManifest own = place.read(manifests.getFirst()).orElse(null);
    if (own == null) {
      if (place.manifests().stream()
          .anyMatch(other -> other.number() > manifests.getFirst().number())) {
        return;
      }
      throw place.unreadable();
    }
    Set<String> needed = new HashSet<>();
    boolean allRead = true;
    int wanted = Objects.requireNonNull(own.keep());
    long oldest = 1;
    for (BackupPlace.Listed listed : manifests) {
      if (wanted == 0) {
        place.store().delete(listed.object().key());
        continue;
      }
      boolean isOwn = listed.number() == own.number();
      Optional<BackupManifest> manifest = isOwn ? Optional.of(own) : place.read(listed);
      manifest.ifPresent(kept -> kept.files().forEach(file -> needed.add(file.name())));
      allRead &= manifest.isPresent();
      // A manifest that has appeared meanwhile may still be withdrawn.
      if (manifest.isPresent() && (isOwn || own.knows(listed.number())) && --wanted == 0) {
        oldest = listed.number();
      }
    }
    if (allRead) {
      BackupPlace.Listed latest = manifests.getFirst();
      long lowest = oldest;
      deleteAllBut(
          needed, present, () -> hasUnlisted(manifests, latest.cluster(), latest.number(), lowest));
    }
  }

  /**
   * Deletes what failed backups have left, before a backup that is the only one under way.
   *
   * @param strays files that were there before its moment, and that the moment lacks
   */
  void makeRoom(String cluster, long moment, Map<String, ObjectStore.Entry> strays)
      throws IOException {
    if (strays.isEmpty()) {
      return;
    }
    List<BackupPlace.Listed> manifests = place.manifests();
    Set<String> needed = new HashSet<>();
    for (BackupPlace.Listed listed : manifests) {
      Optional<BackupManifest> manifest = place.read(listed);
      if (manifest.isEmpty()) {
        return;
      }
      manifest.get().files().forEach(file -> needed.add(file.name()));
    }
    deleteAllBut(needed, strays, () -> hasUnlisted(manifests, cluster, moment, 1));
  }

  private void deleteAllBut(
      Set<String> needed, Map<String, ObjectStore.Entry> present, IOSupplier<Boolean> inDoubt)
      throws IOException {
    List<Runnable> deletions =
        present.entrySet().stream()
            .filter(file -> !needed.contains(file.getKey()))
            .<Runnable>map(
                file -> () -> Uncheck.run(() -> place.store().delete(file.getValue().key())))
            .toList();
    if (!deletions.isEmpty() && !inDoubt.get()) {
      Parallel.run(deletions, settings.parallel());
    }
  }

  /** Asks by its key for each manifest that the listing lacks, down to a number. */
  private boolean hasUnlisted(
      List<BackupPlace.Listed> manifests, String cluster, long latest, long oldest)
      throws IOException {
    Set<Long> listed =
        manifests.stream().map(BackupPlace.Listed::number).collect(Collectors.toSet());
    for (long number = latest; number >= oldest; number--) {
      if (!listed.contains(number)
          && place.store().find(BackupPlace.manifestKey(cluster, number)).isPresent()) {
        return true;
      }
    }
    return false;
  }
}
