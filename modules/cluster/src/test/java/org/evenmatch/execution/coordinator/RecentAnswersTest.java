package org.evenmatch.execution.coordinator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.evenmatch.execution.TestNodes;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A holder may die while a commit waits, so the commit must ask after each long wait. */
@Timeout(120)
class RecentAnswersTest {
  private record OneFile(boolean startsSmall) implements Flow {
    @Override
    public Commit run(FlowContext context) {
      FileRef file = context.sink().save(new byte[1], 1);
      return new Commit(file, List.of(file));
    }
  }

  private final List<String> ended = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> awaited = new CompletableFuture<>();
  private TestNodes nodes;

  @BeforeEach
  void start(@TempDir Path folder) {
    nodes = new TestNodes(folder, 3, 0, 1L << 30);
    nodes.holdersAnswer = true;
    nodes.holdersVerify = true;
  }

  @AfterEach
  void stop() {
    nodes.close();
  }

  @Test
  void newFilesAreSavedAfterASlowVerification() {
    nodes.beforeStep =
        step -> {
          if (step.equals("verify")) {
            Threads.await(awaited, Duration.ofSeconds(1));
          }
          ended.add(step);
          if (step.equals("save")) {
            awaited.complete(true);
          }
        };
    commit(new OneFile(true));

    assertThat(ended).containsSubsequence("verify", "save");
  }

  @Test
  void inheritedFilesAreSearchedAfterASlowSave() {
    CompletableFuture<Thread> searcher = new CompletableFuture<>();
    nodes.beforeStep =
        step -> {
          if (step.equals("save")) {
            awaitSleeper(Waits.result(searcher));
            Threads.sleep(Duration.ofSeconds(1));
          }
          ended.add(step);
          if (step.equals("search")) {
            searcher.complete(Thread.currentThread());
          }
        };
    commit(new OneFile(true));

    assertThat(ended).containsSubsequence("save", "search");
  }

  @Test
  void aLoggedRunCallsTheRollAfterHealing() {
    RunInfo parent = commit(new OneFile(false));
    FileRef file = Wire.decode(parent.result(), FileRef.class);
    nodes.beforeStep = ended::add;
    nodes.holdersAnswer = false;
    commit(_ -> new Flow.Commit(true, List.of(file)), parent.id());

    assertThat(ended).containsSubsequence("healed", "roll", "search");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitSearchesAgainUntilNoNodeHasGoneDownMeanwhile(boolean small) {
    AtomicInteger searches = new AtomicInteger();
    nodes.beforeStep =
        step -> {
          if (step.equals("search") && searches.incrementAndGet() <= 5) {
            nodes.losses.incrementAndGet();
          }
        };
    commit(new OneFile(small));

    assertThat(searches).hasValueGreaterThan(5);
  }

  /** Until then, the commit has not begun to time the save. */
  private static void awaitSleeper(Thread thread) {
    while (thread.getState() != Thread.State.WAITING) {
      Threads.sleep(Duration.ofMillis(1));
    }
  }

  private RunInfo commit(Flow flow, String... inputs) {
    String key = nodes.register(flow);
    RunInfo run =
        nodes.await(
            nodes.runs.start(key, "test", "data", List.of(inputs), key.getBytes(UTF_8)).id());
    assertThat(run.state()).as(run.error()).isEqualTo(RunInfo.State.COMMITTED);
    return run;
  }
}
