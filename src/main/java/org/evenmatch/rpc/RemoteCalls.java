package org.evenmatch.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.client.ByteBufferRequestContent;
import org.eclipse.jetty.client.CompletableResponseListener;
import org.eclipse.jetty.client.ContentResponse;
import org.eclipse.jetty.client.HttpClient;
import org.eclipse.jetty.client.InputStreamResponseListener;
import org.eclipse.jetty.client.Request;
import org.eclipse.jetty.client.Response;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.evenmatch.base.Failure;

/** Calls to other nodes. Each call has a connection to itself, so none waits behind another. */
final class RemoteCalls implements Calls {
  private final HttpClient client;
  private final AtomicLong sent;

  RemoteCalls(HttpClient client, AtomicLong sent) {
    this.client = client;
    this.sent = sent;
  }

  @Override
  public byte[] call(
      String address, String operation, byte[] encoded, ByteBuffer body, Duration idle) {
    AtomicLong progressAt = new AtomicLong(System.nanoTime());
    Request request = request(address, operation, encoded, body, idle);
    if (body.hasRemaining()) {
      request.onRequestContent((_, _) -> progressAt.set(System.nanoTime()));
    }
    Future<ContentResponse> pending =
        new CompletableResponseListener(request, Protocol.MAX_MESSAGE_BYTES).send();
    try {
      ContentResponse response = await(pending, progressAt, idle);
      if (response.getStatus() != HttpStatus.OK_200) {
        throw refusal(address, response, response.getContent());
      }
      return response.getContent();
    } catch (InterruptedException | ExecutionException | TimeoutException e) {
      throw abort(request, e);
    }
  }

  @Override
  public InputStream download(String address, String operation, byte[] encoded, Duration idle) {
    Request request = request(address, operation, encoded, ByteBuffer.allocate(0), idle);
    InputStreamResponseListener listener = new InputStreamResponseListener();
    request.send(listener);
    try {
      Response response = listener.get(idle.toNanos(), TimeUnit.NANOSECONDS);
      InputStream body = new Download(request, listener, idle);
      if (response.getStatus() != HttpStatus.OK_200) {
        throw refusal(address, response, body.readAllBytes());
      }
      return body;
    } catch (InterruptedException | ExecutionException | TimeoutException | IOException e) {
      throw abort(request, e);
    }
  }

  private Request request(
      String address, String operation, byte[] encoded, ByteBuffer body, Duration idle) {
    Protocol.checkSizes(encoded.length, body.remaining());
    sent.addAndGet((long) encoded.length + body.remaining());
    List<ByteBuffer> parts = new ArrayList<>();
    parts.add(ByteBuffer.wrap(encoded));
    // In parts, so that a slow upload shows its progress.
    for (int at = body.position(); at < body.limit(); at += 1 << 20) {
      parts.add(body.slice(at, Math.min(1 << 20, body.limit() - at)));
    }
    return client
        .newRequest("https://" + address + Protocol.PATH + operation)
        .method(HttpMethod.POST)
        .idleTimeout(Math.max(1, idle.toMillis()), TimeUnit.MILLISECONDS)
        .headers(headers -> headers.put(Protocol.REQUEST_LENGTH, encoded.length))
        .body(new ByteBufferRequestContent(parts.toArray(ByteBuffer[]::new)));
  }

  private static <T> T await(Future<T> pending, AtomicLong progressAt, Duration idle)
      throws InterruptedException, ExecutionException, TimeoutException {
    while (true) {
      long seen = progressAt.get();
      try {
        return pending.get(seen + idle.toNanos() - System.nanoTime(), TimeUnit.NANOSECONDS);
      } catch (TimeoutException e) {
        if (progressAt.get() == seen) {
          throw e;
        }
      }
    }
  }

  private static Failure refusal(String address, Response response, byte[] body) {
    String kind = response.getHeaders().get(Protocol.FAILURE_KIND);
    return kind == null
        ? Failure.notNow(address + " answered with HTTP status " + response.getStatus())
        : new Failure(Failure.Kind.valueOf(kind), new String(body, StandardCharsets.UTF_8));
  }

  private static Failure abort(Request request, Exception problem) {
    var _ = request.abort(problem);
    if (problem instanceof InterruptedException || problem instanceof InterruptedIOException) {
      return Failure.interrupted(new InterruptedException());
    }
    Throwable cause = problem;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    String why = cause instanceof TimeoutException ? "timed out" : cause.toString();
    return new Failure(
        Failure.Kind.NOT_NOW,
        "%s:%d did not answer %s: %s"
            .formatted(
                request.getHost(),
                request.getPort(),
                request.getPath().substring(Protocol.PATH.length()),
                why),
        cause);
  }

  /** An answer's bytes. It reads as ended only once the whole exchange has succeeded. */
  private static final class Download extends InputStream {
    private static final long END_WAIT_MILLIS = 20;

    private final Request request;
    private final InputStreamResponseListener listener;
    private final InputStream in;
    private final Duration idle;

    Download(Request request, InputStreamResponseListener listener, Duration idle) {
      this.request = request;
      this.listener = listener;
      this.in = listener.getInputStream();
      this.idle = idle;
    }

    @Override
    public int read() {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) {
      try {
        int count = length == 0 ? 0 : in.read(bytes, offset, length);
        if (count < 0) {
          Throwable problem = listener.await(idle.toNanos(), TimeUnit.NANOSECONDS).getFailure();
          if (problem != null) {
            throw new IOException(problem);
          }
        }
        return count;
      } catch (IOException | InterruptedException | TimeoutException e) {
        throw abort(request, e);
      }
    }

    @Override
    public void close() throws IOException {
      try {
        // A reader that knew the length has not seen the end. Waiting saves the connection.
        listener.await(END_WAIT_MILLIS, TimeUnit.MILLISECONDS);
      } catch (InterruptedException | TimeoutException e) {
        var _ = abort(request, e);
      } finally {
        in.close();
      }
    }
  }
}
