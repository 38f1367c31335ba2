package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The OpenAPI description. Unlike a JSON Schema validator, it allows no undescribed property. */
final class Description {
  /** The properties that are sometimes left out. */
  private static final Set<String> OPTIONAL =
      Set.of(
          "timeline[].takeover",
          "override",
          "lossy_originals",
          "publications[].sources",
          "rejects",
          "unknown_ids",
          "held",
          "held_since",
          "held_because",
          "added",
          "replaced",
          "removed",
          "renamed",
          "live",
          "time",
          "as_loaded",
          "refusals");

  record Operation(String method, String path, JsonNode body) {
    String name() {
      return method + " " + path;
    }
  }

  private final JsonNode root =
      JsonMapper.shared()
          .valueToTree(
              new Load(LoadSettings.builder().build())
                  .loadFromInputStream(Api.class.getResourceAsStream("openapi.yaml")));

  List<Operation> operations() {
    List<Operation> all = new ArrayList<>();
    root.get("paths")
        .forEachEntry(
            (path, methods) ->
                methods.forEachEntry(
                    (method, body) ->
                        all.add(new Operation(method.toUpperCase(Locale.ROOT), path, body))));
    return all;
  }

  Set<String> parameters(Operation operation, String place) {
    return operation
        .body()
        .path("parameters")
        .valueStream()
        .map(this::resolve)
        .filter(parameter -> parameter.get("in").asString().equals(place))
        .map(parameter -> parameter.get("name").asString())
        .collect(Collectors.toSet());
  }

  /** Checks that an answer of status 200 has a described type and shape. */
  void check(Operation operation, String contentType, byte[] answer) {
    JsonNode content = resolve(operation.body().at("/responses/200")).get("content");
    String type = content.has("*/*") ? "*/*" : contentType.replaceFirst(";.*", "");
    assertThat(content.propertyNames()).as(operation.name()).contains(type);
    if (content.get(type).has("schema")) {
      check(
          content.get(type).get("schema"), JsonMapper.shared().readTree(answer), operation.name());
    }
  }

  private void check(JsonNode reference, JsonNode value, String where) {
    JsonNode schema = resolve(reference);
    if (schema.has("enum")) {
      assertThat(schema.get("enum").values()).as(where).contains(value);
      return;
    }
    JsonNode type = schema.get("type");
    List<String> types =
        type.isArray()
            ? type.valueStream().map(JsonNode::asString).toList()
            : List.of(type.asString());
    String actual = value.getNodeType().name().toLowerCase(Locale.ROOT);
    assertThat(types)
        .as(where)
        .containsAnyOf(actual, value.isIntegralNumber() ? "integer" : actual);
    if (value.isArray()) {
      value.forEach(element -> check(schema.get("items"), element, where + "[]"));
    } else if (schema.has("additionalProperties")) {
      assertThat(value.values()).as(where).isNotEmpty();
      value.forEach(part -> check(schema.get("additionalProperties"), part, where + ".*"));
    } else if (value.isObject()) {
      JsonNode properties = schema.get("properties");
      assertThat(value.propertyNames())
          .as(where)
          .containsExactlyInAnyOrderElementsOf(
              properties.propertyNames().stream()
                  .filter(name -> value.has(name) || !isOptional(where + "." + name))
                  .toList());
      value.forEachEntry((name, part) -> check(properties.get(name), part, where + "." + name));
    }
  }

  private static boolean isOptional(String place) {
    return OPTIONAL.stream().anyMatch(end -> place.endsWith("." + end));
  }

  JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? root.requiredAt(node.get("$ref").asString().substring(1)) : node;
  }
}
