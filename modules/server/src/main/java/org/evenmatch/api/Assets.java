package org.evenmatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.base.Failure;

/** The web page's files and the API's description, from the jar. */
final class Assets {
  private static final Map<String, String> TYPES =
      Map.of(
          "html", "text/html; charset=utf-8",
          "css", "text/css; charset=utf-8",
          "js", "text/javascript; charset=utf-8",
          "svg", "image/svg+xml",
          "yaml", "application/yaml");

  private Assets() {}

  static List<Route> routes() {
    return List.of(
        Route.get("/", Rights.READERS, _ -> asset("page/index.html")),
        Route.get("/page/{file}", Rights.READERS, request -> pageFile(request.variable("file"))),
        Route.get("/openapi.yaml", Rights.EVERYONE, _ -> asset("openapi.yaml")));
  }

  private static Download pageFile(String name) throws IOException {
    if (!name.matches("[a-z]+\\.(css|js|svg)")) {
      throw Failure.notFound("the page has no such file");
    }
    return asset("page/" + name);
  }

  private static Download asset(String name) throws IOException {
    try (InputStream in = Assets.class.getResourceAsStream(name)) {
      if (in == null) {
        throw Failure.notFound("the page has no such file");
      }
      byte[] bytes = in.readAllBytes();
      String type = Objects.requireNonNull(TYPES.get(name.substring(name.lastIndexOf('.') + 1)));
      return new Download(type, out -> out.write(bytes));
    }
  }
}
