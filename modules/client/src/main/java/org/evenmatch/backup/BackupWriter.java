package org.evenmatch.backup;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.client.ReadHold;
import org.evenmatch.files.FileNames;
import org.evenmatch.storage.ObjectStore;
import org.jspecify.annotations.Nullable;

/**
 * Makes one backup: it copies the files that the place lacks, writes the manifest, and then deletes
 * what no kept backup needs.
 *
 * <p>Several writers need no lock. A writer lists the place <em>before</em> it takes its moment,
 * and deletes only files of that listing. Such a file lived before the moment, so if the moment
 * lacks it, all later moments do too. Only a writer with an earlier moment can thus lose a file.
 * That writer then finds a later manifest, which has all that its own caller asked for, and
 * withdraws, unless the later writer knew of its manifest from the start.
 *
 * <p>So the latest manifest is final, and any writer may report it.
 */
public final class BackupWriter {
  /**
   * What a backup did.
   *
   * @param manifest the latest backup at the place, which may be that of a later writer
   * @param repaired the files of earlier backups that were missing or damaged, and were copied
   *     again
   * @param warnings about the earlier backups
   */
  public record Outcome(
      BackupManifest manifest,
      long copiedFiles,
      long copiedBytes,
      List<String> repaired,
      List<String> warnings) {}

  /**
   * How to make a backup.
   *
   * @param keep how many backups stay, with this one; null for as many as last time
   * @param verify whether to read files back although their tags show no change
   */
  public record Settings(@Nullable Integer keep, boolean verify, int parallel) {}

  private record Offered(String name, int size, List<String> nodes) {}

  private record Moment(
      String backup,
      long number,
      String epoch,
      boolean alone,
      String time,
      int format,
      byte[] state,
      List<Offered> files) {}

  private static final int USUALLY_KEPT = 2;
  private static final int FIRST_WITH_EPOCHS = 7;

  private final Client client;
  private final ObjectStore store;
  private final BackupPlace place;
  private final Settings settings;
  private final String cluster;
  private final Map<String, BackupManifest.File> checked = new HashMap<>();
  private final Set<String> repaired = ConcurrentHashMap.newKeySet();
  private final List<String> warnings = new ArrayList<>();
  private final AtomicLong copiedFiles = new AtomicLong();
  private final AtomicLong copiedBytes = new AtomicLong();

  private BackupWriter(Client client, ObjectStore store, Settings settings) {
    this.client = client;
    this.store = store;
    this.settings = settings;
    place = new BackupPlace(store);
    cluster = client.cluster();
  }

  public static Outcome write(Client client, ObjectStore store, Settings settings)
      throws IOException {
    return new BackupWriter(client, store, settings).run();
  }

  private Outcome run() throws IOException {
    List<BackupPlace.Listed> earlier = place.manifests();
    requireOwn(earlier);
    Integer stated = null;
    boolean isKeepLost = false;
    BackupManifest latest = null;
    for (BackupPlace.Listed listed : earlier) {
      BackupManifest old = place.read(listed).orElse(null);
      if (old != null) {
        old.files().forEach(file -> checked.putIfAbsent(file.name(), file));
        latest = latest == null ? old : latest;
        stated = stated == null ? old.keep() : stated;
      } else {
        isKeepLost |= stated == null && place.has(listed);
      }
    }
    int usual = Math.max(USUALLY_KEPT, Objects.requireNonNullElse(stated, earlier.size()));
    Integer keep = settings.keep();
    if (keep == null && isKeepLost) {
      warnings.add(
          "a damaged manifest in %s said how many backups to keep, so none is deleted until --keep is given"
              .formatted(store));
    } else if (keep == null) {
      keep = usual;
    }
    Map<String, ObjectStore.Entry> present = place.files(cluster);
    List<IORunnable> leftovers =
        new ArrayList<>(store.unfinishedWrites(BackupPlace.filesOf(cluster)));
    leftovers.addAll(store.unfinishedWrites(BackupPlace.MANIFESTS));

    Moment moment = client.call(momentAfter(latest), answer -> soundMoment(answer.body()));
    String key = BackupPlace.manifestKey(cluster, moment.number());
    BackupManifest manifest;
    try (var _ = new ReadHold(client, "backups", moment.backup())) {
      requireLater(moment, earlier);
      try {
        if (moment.alone()) {
          Map<String, ObjectStore.Entry> strays = new HashMap<>(present);
          moment.files().forEach(file -> strays.remove(file.name()));
          strays.keySet().removeAll(checked.keySet());
          new BackupPruner(place, settings).makeRoom(cluster, moment.number(), strays);
          leftovers.forEach(Uncheck::run);
          leftovers.clear();
        }
        manifest = copyAll(moment, present, earlier, keep);
        place.requireFiles(manifest);
        commit(moment, manifest, key);
      } catch (IOException | UncheckedIOException | Failure e) {
        Optional<BackupManifest> later = laterThan(moment, place.manifests());
        if (later.isEmpty()) {
          throw e;
        }
        return outcome(later.get());
      }
    }

    // Of two writers that each write and then look, at least one sees the other.
    List<BackupPlace.Listed> all = listAfter(moment, key);
    if (!all.stream().allMatch(this::isOwn) || !isKnownToAllLater(moment, all)) {
      store.delete(key);
    }
    requireOwn(all);
    if (all.getFirst().number() > moment.number()) {
      return outcome(laterThan(moment, place.manifests()).orElseThrow(place::unreadable));
    }
    warnings.addAll(new BackupPruner(place, settings).prune(all, present));
    leftovers.forEach(Uncheck::run);
    return outcome(manifest);
  }

