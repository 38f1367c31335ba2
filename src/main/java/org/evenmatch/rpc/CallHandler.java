package org.evenmatch.rpc;

import java.io.DataInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.concurrent.atomic.AtomicLong;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.evenmatch.base.Failure;
import org.evenmatch.security.Role;

/** Answers other nodes' calls, and passes every other request to the public API. */
final class CallHandler extends Handler.Wrapper {
  private final Handlers handlers;
  private final AtomicLong sent;

  CallHandler(Handlers handlers, AtomicLong sent) {
    super(true);
    this.handlers = handlers;
    this.sent = sent;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    // A handler may think for long. Only a stalled read or write should time out.
    request.addIdleTimeoutListener(_ -> false);
    String path = request.getHttpURI().getPath();
    if (path == null || !path.startsWith(Protocol.PATH)) {
      return super.handle(request, response, callback);
    }
    if (JettyRpc.role(request) != Role.NODE) {
      response.setStatus(HttpStatus.FORBIDDEN_403);
      Content.Sink.write(response, true, "only nodes may call " + Protocol.PATH + "\n", callback);
      return true;
    }
    try {
      answer(path.substring(Protocol.PATH.length()), request, response);
      callback.succeeded();
    } catch (Failure e) {
      fail(response, e, callback);
    }
    return true;
  }

  private void answer(String operation, Request request, Response response) throws IOException {
    long length = request.getHeaders().getLongField(Protocol.REQUEST_LENGTH);
    Protocol.checkSizes(length, request.getLength() - length);
    InputStream in = Request.asInputStream(request);
    byte[] encoded = new byte[(int) length];
    new DataInputStream(in).readFully(encoded);
    OutputStream out = Response.asBufferedOutputStream(request, response);
    try {
      handlers.handle(operation, encoded, in, new Body(out));
    } finally {
      // Unread bytes would cost the connection, and the caller its answer.
      Content.Source.consumeAll(request);
    }
    out.close();
  }

  private static void fail(Response response, Failure failure, Callback callback) {
    if (response.isCommitted()) {
      // Cuts the connection, so that the part already sent cannot pass for the whole.
      callback.failed(new Request.Handler.AbortException(failure.getMessage()));
      return;
    }
    response.reset();
    response.setStatus(HttpStatus.UNPROCESSABLE_ENTITY_422);
    response.getHeaders().put(Protocol.FAILURE_KIND, failure.kind().name());
    Content.Sink.write(response, true, failure.getMessage(), callback);
  }

  /** Counts bytes, and ignores close: only a handler's normal return ends an answer. */
  private final class Body extends FilterOutputStream {
    Body(OutputStream out) {
      super(out);
    }

    @Override
    public void write(int value) throws IOException {
      write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
      sent.addAndGet(length);
    }

    @Override
    public void close() {}
  }
}
