package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.dataset.Batch;
import org.evenmatch.embedded.Engine.Input;
import org.evenmatch.files.FileRef;
import org.evenmatch.format.ReadOptions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** In each test, a long input comes before a short one, which is therefore read first. */
@Timeout(120)
class LocalBatchesTest {
  private static final int LONG = 50_000;
  private static final String MARC_START = "=LDR  00000nam a2200000 a 4500\n=001  #\n";

  @TempDir private Path folder;
  private final List<Input> heard = new ArrayList<>();
  private EngineResources workspace;
  private LocalBatches batches;

  @BeforeEach
  void open() throws IOException {
    workspace = new EngineResources(new Engine.Settings(4, EngineResources.LEAST_MEMORY, folder));
    batches = new LocalBatches(workspace, 4);
  }

  @AfterEach
  void close() throws IOException {
    workspace.close();
  }

  @Test
  void batchesHaveTheOrderOfTheInputs() throws IOException {
    Input first = input("a.csv", "id,v\n" + numbered("#,x\n", LONG));
    Input second = input("b.csv", "id,v\n1,y\n");
    loadAll(first, second);
    assertThat(heard).containsExactly(first, second);
    assertThat(batches.snapshot().batches()).map(Batch::rows).containsExactly(LONG, 1);
  }

  @Test
  void theFirstBadInputFailsAndLaterOnesLeaveNothing() throws IOException {
    Input good = input("a.csv", "id,v\n1,x\n");
    Input bad = input("b.csv", "id,v\n" + numbered("#,x\n", LONG) + ",no id\n");
    Input alsoBad = input("c.csv", "id,v\n,no id\n");
    Input later = input("d.csv", "id,v\n2,x\n");
    assertThatThrownBy(() -> loadAll(good, bad, alsoBad, later)).hasMessageContaining("b.csv");
    assertThat(heard).containsExactly(good);
    List<Batch> kept = batches.snapshot().batches();
    assertThat(kept).hasSize(1);
    assertThat(workspace.scratch().resolveSibling("files").toFile().list())
        .hasSameElementsAs(kept.getFirst().files().stream().map(FileRef::name).toList());
  }

  @Test
  void aContinuationSeesTheTitlesOfEarlierInputs() throws IOException {
    Input whole = input("a.mrk", numbered(MARC_START + "=245  10$aEmma\n\n", LONG));
    Input rest = input("b.mrk", numbered(MARC_START + "=500  10$aNotes\n", 1));
    assertThatThrownBy(() -> loadAll(whole, rest)).hasMessageContaining("no 245");
    assertThat(heard).containsExactly(whole);
  }

  private void loadAll(Input... inputs) throws IOException {
    batches.loadAll(List.of(inputs), (input, _) -> heard.add(input));
  }

  private Input input(String name, String text) throws IOException {
    Path file = Files.writeString(folder.resolve(name), text);
    return new Input(file, ReadOptions.DEFAULT.withSource("s"), false);
  }

  private static String numbered(String template, int count) {
    return IntStream.range(0, count)
        .mapToObj(id -> template.replace("#", Integer.toString(id)))
        .collect(Collectors.joining());
  }
}
