package org.evenmatch.job;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.evenmatch.base.GeneratedPage.row;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.GeneratedPage;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.junit.jupiter.api.Test;
import org.snakeyaml.engine.v2.api.Load;
import org.snakeyaml.engine.v2.api.LoadSettings;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class NormalizerReferenceTest {
  @Test
  void thePageHasEveryNormalizerWithWhatItGives() throws IOException {
    StringBuilder page =
        new StringBuilder(
            """
            # Normalizers

            A [derived field](../matching.md#fields) passes each value through its normalizers in order. \
            One that finds nothing to keep makes the value missing. The results below are computed.
            """);
    List<String> described = new ArrayList<>();
    for (Map.Entry<String, JsonNode> group : descriptions().properties()) {
      page.append("\n## ").append(group.getKey()).append("\n\n");
      page.append("| normalizer | effect | from | it makes |\n| --- | --- | --- | --- |\n");
      for (JsonNode normalizer : group.getValue()) {
        String step = normalizer.get("step").asString();
        List<String> input = normalizer.get("from").valueStream().map(JsonNode::asString).toList();
        described.add(step.replaceAll("^[{]|:.*", ""));
        page.append(
            row(
                "`" + step + "`",
                normalizer.get("effect").asString(),
                shown(input),
                shown(apply(step, input))));
      }
    }
    assertThat(described)
        .as("the steps of normalizers.yaml")
        .containsExactlyInAnyOrderElementsOf(Normalizers.names());
    GeneratedPage.check("normalizers.md", "normalizers.yaml and the normalizers", page);
  }

  private static JsonNode descriptions() throws IOException {
    try (InputStream in = NormalizerReferenceTest.class.getResourceAsStream("normalizers.yaml")) {
      Object yaml = new Load(LoadSettings.builder().build()).loadFromInputStream(in);
      return JsonMapper.shared().valueToTree(yaml);
    }
  }

  private static List<String> apply(String step, List<String> input) {
    JobSpec job =
        JobFile.parse(
            "{dataset: d, fields: {b: {from: a, normalize: [" + step + "]}}, blocking: [[b]]}");
    RecordChunk record =
        new RecordChunk(
            Column.of(List.of(List.of("r"))), Map.of("a", Column.of(List.of(input))), new BitSet());
    return new Preparer(job).prepare(record).field("b").texts(0);
  }

  private static String shown(List<String> values) {
    return values.isEmpty()
        ? "nothing"
        : values.stream().map(value -> "`" + value + "`").collect(joining(", "));
  }
}
