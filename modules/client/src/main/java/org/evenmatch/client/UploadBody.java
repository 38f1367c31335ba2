package org.evenmatch.client;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.evenmatch.base.Failure;
import org.evenmatch.format.InputFolders;
import org.evenmatch.format.ParquetFooter;
import org.jspecify.annotations.Nullable;

/**
 * Files as a body that can be sent again, even if one is a pipe. Several go as {@code
 * multipart/form-data}. One goes bare, which spares the node a search of every byte.
 */
public final class UploadBody implements ApiCall.Body, AutoCloseable {
  private static final String STANDARD_INPUT = "-";

  private static final long LARGE_BYTES = 16 << 20;

  private record Part(Path file, @Nullable ReplayableInput spool) {}

  private final String boundary = "evenmatch-" + UUID.randomUUID();
  private final List<Part> parts = new ArrayList<>();
  private List<String> names = List.of();
  private byte[] footer = new byte[0];

  /** Refuses a file that cannot be read, before anything is sent. A folder gives its files. */
  public UploadBody(List<Path> files) {
    for (Path file : files.stream().flatMap(path -> InputFolders.files(path).stream()).toList()) {
      if (file.toString().equals(STANDARD_INPUT)) {
        parts.add(new Part(Path.of("stdin"), new ReplayableInput(() -> System.in)));
      } else {
        InputFolders.requireReadable(file);
        // The name of a descriptor may read from where the last attempt stopped.
        boolean again =
            Files.isRegularFile(file)
                && !file.startsWith("/dev/fd")
                && !file.startsWith("/dev/stdin");
        parts.add(new Part(file, again ? null : new ReplayableInput(() -> open(file))));
      }
    }
  }

  /** Regular files, as parts with these names. */
  public static UploadBody named(Map<String, Path> files) {
    UploadBody upload = new UploadBody(List.copyOf(files.values()));
    upload.names = List.copyOf(files.keySet());
    return upload;
  }

  private boolean isBare() {
    return parts.size() == 1 && names.isEmpty();
  }

  /**
   * The call with these files as its body. A large Parquet file's footer goes first, so that the
   * node need not wait for its end.
   */
  public ApiCall in(ApiCall call) {
    if (isBare()
        && parts.getFirst().spool() == null
        && parts.getFirst().file().toFile().length() >= LARGE_BYTES) {
      try {
        footer = ParquetFooter.of(parts.getFirst().file());
      } catch (IOException e) {
        throw Failure.badInput("cannot read " + e.getMessage());
      }
    }
    return call.with("file", isBare() ? parts.getFirst().file() : null)
        .with("footer_bytes", footer.length == 0 ? null : footer.length)
        .sending(this);
  }

  @Override
  public String contentType() {
    return isBare() ? "application/octet-stream" : "multipart/form-data; boundary=" + boundary;
  }

  @Override
  public void writeTo(OutputStream out) throws IOException {
    if (isBare()) {
      out.write(footer);
      copy(parts.getFirst(), out);
      return;
    }
    for (int i = 0; i < parts.size(); i++) {
      Part part = parts.get(i);
      String name = names.isEmpty() ? "file" : quote(names.get(i));
      write(out, "--" + boundary + "\r\n");
      write(out, "Content-Disposition: form-data; name=\"" + name + "\"; filename=\"");
      write(out, quote(part.file().toString()) + "\"\r\n\r\n");
      copy(part, out);
      write(out, "\r\n");
    }
    write(out, "--" + boundary + "--\r\n");
  }

  private static void copy(Part part, OutputStream out) throws IOException {
    byte[] buffer = new byte[64 << 10];
    ReplayableInput spool = part.spool();
    try (InputStream in = spool == null ? open(part.file()) : spool.replay()) {
      for (int count; (count = read(in, buffer, part.file())) >= 0; ) {
        out.write(buffer, 0, count);
        // A pipe's bytes must not wait for more.
        if (spool != null) {
          out.flush();
        }
      }
    }
  }

  private static InputStream open(Path file) {
    try {
      return new FileInputStream(file.toFile());
    } catch (IOException e) {
      throw Failure.badInput("cannot read " + e.getMessage());
    }
  }

  private static int read(InputStream in, byte[] buffer, Path file) {
    try {
      return in.read(buffer, 0, buffer.length);
    } catch (IOException e) {
      throw new UncheckedIOException(new IOException(file + ": " + e.getMessage(), e));
    }
  }

  /** Escapes as browsers do. */
  private static String quote(String name) {
    return name.replace("\"", "%22").replace("\\", "%5C").replace("\r", "%0D").replace("\n", "%0A");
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
