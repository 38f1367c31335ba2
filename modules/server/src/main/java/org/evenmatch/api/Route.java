package org.evenmatch.api;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/**
 * One operation of the API.
 *
 * @param template a path whose variable segments are in braces
 * @param changes whether it changes anything, which the read-only credential may not
 * @param light whether it only waits and says little, and so needs no thread of the system
 * @param parameters the query parameters that it takes; any other is refused
 */
record Route(
    String method,
    String template,
    boolean changes,
    boolean light,
    Set<String> parameters,
    Endpoint endpoint) {
  /** Answers with a {@link Download}, or with a value that is sent as JSON. */
  interface Endpoint {
    Object answer(ApiRequest request) throws IOException;
  }

  static Route get(String template, Endpoint endpoint) {
    return new Route("GET", template, false, false, Set.of(), endpoint);
  }

  static Route post(String template, Endpoint endpoint) {
    return new Route("POST", template, true, false, Set.of(), endpoint);
  }

  static Route delete(String template, Endpoint endpoint) {
    return new Route("DELETE", template, true, false, Set.of(), endpoint);
  }

  Route taking(String... names) {
    return new Route(method, template, changes, light, Set.of(names), endpoint);
  }

  Route asLight() {
    return new Route(method, template, changes, true, parameters, endpoint);
  }

  /** The same read as a POST with its parameters in a form, for lists too long for a URL. */
  Route asForm() {
    return new Route("POST", template, false, light, parameters, endpoint);
  }

  /** A HEAD request is answered as a GET, without the body. */
  List<String> methods() {
    return method.equals("GET") ? List.of("GET", "HEAD") : List.of(method);
  }

  /**
   * Whether its endpoint is called within a share for look-ups, which holds for every read that is
   * not light. A change waits for the log, so it reserves only for what it reads.
   */
  boolean startsWithShare() {
    return !changes && !light;
  }

  boolean takesForm() {
    return method.equals("POST") && !changes;
  }

  /** Gives the values of the variables for the segments of a path, if they fit the template. */
  Function<List<String>, Optional<Map<String, String>>> matcher() {
    String[] expected = template.split("/", -1);
    return segments -> match(expected, segments);
  }

  private static Optional<Map<String, String>> match(String[] expected, List<String> segments) {
    if (expected.length != segments.size()) {
      return Optional.empty();
    }
    Map<String, String> variables = new HashMap<>();
    for (int i = 0; i < expected.length; i++) {
      if (expected[i].startsWith("{")) {
        variables.put(expected[i].substring(1, expected[i].length() - 1), segments.get(i));
      } else if (!expected[i].equals(segments.get(i))) {
        return Optional.empty();
      }
    }
    return Optional.of(variables);
  }
}
