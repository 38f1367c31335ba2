package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.node.JsonNodeFactory;

class SourceLoadsTest {
  @Test
  void aFaultOfTheProgramInOneSourceStopsNoOther(@TempDir Path folder) throws IOException {
    Map<String, List<Path>> sources = new LinkedHashMap<>();
    Map<String, ApiCall> calls = new LinkedHashMap<>();
    for (int i = 0; i < 12; i++) {
      sources.put("lib" + i, List.of(Files.writeString(folder.resolve(i + ".csv"), "id\n1\n")));
      calls.put("lib" + i, ApiCall.post("lib" + i));
    }
    SourceLoads loads =
        new SourceLoads(
            (call, _) -> {
              if (call.path().endsWith("/bundle") || call.path().endsWith("/lib5")) {
                throw new Failure(Failure.Kind.INTERNAL, "internal error");
              }
              return JsonNodeFactory.instance.objectNode();
            },
            sources,
            calls);
    loads.run(() -> ApiCall.post("bundle"));

    assertThat(loads.receipts).hasSize(11);
    assertThat(loads.failures).containsOnlyKeys("lib5");
    assertThat(loads.wasUnavailable()).isFalse();
  }
}
