package org.evenmatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.fileupload2.core.FileUploadException;
import org.apache.commons.fileupload2.core.MultipartInput;
import org.apache.commons.fileupload2.core.ParameterParser;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.service.load.Datasets;
import org.jspecify.annotations.Nullable;

/**
 * Streams the files of a {@code multipart/form-data} body. Jetty's own parser is not used, because
 * it adds a byte to some files that start with a dash.
 */
final class MultipartFiles implements Iterator<Datasets.File> {
  private static final int BUFFER_BYTES = 64 << 10;
  private static final int HEADER_BYTES = 16 << 10;

  /** A plain name with what some senders write for a quotation mark, or the parser decodes. */
  private static final Pattern ESCAPED_NAME =
      Pattern.compile("(?i);\\s*+name\\s*+=\\s*+\"[^\"\\r\\n]*?(%22|%5C|%0D|%0A|\\\\|=\\?)");

  /** RFC 7578 has retired these encodings. Left undecoded, one could pass for a file's text. */
  private static final Pattern ENCODED =
      Pattern.compile("(?im)^content-transfer-encoding:\\s*+(?!binary|[78]bit)\\S");

  private final MultipartInput parts;
  private @Nullable InputStream current;
  private @Nullable Boolean more;
  private String partHeaders = "";

  MultipartFiles(String boundary, InputStream body) throws IOException {
    parts =
        MultipartInput.builder()
            .setInputStream(body)
            .setBoundary(boundary.getBytes(StandardCharsets.UTF_8))
            .setBufferSize(BUFFER_BYTES)
            .setMaxPartHeaderSize(HEADER_BYTES)
            .get();
    parts.setHeaderCharset(StandardCharsets.UTF_8);
  }

  /** False only once the request has arrived whole. Skips the rest of the current file. */
  @Override
  public boolean hasNext() {
    try {
      if (more == null && current == null) {
        if (!parts.skipPreamble()) {
          throw Failure.badInput("the request holds no file");
        }
        more = true;
      } else if (more == null && current != null) {
        current.close();
        more = parts.readBoundary();
      }
      return Boolean.TRUE.equals(more);
    } catch (IOException e) {
      throw unchecked(e);
    }
  }

  @Override
  public Datasets.File next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    more = null;
    try {
      String headers = parts.readHeaders();
      String name =
          parameter(headers, "filename")
              .orElseThrow(
                  () ->
                      Failure.badInput(
                          "a part of the request is no file; options belong in the URL"));
      if (ENCODED.matcher(headers).find()) {
        throw Failure.badInput("send " + name + " as it is, without a Content-Transfer-Encoding");
      }
      partHeaders = headers;
      current = parts.newInputStream();
      return new Datasets.File(name, new Content(current));
    } catch (IOException e) {
      throw unchecked(e);
    }
  }

  /** The name of the part that held the latest file. */
  String partName() {
    if (ESCAPED_NAME.matcher(partHeaders).find()) {
      throw Failure.badInput(
          "a part's name may or may not be escaped; send it percent-encoded, as name*=UTF-8''...");
    }
    return parameter(partHeaders, "name").orElse("");
  }

  private static Optional<String> parameter(String headers, String name) {
    ParameterParser parser = new ParameterParser();
    parser.setLowerCaseNames(true);
    return headers
        .lines()
        .filter(line -> line.toLowerCase(Locale.ROOT).startsWith("content-disposition:"))
        .flatMap(line -> Stream.ofNullable(parser.parse(line, ';').get(name)))
        .findFirst();
  }

  private static RuntimeException unchecked(IOException fault) {
    return fault instanceof MultipartInput.MalformedStreamException
            || fault instanceof FileUploadException
        ? Failure.badInput("the multipart request is malformed: " + fault.getMessage())
        : new UncheckedIOException(fault);
  }

  private static final class Content extends ProxyInputStream {
    Content(InputStream in) {
      super(in);
    }

    @Override
    protected void handleIOException(IOException fault) throws IOException {
      if (unchecked(fault) instanceof Failure malformed) {
        throw new IOException(malformed);
      }
      throw fault;
    }
  }
}
