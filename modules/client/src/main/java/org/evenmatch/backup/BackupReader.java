package org.evenmatch.backup;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.zip.CRC32C;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.storage.ObjectStore;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Restores one backup: it sends the state, then the files that the cluster lacks, and commits. */
public final class BackupReader {
  private static final String BYTES = "application/octet-stream";

  /** What a restore did, and how many credentials of sources its backup has. */
  public record Outcome(long copiedFiles, long copiedBytes, int credentials) {}

  private final BackupPlace place;
  private final BackupManifest manifest;

  /** Opens the backup of a number, or for null the latest. */
  public BackupReader(ObjectStore store, @Nullable Long number) throws IOException {
    place = new BackupPlace(store);
    List<BackupPlace.Listed> all = place.manifests();
    if (all.isEmpty()) {
      throw Failure.notFound(
          store
              + " has no complete backup. If it holds copies of nodes' data folders, use 'evenmatch cluster restore'");
    }
    if (all.stream().map(BackupPlace.Listed::cluster).distinct().count() > 1) {
      throw Failure.badInput(
          store
              + " has backups of several clusters; move the others out of "
              + BackupPlace.MANIFESTS);
    }
    List<Long> numbers = all.reversed().stream().map(BackupPlace.Listed::number).toList();
    BackupPlace.Listed chosen =
        all.stream()
            .filter(listed -> number == null || listed.number() == number)
            .findFirst()
            .orElseThrow(
                () ->
                    Failure.notFound(
                        "%s has no backup %d, but only %s".formatted(store, number, numbers)));
    manifest =
        place
            .readSound(chosen)
            .orElseThrow(
                () ->
                    Failure.damaged(
                        "%s in %s is damaged, and nothing was restored; --backup chooses among %s"
                            .formatted(chosen.object().key(), store, numbers)));
  }

  public BackupManifest manifest() {
    return manifest;
  }

  /**
   * Fills an empty cluster, all or nothing. With {@code credentials}, those of sources come too.
   */
  public Outcome restore(Client client, boolean credentials, int parallel) throws IOException {
    JsonNode begun =
        client.json(
            ApiCall.post("restores")
                .with("format", manifest.format())
                .sending(BYTES, manifest.state()));
    String id = begun.required("restore").asString();
    Set<String> missing =
        begun.required("missing").valueStream().map(JsonNode::asString).collect(Collectors.toSet());
    List<String> nodes = begun.required("nodes").valueStream().map(JsonNode::asString).toList();
    Map<String, ObjectStore.Entry> present = place.files(manifest.cluster());
    List<BackupManifest.File> wanted =
        manifest.files().stream().filter(file -> missing.contains(file.name())).toList();
    List<Runnable> uploads = new ArrayList<>();
    for (BackupManifest.File file : wanted) {
      ObjectStore.Entry object = present.get(file.name());
      if (object == null || object.size() != file.size()) {
        throw unusable(file, object == null ? "missing" : "damaged");
      }
      ApiCall call =
          ApiCall.post("restores", id, "file")
              .with("name", file.name())
              .with("size", file.size())
              .with("crc32c", file.crc32c())
              .sending(new CheckedBody(file, object));
      List<String> node =
          nodes.isEmpty() ? nodes : List.of(nodes.get(uploads.size() % nodes.size()));
      uploads.add(() -> client.json(call, node));
    }
    Parallel.run(uploads, parallel);
    client.json(ApiCall.post("restores", id).with("credentials", credentials));
    return new Outcome(
        wanted.size(),
        wanted.stream().mapToLong(BackupManifest.File::size).sum(),
        begun.required("credentials").asInt());
  }

  private Failure unusable(BackupManifest.File file, String how) {
    return Failure.damaged(
        "%s%s in %s is %s, and nothing was restored"
            .formatted(BackupPlace.filesOf(manifest.cluster()), file.name(), place.store(), how));
  }

  /** A file as a body, which breaks off if the file is damaged. */
  private final class CheckedBody implements ApiCall.Body {
    private final BackupManifest.File file;
    private final ObjectStore.Entry object;

    CheckedBody(BackupManifest.File file, ObjectStore.Entry object) {
      this.file = file;
      this.object = object;
    }

    @Override
    public String contentType() {
      return BYTES;
    }

    @Override
    public void writeTo(OutputStream out) throws IOException {
      CRC32C checksum = new CRC32C();
      byte[] buffer = new byte[64 << 10];
      try (InputStream in = Uncheck.get(() -> place.store().open(object))) {
        for (int count; (count = Uncheck.getAsInt(() -> in.read(buffer))) >= 0; ) {
          checksum.update(buffer, 0, count);
          out.write(buffer, 0, count);
        }
      }
      if (checksum.getValue() != file.crc32c()) {
        throw unusable(file, "damaged");
      }
    }
  }
}
