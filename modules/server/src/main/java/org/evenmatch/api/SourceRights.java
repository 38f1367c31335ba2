package org.evenmatch.api;

import org.evenmatch.base.Failure;
import org.evenmatch.service.RecordExports;

/** What the credential of one source may do. A route that is not named here is closed to it. */
final class SourceRights {
  private SourceRights() {}

  /** Throws unless the route is open. This needs nothing of the request's body. */
  static void requireOpen(Route route, String source) {
    if (access(route) == Access.CLOSED) {
      throw refusal(source);
    }
  }

  /** Throws unless the source may make this request. */
  static void require(Route route, ApiRequest request, String source) {
    boolean allowed =
        switch (access(route)) {
          case CLOSED -> false;
          case OPEN -> true;
          case OWN_SOURCE -> source.equals(request.optional("source"));
          case MERGED_EXPORT -> request.variable("export").startsWith(RecordExports.MERGED + "-");
        };
    if (!allowed) {
      throw refusal(source);
    }
  }

  private static HttpFailure refusal(String source) {
    return new HttpFailure(
        403,
        Failure.badInput(
            "this credential may only load, delete and undo with --source %s, and read what is published"
                .formatted(source)));
  }

  private enum Access {
    CLOSED,
    OPEN,
    OWN_SOURCE,
    MERGED_EXPORT
  }

  private static Access access(Route route) {
    return switch (route.method() + " " + route.template()) {
      case "GET /health",
          "GET /ready",
          "GET /openapi.yaml",
          "GET /v1/position",
          "GET /v1/datasets/{dataset}/publications",
          "GET /v1/datasets/{dataset}/publications/{publication}",
          "GET /v1/datasets/{dataset}/publications/{publication}/changes",
          "GET /v1/datasets/{dataset}/published",
          "GET /v1/datasets/{dataset}/published/parts",
          "GET /v1/datasets/{dataset}/changes",
          "GET /v1/datasets/{dataset}/changes/parts",
          "GET /v1/datasets/{dataset}/entity",
          "GET /v1/datasets/{dataset}/merged",
          "GET /v1/datasets/{dataset}/merged/parts",
          "GET /v1/datasets/{dataset}/find",
          "POST /v1/datasets/{dataset}/match" ->
          Access.OPEN;
      case "POST /v1/datasets/{dataset}/batches",
          "POST /v1/datasets/{dataset}/deletions",
          "POST /v1/datasets/{dataset}/undo" ->
          Access.OWN_SOURCE;
      // SourceCaller hides the uploads of other sources.
      case "POST /v1/datasets/{dataset}/uploads/{upload}" -> Access.OPEN;
      case "GET /v1/exports/{export}",
          "POST /v1/exports/{export}/readers/{reader}",
          "DELETE /v1/exports/{export}/readers/{reader}" ->
          Access.MERGED_EXPORT;
      default -> Access.CLOSED;
    };
  }
}
