package org.evenmatch.backup;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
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
import org.jspecify.annotations.Nullable;

/**
 * Deletes the backups that are not kept. Manifests go before their files, and a file goes only once
 * every kept manifest has been read and lacks it. A backup takes an older one's place only if it is
 * final and would restore.
 */
record BackupPruner(BackupPlace place, BackupWriter.Settings settings) {
  /**
   * Prunes after a backup, and returns a warning for each kept one that would not restore.
   *
   * @param manifests that backup's comes first
   * @param present the files that were there before its moment
   */
  List<String> prune(List<BackupPlace.Listed> manifests, Map<String, ObjectStore.Entry> present)
      throws IOException {
    BackupPlace.Listed latest = manifests.getFirst();
    BackupManifest own = place.readSound(latest).orElse(null);
    if (own == null) {
      if (place.manifests().stream().anyMatch(other -> other.number() > latest.number())) {
        return List.of();
      }
      throw place.unreadable();
    }
    // Each file of a kept backup, and whether it is sound.
    Map<String, Boolean> needed = new HashMap<>();
    own.files().forEach(file -> needed.put(file.name(), true));
    // A writer withdraws its manifest if a later one did not know of it.
    Set<Long> settled = new HashSet<>(Objects.requireNonNull(own.earlier()));
    List<String> warnings = new ArrayList<>();
    boolean allRead = true;
    int wanted = Objects.requireNonNullElse(own.keep(), Integer.MAX_VALUE) - 1;
    long oldest = wanted == 0 ? own.number() : 1;
    for (BackupPlace.Listed listed : manifests.subList(1, manifests.size())) {
      if (wanted == 0) {
        place.store().delete(listed.object().key());
        continue;
      }
      BackupManifest kept = place.read(listed).orElse(null);
      allRead &= kept != null;
      String flaw = kept == null ? "its manifest is damaged" : check(kept, present, needed);
      boolean isFinal = settled.contains(listed.number());
      if (isFinal && flaw == null && --wanted == 0) {
        oldest = listed.number();
      } else if (isFinal && flaw != null && place.has(listed)) {
        warnings.add(
            "backup %d in %s would not restore, and does not count among those kept: %s"
                .formatted(listed.number(), place.store(), flaw));
      }
      if (kept != null && kept.earlier() != null) {
        settled.retainAll(new HashSet<>(kept.earlier()));
      }
    }
    if (allRead) {
      long lowest = oldest;
      deleteAllBut(
          needed.keySet(),
          present,
          () -> hasUnlisted(manifests, latest.cluster(), latest.number(), lowest));
    }
    for (BackupPlace.Listed claim : place.claims()) {
      if (claim.number() < latest.number() && claim.cluster().equals(latest.cluster())) {
        place.store().delete(claim.object().key());
      }
    }
    return warnings;
  }

  /**
   * Checks the files that are not yet known. Returns what is wrong with the backup, if anything.
   */
  private @Nullable String check(
      BackupManifest backup, Map<String, ObjectStore.Entry> present, Map<String, Boolean> known) {
    List<BackupManifest.File> others =
        backup.files().stream().filter(file -> !known.containsKey(file.name())).toList();
    List<Boolean> sound =
        Parallel.compute(
            others,
            settings.parallel(),
            file -> Uncheck.get(() -> isSound(backup.cluster(), file, present.get(file.name()))));
    for (int i = 0; i < others.size(); i++) {
      known.put(others.get(i).name(), sound.get(i));
    }
    if (!BackupManifest.isSound(backup.state())) {
      return "its metadata is damaged";
    }
    return backup.files().stream()
        .filter(file -> !known.getOrDefault(file.name(), false))
        .map(file -> file.name() + " is missing, damaged or cannot be read")
        .findFirst()
        .orElse(null);
  }

  private boolean isSound(
      String cluster, BackupManifest.File file, ObjectStore.@Nullable Entry listed)
      throws IOException {
    ObjectStore.Entry object =
        listed != null
            ? listed
            : place.store().find(BackupPlace.filesOf(cluster) + file.name()).orElse(null);
    return object != null && place.holds(object, file, settings.verify());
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
    List<BackupPlace.Listed> keepers = new ArrayList<>(manifests);
    // A claim that has gone by now has become a manifest, which is asked for afterwards.
    for (long number = manifests.isEmpty() ? 1 : manifests.getFirst().number() + 1;
        number < moment;
        number++) {
      ObjectStore.Entry claim =
          place.store().find(BackupPlace.claimKey(cluster, number)).orElse(null);
      if (claim != null) {
        keepers.add(new BackupPlace.Listed(number, cluster, claim));
      }
    }
    Set<String> needed = new HashSet<>();
    for (BackupPlace.Listed listed : keepers) {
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
