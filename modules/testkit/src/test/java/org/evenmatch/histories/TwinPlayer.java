package org.evenmatch.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import org.evenmatch.histories.PlayedDataset.Round;
import org.evenmatch.membership.Threads;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Plays a history on two data sets. The jobs of one build on each other, and those of its twin run
 * in full. One data set would not do, as a full job would become the next job's parent.
 */
final class TwinPlayer {
  private static final Duration COMPACTION = Duration.ofMinutes(3);
  private static final List<String> FIGURES =
      List.of("records", "pairs", "scores", "score_bin_width", "threshold", "fields", "rules");

  private record Both<T>(T built, T full) {}

  /** The reports of the jobs that could build on another. */
  final List<JsonNode> laterJobs = new ArrayList<>();

  /** The kinds of event that the cluster has accepted. */
  final Set<String> accepted = new TreeSet<>();

  private final PlayedDataset built;
  private final PlayedDataset full;
  private final TwinPublications publications;
  private final RenamingModel renamings;
  private @Nullable Both<Round> last;
  private boolean reverted;
  private int played;

  TwinPlayer(Client client, String name) {
    built = new PlayedDataset(client, "built-" + name, false);
    full = new PlayedDataset(client, "full-" + name, true);
    publications = new TwinPublications(built, full);
    renamings = new RenamingModel(built);
  }

  /** The steps that it has begun. */
  int played() {
    return played;
  }

  void play(List<Step> steps) {
    for (Step step : steps) {
      played++;
      switch (step.kind()) {
        case CHANGE -> change(step, step.body());
        case COMPACT -> compact(step);
        case ROUND -> round(step.body());
        case REVERT -> revert();
        case READ -> step.body().lines().forEach(this::read);
      }
    }
    built.drop();
    full.drop();
  }

  private Optional<JsonNode> change(Step step, String body) {
    Consumer<Optional<JsonNode>> check = renamings.before(step);
    Both<Optional<JsonNode>> answers = both(side -> side.change(step.target(), step.query(), body));
    check.accept(answers.built);
    assertThat(answers.built.isPresent()).as("accepted").isEqualTo(answers.full.isPresent());
    answers.built.ifPresent(_ -> accepted.add(step.what()));
    answers
        .built
        .filter(answer -> answer.path("held").asInt(0) > 0)
        .ifPresent(_ -> accepted.add("held"));
    return answers.built;
  }

  private void compact(Step step) {
    List<JsonNode> receipts =
        step.body().lines().map(line -> change(step, line + "\n").orElseThrow()).toList();
    long first = receipts.getFirst().get("batch").asLong();
    long start = System.nanoTime();
    while (built
        .json(built.get())
        .get("batches")
        .valueStream()
        .noneMatch(
            batch -> batch.get("merged").asBoolean() && batch.get("batch").asLong() >= first)) {
      assertThat(Threads.since(start)).as("waiting for a compaction").isLessThan(COMPACTION);
      Threads.sleep(Duration.ofMillis(100));
    }
  }

  private void round(String jobFile) {
    Both<Round> now = both(side -> side.round(jobFile));
    assertThat(now.full.report().get("parent").isNull()).as("the twin ran in full").isTrue();
    assertThat(now.built.report().get("full_because").asString("")).doesNotContain("failed");
    assertSameRows("pairs", now.built.pairs(), now.full.pairs());
    for (String figure : FIGURES) {
      assertThat(now.built.report().get(figure))
          .as("report: %s", figure)
          .isEqualTo(now.full.report().get(figure));
    }
    assertSameRows("entities", now.built.entities(), now.full.entities());
    publications.check(now.built.publication(), now.full.publication());
    publications.checkEntities(now.full.entities());
    renamings.published(publications.latest());
    if (last != null) {
      laterJobs.add(now.built.report());
      if (laterJobs.size() % 4 == 0) {
        String kept = last.built.job();
        assertSameRows(
            "pairs of a kept job",
            built.rows(ApiCall.get("jobs", kept, "pairs")),
            last.full.pairs());
        assertSameRows(
            "entities of a kept job",
            built.rows(ApiCall.get("jobs", kept, "entities")),
            last.full.entities());
      }
    } else if (built.json(ApiCall.get("jobs", now.built.job(), "plan")).get("split_blocks").asInt()
        > 0) {
      accepted.add("split block");
    }
    last = now;
    reverted = false;
  }

  private void revert() {
    Both<Optional<JsonNode>> answers = both(side -> side.change("revert", Map.of(), ""));
    assertThat(answers.built.isPresent()).as("reverted").isEqualTo(answers.full.isPresent());
    if (answers.built.isPresent()) {
      publications.check(answers.built.get(), answers.full.orElseThrow());
      renamings.reverted();
      accepted.add("revert");
      reverted = true;
    }
  }

  private void read(String record) {
    publications.checkEntityOf(record);
    if (last == null || reverted || !publications.latest().containsKey(record)) {
      return;
    }
    List<String> pairs =
        last.full.pairs().stream()
            .filter(row -> row.startsWith(record + ",") || row.contains("," + record + ","))
            .toList();
    ApiCall lookUp = ApiCall.get("jobs", last.built.job(), "pairs").with("record", record);
    assertSameRows("pairs of " + record, built.rows(lookUp), pairs);
    publications.checkMatch(record, pairs);
  }

  private <T> Both<T> both(Function<PlayedDataset, T> action) {
    CompletableFuture<T> twin =
        CompletableFuture.supplyAsync(() -> action.apply(full), Thread::startVirtualThread);
    return new Both<>(action.apply(built), twin.join());
  }

  /** In any order. A failure shows only a few of the rows that differ. */
  static void assertSameRows(String what, List<String> found, List<String> expected) {
    if (found.equals(expected)) {
      return;
    }
    Map<String, Integer> surplus = new TreeMap<>();
    found.forEach(row -> surplus.merge(row, 1, Integer::sum));
    expected.forEach(row -> surplus.merge(row, -1, Integer::sum));
    surplus.values().removeIf(count -> count == 0);
    if (!surplus.isEmpty()) {
      fail(
          "%s: %d rows differ. Surplus (1) or lacking (-1): %s",
          what, surplus.size(), surplus.entrySet().stream().limit(10).toList());
    }
  }
}
