package org.evenmatch.backup;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Json;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.json.JsonMapper;

/**
 * What one backup consists of. It is stored as gzipped JSON, whose checksum covers all of it.
 *
 * @param version that of this layout, and of the keys in a {@link BackupPlace}
 * @param number rises with the moments of one cluster
 * @param format the version of {@code state}, which only nodes read
 * @param earlier the numbers of the backups that its writer found in the place; null before 0.7.0
 * @param keep how many backups the place keeps; null before 0.7.0, or if that was not known
 * @param epoch tells its moment from another of the same number; null before 0.7.0
 */
public record BackupManifest(
    int version,
    String cluster,
    long number,
    String time,
    int format,
    byte[] state,
    List<File> files,
    @Nullable List<Long> earlier,
    @Nullable Integer keep,
    @Nullable String epoch) {
  static final int VERSION = 1;

  static final JsonMapper MAPPER = Json.builder().build();

  /** A stored file, with the {@linkplain ObjectStore.Entry tag} that it had when it was checked. */
  public record File(String name, int size, long crc32c, @Nullable String tag) {}

  private record Head(int version) {}

  public long bytes() {
    return files.stream().mapToLong(File::size).sum();
  }

  /** Whether its writer knew of another backup, and so leaves it whole or deletes it whole. */
  boolean knows(long other) {
    return earlier != null && earlier.contains(other);
  }

  /** The leader packs a state with a checksum, so this finds damage on all of its way. */
  static boolean isSound(byte[] state) {
    Compression.load();
    try (InputStream plain = new FrameParts(List.of(state)).open()) {
      return plain.transferTo(OutputStream.nullOutputStream()) > 0;
    } catch (IOException _) {
      return false;
    }
  }

  BackupManifest withoutState() {
    return new BackupManifest(
        version, cluster, number, time, format, new byte[0], files, earlier, keep, epoch);
  }

  void writeTo(OutputStream out) throws IOException {
    try (OutputStream packed = new GZIPOutputStream(out, 1 << 16)) {
      Json.write(this, packed);
    }
  }

  /** Empty if the bytes are damaged. Throws BAD_INPUT for a version of a later release. */
  static Optional<BackupManifest> decode(byte[] stored) {
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(stored))) {
      byte[] json = in.readAllBytes();
      int version = MAPPER.readValue(json, Head.class).version();
      if (version != VERSION) {
        throw Failure.badInput(
            "the backup has version " + version + ", which needs a later release of Evenmatch");
      }
      return Optional.of(MAPPER.readValue(json, BackupManifest.class));
    } catch (IOException | JacksonException _) {
      return Optional.empty();
    }
  }
}
