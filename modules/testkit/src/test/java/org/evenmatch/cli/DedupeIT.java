package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** {@link TutorialIT} compares the same for MARC files and the preset. */
class DedupeIT {
  @Test
  void itGivesWhatAClusterGives(@TempDir Path temp) throws IOException, InterruptedException {
    PageScript.run(
        temp,
        """
        evenmatch generate --scale 0.000002 --out night >/dev/null
        echo 'entities: {apart_below: 0, one_per_source: true}' >>night/job.yaml
        echo '{"title": "no id"}' >>night/records/lib0001-part0.jsonl
        evenmatch cluster start --dir cluster --nodes 1 --tolerate 0
        export EVENMATCH_CLUSTER=cluster/cluster.yaml
        evenmatch load night night/records/* --source-per-file --rejects rejects.csv
        evenmatch pairs "$(evenmatch run night/job.yaml)" --min-score 8 --out first.csv
        evenmatch override night --apart $(sed -n 2p first.csv | cut -d, -f1,2 | tr , ' ')
        evenmatch override night --together $(sed -n '2p;$p' first.csv | cut -d, -f1)
        evenmatch overrides night --out overrides.csv
        evenmatch dedupe night/records/* --job night/job.yaml --skip-unreadable --overrides overrides.csv --out alone
        job=$(evenmatch run night/job.yaml)
        evenmatch pairs "$job" --min-score 8 --out matches.csv
        evenmatch entities "$job" --out entities.csv
        evenmatch report "$job" --json >report.json
        """);

    for (String table : List.of("matches.csv", "entities.csv", "rejects.csv")) {
      assertThat(sorted(temp.resolve("alone").resolve(table)))
          .hasSizeGreaterThan(1)
          .isEqualTo(sorted(temp.resolve(table)));
    }
    JsonNode alone = JsonMapper.shared().readTree(temp.resolve("alone/report.json"));
    JsonNode cluster = JsonMapper.shared().readTree(temp.resolve("report.json"));
    assertThat(alone.propertyNames()).containsExactlyElementsOf(cluster.propertyNames());
    for (String field : List.of("state", "records", "pairs", "scores", "fields", "rules")) {
      assertThat(alone.get(field)).isEqualTo(cluster.get(field));
    }
  }

  private static List<String> sorted(Path table) throws IOException {
    return Files.readAllLines(table).stream().sorted().toList();
  }
}
