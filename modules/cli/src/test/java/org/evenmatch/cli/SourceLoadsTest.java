package org.evenmatch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.client.ApiCall;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
  void aNameThatIsNoSourceYetIsNeverSent(@TempDir Path folder) throws IOException {
    ByteArrayOutputStream sent = new ByteArrayOutputStream();
    SourceLoads loads =
        twelve(
            folder,
            (_, body) -> {
              body.writeTo(sent);
              return JsonNodeFactory.instance.objectNode();
            },
            IntStream.range(1, 12).mapToObj(i -> "lib" + i).collect(Collectors.toSet()));
    assertThat(loads.receipts).hasSize(11);
    assertThat(loads.failures.get("lib0")).hasMessageContaining("--new-sources");
    assertThat(sent.toString(UTF_8)).contains("lib1").doesNotContain("lib0");
  }

  @Test
  void onlyAMissingDataSetHasNoSources() {
    assertThat(
            LoadCommand.knownSources(
                () -> {
                  throw Failure.notFound("no such data set");
                }))
        .isEmpty();
    assertThatThrownBy(
            () ->
                LoadCommand.knownSources(
                    () -> {
                      throw Failure.badInput("over a limit");
                    }))
        .hasMessage("over a limit");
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

  @ParameterizedTest
  @CsvSource({
    "mrc, 10, false, 5, 0",
    "mrc, 17, false, 0, 20",
    "mrc, 10, true, 0, 20",
    "mrc.gz, 10, false, 0, 20"
  })
  void plainFilesOfSomeMegabytesShareBundles(
      String extension,
      int mebibytes,
      boolean rejects,
      int bundles,
      int alone,
      @TempDir Path folder)
      throws IOException {
    Map<String, List<Path>> sources = new LinkedHashMap<>();
    Map<String, ApiCall> calls = new LinkedHashMap<>();
    ObjectNode answer = JsonNodeFactory.instance.objectNode();
    ObjectNode receipts = answer.putObject("receipts");
    for (int i = 0; i < 20; i++) {
      Path file = folder.resolve(i + "." + extension);
      try (RandomAccessFile sparse = new RandomAccessFile(file.toFile(), "rw")) {
        sparse.setLength((long) mebibytes << 20);
      }
      sources.put("lib" + i, List.of(file));
      calls.put("lib" + i, ApiCall.post("lib" + i));
      receipts.putObject("lib" + i);
    }
    List<String> sent = new CopyOnWriteArrayList<>();
    SourceLoads loads =
        new SourceLoads(
            (call, _) -> {
              sent.add(call.path());
              return answer;
            },
            sources,
            calls);

    loads.run(() -> ApiCall.post("bundle"), rejects);

    assertThat(loads.receipts).hasSize(20);
    assertThat(sent)
        .hasSize(bundles + alone)
        .filteredOn(path -> path.endsWith("/bundle"))
        .hasSize(bundles);
  }

  private static SourceLoads twelve(Path folder, SourceLoads.Sender sender) throws IOException {
    return twelve(folder, sender, Set.of());
  }

  private static SourceLoads twelve(Path folder, SourceLoads.Sender sender, Set<String> known)
      throws IOException {
    Map<String, List<Path>> sources = new LinkedHashMap<>();
    Map<String, ApiCall> calls = new LinkedHashMap<>();
    for (int i = 0; i < 12; i++) {
      sources.put("lib" + i, List.of(Files.writeString(folder.resolve(i + ".csv"), "id\n1\n")));
      calls.put("lib" + i, ApiCall.post("lib" + i));
    }
    SourceLoads loads = new SourceLoads(sender, sources, calls);
    loads.refuseOthersThan(() -> known);
    loads.run(() -> ApiCall.post("bundle"), false);
    return loads;
  }
}
