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

  private static final Pattern MANIFEST =
      Pattern.compile(MANIFESTS + "([0-9]{1,18})-([^/]+)\\.json\\.gz");

  /** A manifest as its key describes it. */
  record Listed(long number, String cluster, ObjectStore.Entry object) {}

  static String manifestKey(String cluster, long number) {
    return String.format(Locale.ROOT, "%s%08d-%s.json.gz", MANIFESTS, number, cluster);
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
    List<Listed> found = new ArrayList<>();
    for (ObjectStore.Entry object : store.listWith(MANIFESTS, keys)) {
      Matcher key = MANIFEST.matcher(object.key());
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
