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
import org.evenmatch.format.ReadOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NumberedRowsTest {
  /** More than a chunk has. */
  private static final int MANY = 70_000;

  private static final ReadOptions OPTIONS = ReadOptions.DEFAULT.withSource("s");

  @TempDir private Path folder;

  @Test
  void theNumbersRunThroughChunksAndFilesWhateverIdsTheyHave() throws IOException {
    String names =
        IntStream.rangeClosed(1, MANY)
            .mapToObj(number -> "n" + number + ";x\n")
            .collect(Collectors.joining("", "name;other\n", ""));
    List<Path> files =
        List.of(
            file("a.csv", names),
            file("b.csv", "id,name\n7,n2\n7,alone\n,n69999\n"),
            file("c.jsonl", "{\"name\": \"n3\"}\n"));
    List<String> joined = new ArrayList<>();

    try (Engine engine = Engine.open()) {
      engine.loadAll(List.of(new Engine.Input(files, OPTIONS, false, true)), (_, _) -> {});
      engine
          .run("{dataset: d, blocking: [[name]]}")
          .forEachEntity(0, (id, entity) -> joined.add(id + " " + entity));
    }

    assertThat(joined)
        .hasSize(MANY + 4)
        .contains("s:70001 s:2", "s:70002 s:70002", "s:70003 s:69999", "s:70004 s:3");
  }

  @Test
  void whatWouldShiftOrReplaceIdsIsRefused() throws IOException {
    List<Path> table = List.of(file("a.csv", "name,age\nAnn,1\nBob,2,3\n"));
    List<Path> marc =
        List.of(file("b.mrk", "=LDR  00000nam a2200000 a 4500\n=001  9\n=245  10$aEmma\n\n"));

    try (Engine engine = Engine.open()) {
      assertThatThrownBy(() -> engine.load(table.getFirst(), OPTIONS))
          .hasMessageContaining("--number-rows");
      assertThatThrownBy(() -> new Engine.Input(table, OPTIONS, true, true))
          .hasMessageContaining("--skip-unreadable");
      assertThatThrownBy(() -> number(engine, table)).hasMessageContaining("line 3");
      assertThatThrownBy(() -> number(engine, marc)).hasMessageContaining("is for tables");
    }
  }

  private static void number(Engine engine, List<Path> files) throws IOException {
    engine.loadAll(List.of(new Engine.Input(files, OPTIONS, false, true)), (_, _) -> {});
  }

  private Path file(String name, String text) throws IOException {
    return Files.writeString(folder.resolve(name), text);
  }
}
