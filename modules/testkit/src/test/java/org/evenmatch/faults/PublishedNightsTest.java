package org.evenmatch.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.embedded.Engine;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublishedNightsTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theModelHasTheEntitiesOfAnEngineWithoutFaults(long seed) throws IOException {
    PublishedNights nights = new PublishedNights(seed);
    for (int number = 0; number < 60; number += 3) {
      PublishedNights.Night night = nights.night(number);
      Map<String, List<String>> entities = new HashMap<>();
      try (Engine engine = Engine.open()) {
        engine.add(
            null,
            night.keys().entrySet().stream()
                .map(record -> Map.of("id", record.getKey(), "key", record.getValue()))
                .toList());
        for (List<String> row : night.decisions()) {
          Decision.Kind kind = Decision.Kind.valueOf(row.getFirst().toUpperCase(Locale.ROOT));
          engine.addOverride(
              Decision.of(row.get(1), row.get(2), new Decision.Note(kind, 0, "", "")));
        }
        engine
            .run(night.jobFile("d"))
            .forEachEntity(
                1,
                (id, entity) -> entities.computeIfAbsent(entity, _ -> new ArrayList<>()).add(id));
      }
      entities.values().forEach(members -> members.sort(null));
      assertThat(entities.values()).containsExactlyInAnyOrderElementsOf(night.entities());
    }
  }
}
