package org.evenmatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.Locale;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.commons.fileupload2.core.ParameterParser;
import org.evenmatch.base.Failure;
import org.evenmatch.service.load.Datasets;
import org.jspecify.annotations.Nullable;

/**
 * Streams the files of a {@code multipart/form-data} body. Jetty's own parser is not used, because
 * it adds a byte to some files that start with a dash.
 */
final class MultipartFiles implements Iterator<Datasets.File> {
  /** A plain name with what some senders write for a quotation mark, or the parser decodes. */
  private static final Pattern ESCAPED_NAME =
      Pattern.compile("(?i);\\s*+name\\s*+=\\s*+\"[^\"\\r\\n]*?(%22|%5C|%0D|%0A|\\\\|=\\?)");

  /** RFC 7578 has retired these encodings. Left undecoded, one could pass for a file's text. */
  private static final Pattern ENCODED =
      Pattern.compile("(?im)^content-transfer-encoding:\\s*+(?!binary|[78]bit)\\S");

  private final MultipartBody parts;
  private @Nullable Boolean more;
  private String partHeaders = "";

  MultipartFiles(String boundary, InputStream body) {
    parts = new MultipartBody(boundary, body);
  }

  /** False only once the request has arrived whole. Skips the rest of the current file. */
  @Override
  public boolean hasNext() {
    try {
      if (more == null) {
        more = parts.advance();
      }
      return more;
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
      return new Datasets.File(name, parts.content());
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
    return fault.getCause() instanceof Failure malformed
        ? malformed
        : new UncheckedIOException(fault);
  }
}
