package org.evenmatch.service.follow;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.service.catalogue.Publisher;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each step begins by itself, and ends when the test says. */
@Timeout(60)
class PipelineTest implements Pipeline.Steps {
  private static final Publisher.Fold FOLD = new Publisher.Fold("layers-1", "key");

  private final Map<String, CompletableFuture<Boolean>> events = new ConcurrentHashMap<>();
  private final List<String> adopters = new CopyOnWriteArrayList<>();
  private volatile Publisher.@Nullable Fold fold;

  @Test
  void theNextJobAndItsEntitiesRunBesideAPublication() {
    try (Pipeline pipeline = open(false)) {
      end("job 1", "entities 1");
      assertThat(pipeline.next().job().id()).isEqualTo("1");

      end("job 2");
      awaitStart("entities 2");
      assertThat(event("start of job 3")).isNotDone();

      end("entities 2");
      assertThat(pipeline.next().job().id()).isEqualTo("2");
      awaitStart("job 3");
    }
  }

  @Test
  void oneRoundAdoptsAFoldInBothItsSteps() {
    fold = FOLD;
    try (Pipeline pipeline = open(false)) {
      end("job 1", "entities 1", "job 2", "entities 2");

      assertThat(pipeline.next().fold()).isEqualTo(FOLD);
      assertThat(pipeline.next().fold()).isNull();
      assertThat(adopters).containsExactly("1");
    }
  }

  @Test
  void aFailedJobLetsTheRoundBeforeItOut() {
    try (Pipeline pipeline = open(false)) {
      end("job 1");
      event("job 2").completeExceptionally(Failure.notNow("no job"));
      awaitStart("job 2");
      end("entities 1");

      assertThat(pipeline.next().job().id()).isEqualTo("1");
      assertThatThrownBy(pipeline::next).hasMessage("no job");
    }
  }

  @Test
  void failedEntitiesEndIt() {
    try (Pipeline pipeline = open(false)) {
      end("job 1", "job 2");
      event("entities 1").completeExceptionally(Failure.notNow("no entities"));

      assertThatThrownBy(pipeline::next).hasMessage("no entities");
    }
  }

  @Test
  void aCarefulRoundRunsAlone() {
    try (Pipeline pipeline = open(true)) {
      end("job 1", "entities 1", "job 2", "entities 2");
      assertThat(pipeline.next().job().id()).isEqualTo("1");
      assertThat(event("start of job 2")).isNotDone();

      assertThat(pipeline.next().job().id()).isEqualTo("2");
      awaitStart("job 3");
    }
  }

  private Pipeline open(boolean careful) {
    return new Pipeline(this, careful, Thread.ofVirtual().factory());
  }

  @Override
  public void awaitChange(@Nullable RunInfo last) {}

  @Override
  public RunInfo runJob(@Nullable RunInfo last) {
    String id = Integer.toString(last == null ? 1 : Integer.parseInt(last.id()) + 1);
    play("job " + id);
    return new RunInfo(
        id, "job", "d", null, List.of(), new byte[0], RunInfo.State.COMMITTED, null, null, 0, 0);
  }

  @Override
  public Publisher.@Nullable Fold fold() {
    return fold;
  }

  @Override
  public void findEntities(RunInfo job, Publisher.@Nullable Fold adopted) {
    if (adopted != null) {
      adopters.add(job.id());
    }
    play("entities " + job.id());
  }

  private void play(String step) {
    event("start of " + step).complete(true);
    var _ = Waits.result(event(step));
  }

  private void awaitStart(String step) {
    var _ = Waits.result(event("start of " + step));
  }

  private void end(String... steps) {
    List.of(steps).forEach(step -> event(step).complete(true));
  }

  private CompletableFuture<Boolean> event(String name) {
    return events.computeIfAbsent(name, _ -> new CompletableFuture<>());
  }
}
