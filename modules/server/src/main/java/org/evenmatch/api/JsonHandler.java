package org.evenmatch.api;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Locale;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.handler.ErrorHandler;
import org.eclipse.jetty.util.Callback;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Json;

/** A handler that answers in JSON, also for the requests that Jetty refuses before it sees them. */
abstract class JsonHandler extends Handler.Abstract {
  /** The body of every refusal. */
  record Problem(String kind, String message) {
    static Problem of(Failure failure) {
      Failure.Kind kind =
          switch (failure.kind()) {
            case DISK_FULL -> Failure.Kind.NOT_NOW;
            case METADATA_FULL -> Failure.Kind.BAD_INPUT;
            default -> failure.kind();
          };
      return new Problem(kind.name().toLowerCase(Locale.ROOT), failure.getMessage());
    }
  }

  @Override
  public final void setServer(Server server) {
    super.setServer(server);
    server.setErrorHandler(JsonHandler::refuse);
  }

  /** Sets the content type, and returns the body. */
  static ByteBuffer json(Object value, Response response) {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
    return ByteBuffer.wrap(Json.encode(value));
  }

  /**
   * Sends the body as it is written, since a list of rejects or batches may take many megabytes.
   */
  static void send(Object value, Request request, Response response) throws IOException {
    send(value, response, Response.asBufferedOutputStream(request, response));
  }

  /** The same, through a stream that leads to the response. */
  static void send(Object value, Response response, OutputStream out) throws IOException {
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, "application/json");
    Json.write(value, out);
    // Not after a failure, which must not look like the end of the body.
    out.close();
  }

  private static boolean refuse(Request request, Response response, Callback callback) {
    // Jetty says 500 or 400 for a request that it broke off, as when a joining node changes
    // servers.
    if (!request.getConnectionMetaData().getConnector().getServer().isRunning()
        || (response.getStatus() == HttpStatus.INTERNAL_SERVER_ERROR_500
            && request.getAttribute(ErrorHandler.ERROR_EXCEPTION) instanceof IOException)) {
      response.setStatus(HttpStatus.SERVICE_UNAVAILABLE_503);
    }
    int status = response.getStatus();
    Failure.Kind kind =
        switch (status) {
          case HttpStatus.INTERNAL_SERVER_ERROR_500 -> Failure.Kind.INTERNAL;
          case HttpStatus.SERVICE_UNAVAILABLE_503 -> Failure.Kind.NOT_NOW;
          default -> Failure.Kind.BAD_INPUT;
        };
    String message = "the request was refused: " + request.getAttribute(ErrorHandler.ERROR_MESSAGE);
    response.write(true, json(Problem.of(new Failure(kind, message)), response), callback);
    return true;
  }
}
