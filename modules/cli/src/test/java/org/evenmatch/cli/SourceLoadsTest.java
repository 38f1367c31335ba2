package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.OutputStream;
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
import tools.jackson.databind.node.ObjectNode;

class SourceLoadsTest {
  @Test
  void aFaultOfTheProgramInOneSourceStopsNoOther(@TempDir Path folder) throws IOException {
    SourceLoads loads =
        twelve(
            folder,
            (call, _) -> {
              if (call.path().endsWith("/bundle") || call.path().endsWith("/lib5")) {
                throw new Failure(Failure.Kind.INTERNAL, "internal error");
              }
              return JsonNodeFactory.instance.objectNode();
            });

    assertThat(loads.receipts).hasSize(11);
    assertThat(loads.failures).containsOnlyKeys("lib5");
    assertThat(loads.wasUnavailable()).isFalse();
  }

  @Test
  void aFileThatChangedUnderItsBundleIsNotSentAlone(@TempDir Path folder) throws IOException {
    SourceLoads loads =
        twelve(
            folder,
            (call, body) -> {
              if (call.path().endsWith("/bundle")) {
                Files.writeString(folder.resolve("5.csv"), "id");
              }
              body.writeTo(OutputStream.nullOutputStream());
              return JsonNodeFactory.instance.objectNode();
            });
    assertThat(loads.failures).containsOnlyKeys("lib5");
  }

  @Test
  void aSourceThatItsBundleRefusesIsNotSentAlone(@TempDir Path folder) throws IOException {
    SourceLoads loads =
        twelve(
            folder,
            (call, _) -> {
              ObjectNode answer = JsonNodeFactory.instance.objectNode();
              if (call.path().endsWith("/bundle")) {
                answer.putObject("refusals").put("lib5", "full");
              }
              return answer;
            });

    assertThat(loads.receipts).hasSize(11).doesNotContainKey("lib5");
    assertThat(loads.failures.get("lib5")).hasMessage("full");
  }

  private static SourceLoads twelve(Path folder, SourceLoads.Sender sender) throws IOException {
    Map<String, List<Path>> sources = new LinkedHashMap<>();
    Map<String, ApiCall> calls = new LinkedHashMap<>();
    for (int i = 0; i < 12; i++) {
      sources.put("lib" + i, List.of(Files.writeString(folder.resolve(i + ".csv"), "id\n1\n")));
      calls.put("lib" + i, ApiCall.post("lib" + i));
    }
    SourceLoads loads = new SourceLoads(sender, sources, calls);
    loads.run(() -> ApiCall.post("bundle"));
    return loads;
  }
}
