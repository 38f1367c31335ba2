package org.evenmatch.client;

import java.io.IOException;
import java.io.InputStream;
import org.evenmatch.base.Failure;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * A node's answer. Reading a body that broke off throws; it never reads as ended.
 *
 * @param warning empty if it has none
 */
public record ApiResponse(int status, String contentType, InputStream body, String warning) {
  JsonNode json() throws IOException {
    byte[] bytes = body.readAllBytes();
    try {
      return JsonMapper.shared().readTree(bytes);
    } catch (JacksonException e) {
      throw new Failure(Failure.Kind.INTERNAL, "the answer (HTTP " + status + ") is not JSON", e);
    }
  }

  /** Whether the node is unavailable, or of another cluster. */
  boolean isWorthRepeating() {
    return status == 503 || status == 421;
  }

  /** The failure that an answer other than 200 stands for. */
  Failure failure() throws IOException {
    return failure(json());
  }

  Failure failure(JsonNode error) {
    Failure.Kind kind = Failure.Kind.INTERNAL;
    for (Failure.Kind known : Failure.Kind.values()) {
      if (known.name().equalsIgnoreCase(error.path("kind").asString(""))) {
        kind = known;
      }
    }
    return new Failure(kind, error.path("message").asString("HTTP status " + status));
  }
}
