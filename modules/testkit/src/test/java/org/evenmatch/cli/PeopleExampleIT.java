package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.evenmatch.base.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs every command of the example on people. */
class PeopleExampleIT {
  @Test
  void trainingWithoutLabelsLinksThePeople(@TempDir Path temp)
      throws IOException, InterruptedException {
    PageScript.run(
        temp,
        "cp '%s'/* .\n".formatted(Path.of("examples/people").toAbsolutePath())
            + String.join("", PageScript.blocks("examples/people/README.md"))
            + "evenmatch evaluate linked truth.csv --json > quality.json");

    JsonNode entities =
        Json.builder()
            .build()
            .readTree(Files.readString(temp.resolve("quality.json")))
            .path("entities");
    assertThat(entities.path("precision").asDouble()).isGreaterThan(0.97);
    assertThat(entities.path("recall").asDouble()).isGreaterThan(0.97);
    assertThat(Files.readAllLines(temp.resolve("linked/matches.csv")).stream().skip(1))
        .allMatch(row -> row.matches("customers:c[0-9]+,signups:s[0-9]+,.*"));
  }
}
