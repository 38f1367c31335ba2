package org.evenmatch.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.Collection;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.evenmatch.api.JsonHandler.Problem;
import org.evenmatch.base.Failure;
import org.evenmatch.format.Reject;
import org.jspecify.annotations.Nullable;

/** A failure whose HTTP status does not follow from its kind. */
final class HttpFailure extends RuntimeException {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  private record NewPosition(
      @JsonUnwrapped Problem problem,
      long position,
      @Nullable String upload,
      @Nullable Collection<Reject> rejects) {}

  private final int status;
  private final Failure failure;
  private final Object body;
  private final HttpFields.Mutable headers = HttpFields.build();

  HttpFailure(int status, Failure failure) {
    this(status, failure, Problem.of(failure));
  }

  private HttpFailure(int status, Failure failure, Object body) {
    super(failure);
    this.body = body;
    this.status = status;
    this.failure = failure;
  }

  static HttpFailure of(Failure failure) {
    return new HttpFailure(
        switch (failure.kind()) {
          case BAD_INPUT, METADATA_FULL -> 400;
          case NOT_FOUND -> 404;
          case JOB_ENDED -> 410;
          case NOT_NOW, DISK_FULL -> 503;
          case DAMAGED, INTERNAL -> 500;
        },
        failure);
  }

  /**
   * Something that no other node could answer either, so clients do not ask again by themselves.
   */
  static HttpFailure conflict(String message) {
    return new HttpFailure(409, Failure.notNow(message));
  }

  /** Tells the client how to repeat its change. The receipt will not list the rejects again. */
  static HttpFailure overtaken(
      String message,
      long position,
      @Nullable String upload,
      @Nullable Collection<Reject> rejects) {
    Failure failure = Failure.notNow(message);
    return new HttpFailure(
        409, failure, new NewPosition(Problem.of(failure), position, upload, rejects));
  }

  static HttpFailure methodNotAllowed(String message, Collection<String> allowed) {
    HttpFailure refusal = new HttpFailure(405, Failure.badInput(message));
    refusal.headers.put(HttpHeader.ALLOW, String.join(", ", allowed));
    return refusal;
  }

  static HttpFailure unregistered() {
    HttpFailure refusal =
        new HttpFailure(
            403, Failure.badInput("this credential is not registered, or has been revoked"));
    refusal.headers.put(HttpHeader.CONNECTION, "close");
    return refusal;
  }

  HttpFields headers() {
    return headers;
  }

  Object body() {
    return body;
  }

  int status() {
    return status;
  }

  Failure failure() {
    return failure;
  }
}
