package org.evenmatch.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.service.Entities;
import org.evenmatch.service.backup.Backups;
import org.evenmatch.service.backup.Restores;

/** Backups and restores. The caller carries all bytes, so no request names a path or a host. */
final class BackupRoutes {
  private static final String BACKUP = "/v1/backups/{backup}";
  private static final String RESTORE = "/v1/restores/{restore}";

  private final Api.Services services;
  private final Backups backups;
  private final Restores restores;

  BackupRoutes(Api.Services services) {
    this.services = services;
    backups = new Backups(services.cluster(), services.store(), () -> services.stages().isIdle());
    restores = new Restores(services.cluster(), services.store());
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/backups", Rights.OPERATORS, this::open).taking("after", "epoch"),
        Route.post(BACKUP, Rights.OPERATORS, this::renew),
        Route.delete(BACKUP, Rights.OPERATORS, this::close),
        Route.get(BACKUP + "/file", Rights.READERS, this::file).taking("name", "resume"),
        Route.get(BACKUP + "/checksum", Rights.READERS, this::checksum).taking("name"),
        Route.post("/v1/restores", Rights.OPERATORS, this::begin).taking("format"),
        Route.post(RESTORE + "/file", Rights.OPERATORS, this::add).taking("name", "size", "crc32c"),
        Route.post(RESTORE, Rights.OPERATORS, this::finish).taking("credentials"));
  }

  private Object open(ApiRequest request) throws IOException {
    if (request.isTypedAsForm()) {
      request.readForm();
    }
    long after = request.optional("after") == null ? 0 : whole(request, "after", Long.MAX_VALUE);
    return backups.open(after, request.optional("epoch"));
  }

  private Object renew(ApiRequest request) {
    backups.renew(request.variable("backup"));
    return Map.of("backup", request.variable("backup"));
  }

  private Object close(ApiRequest request) {
    backups.close(request.variable("backup"));
    return Map.of("backup", request.variable("backup"));
  }

  private Download file(ApiRequest request) {
    FileRef file = find(request);
    return new Download(
        "application/octet-stream",
        ResumedStream.from(
            request.optional("resume"),
            out -> {
              // It holds one block at a time.
              request.takeSmallShare();
              copy(file, out);
            }));
  }

  private Object checksum(ApiRequest request) throws IOException {
    request.takeSmallShare();
    FileRef file = find(request);
    CRC32C checksum = new CRC32C();
    copy(file, new CheckedOutputStream(OutputStream.nullOutputStream(), checksum));
    return Map.of("crc32c", checksum.getValue());
  }

  /** Nobody may read an old job's entities again, so their loss would fail every backup. */
  private void copy(FileRef file, OutputStream out) throws IOException {
    try {
      backups.copy(file, out);
    } catch (Failure lost) {
      if (lost.kind() != Failure.Kind.DAMAGED || !file.name().startsWith(Entities.KIND + "-")) {
        throw lost;
      }
      services.entities().replaceLost(files -> services.store().check(files).anyDestroyed());
      throw new Failure(
          lost.kind(),
          lost.getMessage() + "; these entities are now computed again, so back up again",
          lost);
    }
  }

  private FileRef find(ApiRequest request) {
    return backups.find(request.variable("backup"), request.required("name"));
  }

  private Object begin(ApiRequest request) throws IOException {
    return restores.begin((int) whole(request, "format", Integer.MAX_VALUE), request.body());
  }

  private Object add(ApiRequest request) throws IOException {
    String name = request.required("name");
    int size = (int) whole(request, "size", FileSink.MAX_BYTES);
    long checksum = whole(request, "crc32c", 0xFFFF_FFFFL);
    try (var _ = request.budget().reserve(MemoryUse.LOAD, size, Runnable::run)) {
      restores.add(request.variable("restore"), name, size, checksum, request.body());
    }
    return Map.of("name", name);
  }

  private Object finish(ApiRequest request) {
    restores.finish(request.variable("restore"), request.flag("credentials"));
    return Map.of("restore", request.variable("restore"));
  }

  private static long whole(ApiRequest request, String name, long most) {
    String text = request.required(name);
    if (!text.matches("[0-9]{1,18}") || Long.parseLong(text) > most) {
      throw Failure.badInput(name + " must be a whole number from 0 to " + most);
    }
    return Long.parseLong(text);
  }
}
