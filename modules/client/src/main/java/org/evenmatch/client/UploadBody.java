package org.evenmatch.client;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.format.input.InputFolders;
import org.evenmatch.format.input.WatchedFile;
import org.evenmatch.format.parquet.ParquetFooter;
import org.jspecify.annotations.Nullable;

/**
 * Files as a body that can be sent again, even if one is a pipe. Several go as {@code
 * multipart/form-data}. One goes bare, which spares the node a search of every byte.
 */
public final class UploadBody implements ApiCall.Body, AutoCloseable {
  private static final String STANDARD_INPUT = "-";

  private static final long LARGE_BYTES = 16 << 20;

  /**
   * A signal to a pipeline ends the writer at once, and reaches this program's Java code a moment
   * later. Short naps measure that moment in time during which the process could run.
   */
  private static final int NAPS = 30;

  private static final Duration NAP = Duration.ofMillis(10);

  /** Bytes that are no file of their own. They can be opened any number of times. */
  public record Held(String name, long size, Supplier<InputStream> bytes) {}

  private record Part(
      Path file, long size, Supplier<InputStream> bytes, @Nullable ReplayableInput spool) {
    static Part spooled(Path file, Supplier<InputStream> pipe) {
      ReplayableInput spool = new ReplayableInput(pipe);
      return new Part(file, 0, spool::replay, spool);
    }
  }

  private final String boundary = "evenmatch-" + UUID.randomUUID();
  private final List<Part> parts = new ArrayList<>();
  private List<String> names = List.of();
  private byte[] footer = new byte[0];
  private boolean ofFiles = true;
  private volatile boolean sentWhole;

  /** Refuses a file that cannot be read, before anything is sent. A folder gives its files. */
  public UploadBody(List<Path> files) {
    this(files, WatchedFile::new);
  }

  /** The same, for files that an earlier body may have begun to watch. */
  public UploadBody(List<Path> files, Function<Path, WatchedFile> watcher) {
    for (Path file : files.stream().flatMap(path -> InputFolders.files(path).stream()).toList()) {
      if (file.toString().equals(STANDARD_INPUT)) {
        WatchedFile behind = new WatchedFile(Path.of("/dev/stdin"));
        parts.add(Part.spooled(Path.of("stdin"), () -> behind.watched(System.in)));
      } else {
        InputFolders.requireReadable(file);
        // The name of a descriptor may read from where the last attempt stopped.
        boolean again =
            Files.isRegularFile(file)
                && !file.startsWith("/dev/fd")
                && !file.startsWith("/dev/stdin");
        WatchedFile input = watcher.apply(file);
        parts.add(
            again
                ? new Part(file, InputFolders.size(file), input::open, null)
                : Part.spooled(file, input::open));
      }
    }
  }

  /** Regular files, as parts with these names. */
  public static UploadBody named(Map<String, Path> files, Function<Path, WatchedFile> watcher) {
    UploadBody upload = new UploadBody(List.copyOf(files.values()), watcher);
    upload.names = List.copyOf(files.keySet());
    return upload;
  }

  /** Such bytes, as files of their names. */
  public static UploadBody of(List<Held> files) {
    UploadBody upload = new UploadBody(List.of());
    upload.ofFiles = false;
    files.forEach(
        file -> upload.parts.add(new Part(Path.of(file.name), file.size, file.bytes, null)));
    return upload;
  }

  /** Whether a node would cut these files into many pieces, and send those to others. */
  boolean isLarge() {
    return names.isEmpty() && parts.stream().mapToLong(Part::size).sum() >= LARGE_BYTES;
  }

  private boolean isBare() {
    return parts.size() == 1 && names.isEmpty();
  }

  /**
   * The call with these files as its body. A large Parquet file's footer goes first, so that the
   * node need not wait for its end.
   */
  public ApiCall in(ApiCall call) {
    if (isBare() && ofFiles && parts.getFirst().size() >= LARGE_BYTES) {
      try {
        footer = ParquetFooter.of(parts.getFirst().file());
      } catch (IOException e) {
        throw Failure.badInput("cannot read " + e.getMessage());
      }
    }
    return call.with("file", isBare() ? parts.getFirst().file().toString() : null)
        .with("footer_bytes", footer.length == 0 ? null : footer.length)
        .sending(this);
  }

  @Override
  public String contentType() {
    return isBare() ? "application/octet-stream" : "multipart/form-data; boundary=" + boundary;
  }

  @Override
  public void writeTo(OutputStream out) throws IOException {
    try {
      writeParts(out);
      if (parts.stream().anyMatch(part -> part.spool() != null)) {
        requireNoSignal();
      }
    } catch (Failure failure) {
      // Bad input would promise that nothing was changed, but the earlier attempt may be saved.
      throw sentWhole ? Failure.notNow(failure.getMessage()) : failure;
    }
    sentWhole = true;
    if (!isBare()) {
      write(out, "--" + boundary + "--\r\n");
    }
  }

  private void writeParts(OutputStream out) throws IOException {
    if (isBare()) {
      out.write(footer);
      copy(parts.getFirst(), out);
      return;
    }
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      // Only the form of RFC 8187 keeps every name as it is.
      write(
          out,
          "--%s\r\nContent-Disposition: form-data; name*=UTF-8''%s; filename*=UTF-8''%s\r\n\r\n"
              .formatted(
                  boundary,
                  ApiCall.escape(names.isEmpty() ? "file" : names.get(i)),
                  ApiCall.escape(part.file().toString())));
      copy(part, out);
      write(out, "\r\n");
    }
  }

  /** Refuses to take a pipe for complete if it ended because the whole pipeline was stopped. */
  private static void requireNoSignal() {
    try {
      for (int nap = 0; nap < NAPS; nap++) {
        Thread.sleep(NAP);
        // This throws once the process has begun to end.
        Runtime.getRuntime().removeShutdownHook(Thread.currentThread());
      }
    } catch (IllegalStateException _) {
      throw Failure.notNow("interrupted");
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }

  private static void copy(Part part, OutputStream out) throws IOException {
    byte[] buffer = new byte[64 << 10];
    try (InputStream in = part.bytes().get()) {
      for (int count; (count = read(in, buffer, part.file())) >= 0; ) {
        out.write(buffer, 0, count);
        // A pipe's bytes must not wait for more.
        if (part.spool() != null) {
          out.flush();
        }
      }
    }
  }

  private static int read(InputStream in, byte[] buffer, Path file) {
    try {
      return in.read(buffer, 0, buffer.length);
    } catch (IOException e) {
      throw Failure.badInput("cannot read " + file + ": " + e.getMessage());
    }
  }

  private static void write(OutputStream out, String text) throws IOException {
    out.write(text.getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void close() throws IOException {
    for (Part part : parts) {
      if (part.spool() != null) {
        part.spool().close();
      }
    }
  }
}
