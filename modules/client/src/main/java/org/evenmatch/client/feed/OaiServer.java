package org.evenmatch.client.feed;

import java.io.IOException;
import java.io.UnsupportedEncodingException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.charset.Charset;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.evenmatch.base.Failure;
import org.evenmatch.record.Text;
import org.jspecify.annotations.Nullable;
import org.xml.sax.SAXException;

/** Asks an OAI-PMH server, again and again while it is busy or its answer is broken. */
final class OaiServer implements AutoCloseable {
  private static final int ATTEMPTS = 7;
  private static final int PAGE_BYTES = 64 << 20;
  private static final Duration PAGE_TIME = Duration.ofMinutes(5);
  private static final Duration LONGEST_PAUSE = Duration.ofMinutes(10);

  /** The server has understood the request, and will not serve it. */
  static final class Refusal extends Failure {
    Refusal(String message) {
      super(Kind.BAD_INPUT, message);
    }
  }

  private final HttpClient http =
      HttpClient.newBuilder()
          .version(HttpClient.Version.HTTP_1_1)
          .followRedirects(HttpClient.Redirect.NORMAL)
          .connectTimeout(Duration.ofSeconds(20))
          .build();
  private final URI address;
  private final @Nullable Charset encoding;
  private final Duration firstPause;
  private int repeats;

  OaiServer(URI address, @Nullable Charset encoding, Duration firstPause) {
    this.address = address;
    this.encoding = encoding;
    this.firstPause = firstPause;
  }

  /** How many requests have been repeats. */
  int repeats() {
    return repeats;
  }

  OaiResponse ask(String query) {
    URI uri = URI.create(address + (address.getRawQuery() == null ? "?" : "&") + query);
    HttpRequest request = HttpRequest.newBuilder(uri).header("User-Agent", "evenmatch").build();
    try {
      for (int attempt = 1; ; attempt++) {
        Duration pause = firstPause.multipliedBy(1L << (attempt - 1));
        String trouble;
        Future<HttpResponse<byte[]>> sent =
            http.sendAsync(request, BodyHandlers.limiting(BodyHandlers.ofByteArray(), PAGE_BYTES));
        try {
          HttpResponse<byte[]> response = sent.get(PAGE_TIME.toSeconds(), TimeUnit.SECONDS);
          int status = response.statusCode();
          if (status == 200) {
            return new OaiResponse(response.body(), encoding);
          }
          trouble = "HTTP status " + status;
          if (status < 500 && status != 408 && status != 429) {
            return errorIn(response.body(), uri + " answered with " + trouble);
          }
          String asked = response.headers().firstValue("Retry-After").orElse("");
          if (asked.matches("[0-9]{1,9}")) {
            long seconds = Math.min(Long.parseLong(asked), LONGEST_PAUSE.toSeconds());
            pause = pause.plusSeconds(seconds);
          }
        } catch (ExecutionException e) {
          trouble = String.valueOf(e.getCause());
        } catch (TimeoutException _) {
          trouble = "no whole answer in " + PAGE_TIME.toMinutes() + " minutes";
        } catch (UnsupportedEncodingException e) {
          throw Failure.badInput(
              "%s declares the unknown encoding %s; give the source an encoding"
                  .formatted(uri, Text.first(String.valueOf(e.getMessage()), 100)));
        } catch (IOException | SAXException e) {
          trouble = String.valueOf(e.getMessage()).replace('\n', ' ');
        } finally {
          sent.cancel(true);
        }
        if (attempt == ATTEMPTS) {
          throw Failure.badInput("%s failed %d times: %s".formatted(uri, ATTEMPTS, trouble));
        }
        repeats++;
        Thread.sleep(pause);
      }
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }

  /** Some servers send the protocol's errors with a status of their own. */
  private OaiResponse errorIn(byte[] body, String refusal) {
    try {
      OaiResponse response = new OaiResponse(body, encoding);
      if (response.outline.error() != null || response.outline.isNoMatch()) {
        return response;
      }
    } catch (IOException | SAXException _) {
      // The status is all that it says.
    }
    throw new Refusal(refusal);
  }

  @Override
  public void close() {
    http.shutdownNow();
  }
}
