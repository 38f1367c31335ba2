package org.evenmatch.embedded;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.evaluate.Labels;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Training with labels, and what only they can tell. */
class EngineLabelsTest extends TrainingFixture {
  @Test
  void severalSourcesMustStateOnePerSourceAndAreShownTheEvidence() throws IOException {
    List<Map<String, String>> all = people.households(1500, 2, 0.6);
    addAsTwoSources(all);
    assertThatThrownBy(() -> engine.train(JOB))
        .hasMessageContainingAll("must state", "one_per_source", "estimated matches across");

    List<Map<String, String>> duplicates = people.households(3, 1, 1);
    add("s0", duplicates);
    Labels truth =
        labels(
            "id,entity_id",
            Stream.concat(all.stream(), duplicates.stream())
                .map(record -> id(record) + "," + InventedPeople.person(id(record))));
    assertThatThrownBy(() -> engine.train(JOB + "entities: {apart_below: -5}", truth))
        .hasMessageContainingAll("must state", "and 3 within a source, such as s0:");
    assertThat(engine.train(JOB + CLEAN, truth).warnings())
        .anyMatch(text -> text.startsWith("3 labelled matches lie within a source"));
  }

  @ParameterizedTest
  @CsvSource({"1, 40, false", "19, 40, false", "40, 19, false", "20, 20, true"})
  void twentyLabelsOfEachSortAreNeeded(int matches, int others, boolean enough) throws IOException {
    add(null, people.households(100, 1, 1));
    Labels few =
        labels(
            "id_l,id_r,label",
            Stream.concat(
                IntStream.rangeClosed(1, matches).mapToObj(n -> "%d-0,%d-1,1".formatted(n, n)),
                IntStream.rangeClosed(1, others).mapToObj(n -> "%d-0,%d-1,0".formatted(n, n + 1))));
    if (enough) {
      assertThat(engine.train(JOB, few).matches()).isEqualTo(matches);
    } else {
      assertThatThrownBy(() -> engine.train(JOB, few)).hasMessageContaining("too few labels");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id_l,id_r/1-0,1-1/2-0,2-1", "id,entity_id/1-0,a/1-1,a/2-0,b/2-1,b"})
  void aFewTruePairsOrEntitiesAreRefusedToo(String table) throws IOException {
    add(null, people.households(100, 1, 1));
    Labels few = labels(table.replace('/', '\n'), Stream.of());
    assertThatThrownBy(() -> engine.train(JOB, few)).hasMessageContaining("too few labels");
  }

  @Test
  void labelsInSplinksLayoutGiveTheSameJob() throws IOException {
    addAsTwoSources(people.households(300, 1, 1));
    List<List<Integer>> rows =
        IntStream.range(1, 200).mapToObj(n -> List.of(n, n + n % 2, 1 - n % 2)).toList();
    Labels splinks =
        labels(
            "source_dataset_l,unique_id_l,source_dataset_r,unique_id_r,clerical_match_score",
            rows.stream().map(row -> "s0,%d-0,s1,%d-1,%d.0".formatted(row.toArray())));
    Labels plain =
        labels(
            "id_l,id_r,label", rows.stream().map(row -> "%d-0,%d-1,%d".formatted(row.toArray())));
    assertThat(engine.train(JOB + CLEAN, splinks)).isEqualTo(engine.train(JOB + CLEAN, plain));
  }

  @Test
  void learnsFromEachKindOfLabels() throws IOException {
    List<Map<String, String>> records = people.households(1500, 4, 0.3);
    add("lib", records);
    List<String> ids = records.stream().map(TrainingFixture::id).toList();
    List<String> neighbours =
        IntStream.range(0, 1500)
            .mapToObj(i -> ids.get(i) + "," + ids.get(i + 1) + "," + ids.get(i).endsWith("-1"))
            .toList();
    for (Labels labels :
        List.of(
            labels(
                "id,entity_id",
                ids.stream().limit(2000).map(id -> id + "," + InventedPeople.person(id))),
            labels(
                "id_l,id_r",
                ids.stream()
                    .filter(id -> id.endsWith("-1"))
                    .map(id -> id + "," + id.replace("-1", "-0"))),
            labels("id_l,id_r,label", neighbours.stream()))) {
      assertThat(f1(engine.train(JOB, labels))).isGreaterThan(0.95);
    }
    for (String kind : List.of("true", "false")) {
      Labels oneKind =
          labels("id_l,id_r,label", neighbours.stream().filter(row -> row.endsWith(kind)));
      assertThatThrownBy(() -> engine.train(JOB, oneKind))
          .hasMessageContaining("matches and non-matches");
    }
    Labels strangers = labels("id_l,id_r", Stream.of("x,y"));
    assertThatThrownBy(() -> engine.train(JOB, strangers)).hasMessageContaining("name no record");
  }

  @Test
  void householdsWithoutDuplicatesAreRefusedWithOrWithoutLabels() throws IOException {
    List<Map<String, String>> records = people.households(2000, 1, 0);
    records.addAll(people.households(500, 4, 0));
    add(null, records);
    assertThatThrownBy(() -> engine.train(JOB)).hasMessageContaining("like a household");

    Labels truth = labels("id,entity_id", records.stream().map(one -> id(one) + "," + id(one)));
    assertThatThrownBy(() -> engine.train(JOB, truth)).hasMessageContaining("but 0 of the");
  }

  @Test
  void levelsThatMissTheCopiesGiveTooFewMatchesUnlessLabelsNameThem() throws IOException {
    List<Map<String, String>> records = people.households(1500, 1, 0.4);
    List<String> copies = ofCopy(records, "1").stream().map(TrainingFixture::id).toList();
    for (Map<String, String> copy : ofCopy(records, "1").subList(0, copies.size() / 2)) {
      Stream.of("first", "street", "suburb", "postcode")
          .forEach(field -> copy.put(field, field + id(copy)));
      copy.put("last", "spelled " + copy.get("last"));
    }
    add(null, records);
    Labels truth =
        labels("id_l,id_r", copies.stream().map(id -> id + "," + id.replace("-1", "-0")));

    assertThat(engine.train(JOB).matches()).isLessThan(copies.size() * 2L / 3);
    assertThat(engine.train(JOB, truth).matches()).isGreaterThan(copies.size() * 4L / 5);
  }
}