  private static Moment soundMoment(InputStream answer) throws IOException {
    Moment moment = BackupManifest.MAPPER.readValue(answer.readAllBytes(), Moment.class);
    if (!BackupManifest.isSound(moment.state())) {
      throw Failure.notNow("the cluster's metadata was damaged on its way; run the backup again");
    }
    return moment;
  }

  /** The condition goes in a form, as nodes that await their upgrade refuse it in a query. */
  static ApiCall momentAfter(@Nullable BackupManifest latest) {
    ApiCall call = ApiCall.post("backups");
    return latest == null
        ? call
        : call.with("after", latest.number())
            .with("epoch", latest.format() < FIRST_WITH_EPOCHS ? "none" : latest.epoch())
            .asForm();
  }

  /**
   * A listing that shows this writer's manifest, or a later one whose writer may have deleted it.
   */
  private List<BackupPlace.Listed> listAfter(Moment moment, String key) throws IOException {
    List<BackupPlace.Listed> all = place.manifests();
    return all.stream().anyMatch(listed -> listed.number() >= moment.number())
        ? all
        : place.manifestsWith(List.of(key));
  }

  /**
   * Writes the manifest only once nothing but a later one can take it back. After the hold has
   * lapsed, another writer may take this one's files for those of a failure. So they are claimed in
   * the place, and the hold must have lasted until then.
   */
  private void commit(Moment moment, BackupManifest manifest, String key) throws IOException {
    String claim = BackupPlace.claimKey(cluster, moment.number());
    store.write(claim, manifest.withoutState()::writeTo);
    try {
      requireOwn(place.claims());
      requireOwn(place.manifests());
      requireHeld(moment);
      store.write(key, manifest::writeTo);
    } finally {
      store.delete(claim);
    }
  }

  private void requireHeld(Moment moment) {
    try {
      client.json(ApiCall.post("backups", moment.backup()));
    } catch (Failure failure) {
      throw new Failure(
          Failure.Kind.NOT_NOW, failure.getMessage() + "; run the backup again", failure);
    }
  }

