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
 * @param rights who may call it
 * @param parameters the query parameters that it takes; any other is refused
 */
record Route(
    String method,
    String template,
    Rights rights,
    Kind kind,
    Set<String> parameters,
    Endpoint endpoint) {
  /** A class of requests. None waits for a thread that another class holds. */
  enum Kind {
    /** It only waits and says little, and so needs no thread of the system. */
    LIGHT,
    /** Its endpoint takes a share for searches. */
    SEARCH,
    ORDINARY
  }

  /** Answers with a {@link Download}, or with a value that is sent as JSON. */
  interface Endpoint {
    Object answer(ApiRequest request) throws IOException;
  }

  static Route get(String template, Rights rights, Endpoint endpoint) {
    return new Route("GET", template, rights, Kind.ORDINARY, Set.of(), endpoint);
  }

  static Route post(String template, Rights rights, Endpoint endpoint) {
    return new Route("POST", template, rights, Kind.ORDINARY, Set.of(), endpoint);
  }

  static Route delete(String template, Rights rights, Endpoint endpoint) {
    return new Route("DELETE", template, rights, Kind.ORDINARY, Set.of(), endpoint);
  }

  Route taking(String... names) {
    return new Route(method, template, rights, kind, Set.of(names), endpoint);
  }

  Route answeredBy(Endpoint other) {
    return new Route(method, template, rights, kind, parameters, other);
  }

  Route asLight() {
    return new Route(method, template, rights, Kind.LIGHT, parameters, endpoint);
  }

  Route asSearch() {
    return new Route(method, template, rights, Kind.SEARCH, parameters, endpoint);
  }

  /** The same read as a POST with its parameters in a form, for lists too long for a URL. */
  Route asForm() {
    return new Route("POST", template, rights, kind, parameters, endpoint);
  }

  /** Whether it changes anything. What the read-only credential may call does not. */
  boolean changes() {
    return !method.equals("GET") && !rights.admitReadOnly();
  }

  /** A HEAD request is answered as a GET, without the body. */
  List<String> methods() {
    return method.equals("GET") ? List.of("GET", "HEAD") : List.of(method);
  }

  /**
   * Whether its endpoint is called within a share for look-ups, which holds for every ordinary
   * read. A change waits for the log, so it reserves only for what it reads.
   */
  boolean startsWithShare() {
    return !changes() && kind == Kind.ORDINARY;
  }

  boolean takesForm() {
    return method.equals("POST") && !changes();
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
