package org.evenmatch.api;

import static org.evenmatch.base.GeneratedPage.row;

import java.io.IOException;
import java.util.List;
import org.evenmatch.base.GeneratedPage;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class ApiReferenceTest {
  private final Description description = new Description();

  @Test
  void thePageHasEveryOperation() throws IOException {
    StringBuilder page =
        new StringBuilder(
            """
            # HTTP API

            [Clients](../clients.md#http) explains credentials, failures and retries. The bodies' \
            schemas are in [openapi.yaml](../../modules/server/src/main/resources/org/evenmatch/api/openapi.yaml), \
            which every node serves too.
            """);
    for (Description.Operation operation : description.operations()) {
      JsonNode body = operation.body();
      page.append("\n## ").append(operation.name()).append("\n\n");
      page.append(body.get("summary").asString()).append('.');
      if (body.has("description")) {
        page.append(' ').append(body.get("description").asString().strip());
      }
      page.append(body.has("x-changes") ? " The read-only credential may not call it.\n" : "\n");
      List<JsonNode> parameters =
          body.path("parameters")
              .valueStream()
              .map(description::resolve)
              .filter(parameter -> !parameter.get("in").asString().equals("path"))
              .toList();
      if (!parameters.isEmpty()) {
        page.append("\n| parameter | value | meaning |\n| --- | --- | --- |\n");
        for (JsonNode parameter : parameters) {
          page.append(
              row(
                  "`" + parameter.get("name").asString() + "`",
                  value(parameter),
                  parameter.path("description").asString("")));
        }
      }
    }
    GeneratedPage.check("api.md", "openapi.yaml", page);
  }

  private String value(JsonNode parameter) {
    JsonNode schema = description.resolve(parameter.get("schema"));
    String kind =
        schema.has("enum")
            ? String.join(", ", schema.get("enum").valueStream().map(JsonNode::asString).toList())
            : schema.get("type").asString();
    return kind
        + (parameter.get("in").asString().equals("header") ? "; a header" : "")
        + (parameter.path("required").asBoolean(false) ? "; required" : "")
        + (schema.has("default") ? "; default " + schema.get("default").asString() : "");
  }
}