  /** A damaged manifest is no reason to give up a sound one. */
  private boolean isKnownToAllLater(Moment moment, List<BackupPlace.Listed> all)
      throws IOException {
    for (BackupPlace.Listed listed : all) {
      if (listed.number() > moment.number()) {
        BackupManifest later = place.read(listed).orElse(null);
        if (later == null ? !place.has(listed) : !later.knows(moment.number())) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean isOwn(BackupPlace.Listed manifest) {
    return manifest.cluster().equals(cluster);
  }

  private void requireOwn(List<BackupPlace.Listed> manifests) {
    for (BackupPlace.Listed manifest : manifests) {
      if (!isOwn(manifest)) {
        throw Failure.badInput(
            "%s has the backups of cluster %s, and this is cluster %s; give each cluster, also a restored or recovered one, a place of its own"
                .formatted(store, manifest.cluster(), cluster));
      }
    }
  }

  /** The cluster was not asked about a manifest that cannot be read. */
  private void requireLater(Moment moment, List<BackupPlace.Listed> earlier) {
    if (!earlier.isEmpty() && earlier.getFirst().number() >= moment.number()) {
      throw Failure.badInput(
          store
              + " has a backup from a later state than the cluster has now; restore that backup, or back up to another place");
    }
  }

  private Optional<BackupManifest> laterThan(Moment moment, List<BackupPlace.Listed> manifests)
      throws IOException {
    Optional<BackupManifest> later =
        !manifests.isEmpty()
                && isOwn(manifests.getFirst())
                && manifests.getFirst().number() > moment.number()
            ? place.readSound(manifests.getFirst())
            : Optional.empty();
    if (later.isPresent()) {
      place.requireFiles(later.get());
    }
    return later;
  }

  private BackupManifest copyAll(
      Moment moment,
      Map<String, ObjectStore.Entry> present,
      List<BackupPlace.Listed> earlier,
      @Nullable Integer keep) {
    try {
      List<BackupManifest.File> files =
          Parallel.compute(
              moment.files(),
              settings.parallel(),
              file -> Uncheck.get(() -> secure(moment, file, present.get(file.name()))));
      return new BackupManifest(
          BackupManifest.VERSION,
          cluster,
          moment.number(),
          moment.time(),
          moment.format(),
          moment.state(),
          files,
          earlier.stream().map(BackupPlace.Listed::number).toList(),
          keep,
          moment.epoch());
    } catch (Failure failure) {
      // The hold has lapsed, which a new backup cures.
      throw failure.kind() == Failure.Kind.NOT_FOUND
          ? Failure.notNow(failure.getMessage() + "; run the backup again")
          : failure;
    }
  }

  private BackupManifest.File secure(Moment moment, Offered file, ObjectStore.@Nullable Entry there)
      throws IOException {
    BackupManifest.File known = checked.get(file.name());
    if (there != null && there.size() == file.size()) {
      // An interrupted backup's files are in no manifest.
      long expected =
          known != null
              ? known.crc32c()
              : client.json(about(moment, file, "checksum")).required("crc32c").asLong();
      String tag = known == null ? null : known.tag();
      if (place.holds(
          there,
          new BackupManifest.File(file.name(), file.size(), expected, tag),
          settings.verify())) {
        return new BackupManifest.File(file.name(), file.size(), expected, there.tag());
      }
    }
    if (known != null) {
      repaired.add(file.name());
    }
    return copy(moment, file);
  }

  private BackupManifest.File copy(Moment moment, Offered file) throws IOException {
    CRC32C checksum = new CRC32C();
    ObjectStore.Entry written =
        store.write(
            BackupPlace.filesOf(cluster) + FileNames.checked(file.name()),
            out ->
                client.download(
                    about(moment, file, "file"),
                    file.nodes(),
                    Client.Sink.of(new CheckedOutputStream(out, checksum))));
    if (written.size() != file.size()) {
      throw Failure.damaged(
          "file %s has %d bytes at %s, and should have %d"
              .formatted(file.name(), written.size(), store, file.size()));
    }
    // A store that gives tags has compared the bytes with their MD5.
    if (written.tag() == null && !store.hasChecksum(written, checksum.getValue())) {
      throw Failure.notNow(
          "file %s cannot be read back from %s; run the backup again"
              .formatted(file.name(), store));
    }
    copiedFiles.incrementAndGet();
    copiedBytes.addAndGet(file.size());
    return new BackupManifest.File(file.name(), file.size(), checksum.getValue(), written.tag());
  }

  private static ApiCall about(Moment moment, Offered file, String what) {
    return ApiCall.get("backups", moment.backup(), what).with("name", file.name());
  }

  private Outcome outcome(BackupManifest manifest) {
    return new Outcome(
        manifest,
        copiedFiles.get(),
        copiedBytes.get(),
        repaired.stream().sorted().toList(),
        warnings);
  }
}
