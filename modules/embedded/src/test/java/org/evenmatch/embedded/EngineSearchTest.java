package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.TableFormat;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EngineSearchTest {
  @ParameterizedTest
  @CsvSource({"id=north:17, north:17", "id=south:b5, south:b5", "_id=17, south:b5"})
  void aTermNamesAColumnOfTheAnswer(String term, String expected, @TempDir Path folder)
      throws IOException {
    try (Engine engine = Engine.open()) {
      engine.add("north", List.of(Map.of("id", "17", "title", "Emma")));
      Path south = Files.writeString(folder.resolve("south.csv"), "id,barcode,title\n17,b5,Emma\n");
      engine.load(south, new ReadOptions(null, "barcode", "south", null, null, 0));
      engine
          .catalogue()
          .publish(
              engine.run(
                  "{dataset: d, blocking: [[title]], compare: [{field: title, levels: [{exact: true, weight: 1}]}]}"));
      ByteArrayOutputStream out = new ByteArrayOutputStream();
      engine.catalogue().find(List.of(term), null, null, 9, TableFormat.CSV, out);
      assertThat(out.toString(StandardCharsets.UTF_8).lines().skip(1))
          .singleElement()
          .asString()
          .startsWith(expected + ",");
    }
  }
}
