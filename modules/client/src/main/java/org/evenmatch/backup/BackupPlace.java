package org.evenmatch.backup;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileNames;
import org.evenmatch.storage.ObjectStore;

/**
 * The keys of the backups in a store. Every key has its cluster's id in it, so no cluster can
 * replace or delete another's objects.
 */
record BackupPlace(ObjectStore store) {
  static final String MANIFESTS = "manifests/";

  private static final String MANIFEST = ".json.gz";
  private static final String CLAIM = ".claim";

  /** A manifest or a claim as its key describes it. */
  record Listed(long number, String cluster, ObjectStore.Entry object) {}

  static String manifestKey(String cluster, long number) {
    return key(cluster, number, MANIFEST);
  }

  /** A claim names the files of a manifest that is about to be written. */
  static String claimKey(String cluster, long number) {
    return key(cluster, number, CLAIM);
  }

  private static String key(String cluster, long number, String ending) {
    return String.format(Locale.ROOT, "%s%08d-%s%s", MANIFESTS, number, cluster, ending);
  }

  static String filesOf(String cluster) {
    return "files/" + cluster + "/";
  }

  /** The latest comes first. */
  List<Listed> manifests() throws IOException {
    return manifestsWith(List.of());
  }

  /** The same, from a listing that has these keys. */
  List<Listed> manifestsWith(List<String> keys) throws IOException {
    return list(MANIFEST, keys);
  }

  List<Listed> claims() throws IOException {
    return list(CLAIM, List.of());
  }

  private List<Listed> list(String ending, List<String> keys) throws IOException {
    Pattern pattern = Pattern.compile(MANIFESTS + "([0-9]{1,18})-([^/]+)" + Pattern.quote(ending));
    List<Listed> found = new ArrayList<>();
    for (ObjectStore.Entry object : store.listWith(MANIFESTS, keys)) {
      Matcher key = pattern.matcher(object.key());
      if (key.matches()) {
        found.add(new Listed(Long.parseLong(key.group(1)), key.group(2), object));
      }
    }
    found.sort(Comparator.comparingLong(Listed::number).reversed());
    return found;
  }

  /** Empty if the manifest is damaged or has gone. */
  Optional<BackupManifest> read(Listed manifest) throws IOException {
    try (InputStream in = store.open(manifest.object())) {
      return BackupManifest.decode(in.readAllBytes());
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  /** The same, and empty if its state is damaged. */
  Optional<BackupManifest> readSound(Listed manifest) throws IOException {
    return read(manifest).filter(found -> BackupManifest.isSound(found.state()));
  }

  /** Whether it has not been deleted since it was listed. */
  boolean has(Listed manifest) throws IOException {
    return store.find(manifest.object().key()).isPresent();
  }

  /** Whether an object is that file. Unless it must be read, an unchanged tag suffices. */
  boolean holds(ObjectStore.Entry object, BackupManifest.File file, boolean read) {
    return object.size() == file.size()
        && ((!read && file.tag() != null && file.tag().equals(object.tag()))
            || store.hasChecksum(object, file.crc32c()));
  }

  /** Fails unless a restore would find all files of a backup. */
  void requireFiles(BackupManifest manifest) throws IOException {
    String folder = filesOf(manifest.cluster());
    store.listWith(folder, manifest.files().stream().map(file -> folder + file.name()).toList());
  }

  /** A cluster's files, by their names in the cluster. */
  Map<String, ObjectStore.Entry> files(String cluster) throws IOException {
    Map<String, ObjectStore.Entry> files = new HashMap<>();
    for (ObjectStore.Entry object : store.list(filesOf(cluster))) {
      files.put(object.key().substring(filesOf(cluster).length()), object);
    }
    files.keySet().removeIf(name -> !FileNames.isValid(name));
    return files;
  }

  Failure unreadable() {
    return Failure.notNow(
        "the latest manifest at " + store + " cannot be read back; run the backup again");
  }
}
