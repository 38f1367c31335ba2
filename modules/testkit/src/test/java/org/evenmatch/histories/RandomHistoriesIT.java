package org.evenmatch.histories;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.client.Client;
import org.evenmatch.local.TestCluster;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/**
 * After any history, a job that builds on others and its publication give the answers of full jobs
 * at the same snapshots. It uses only the HTTP API. These system properties steer it:
 *
 * <ul>
 *   <li>{@code histories.seeds} and {@code histories.first}: how many seeds, and from which
 *   <li>{@code histories.chain}: the rounds of seed 0
 *   <li>{@code histories.nodes}: the size of the cluster
 *   <li>{@code histories.replay}: plays the file that a failure left, and no seed
 *   <li>{@code histories.shrink}: how many shorter histories to try after a failure
 * </ul>
 */
class RandomHistoriesIT {
  private static final int FIRST = Integer.getInteger("histories.first", 0);
  private static final int SEEDS = Integer.getInteger("histories.seeds", Shape.FIXED);
  private static final int NODES = Integer.getInteger("histories.nodes", 2);
  private static final int SHRINKS = Integer.getInteger("histories.shrink", 0);
  private static final Path FAILED = Path.of("target", "histories").toAbsolutePath();

  private final AtomicInteger names = new AtomicInteger();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyRoundEqualsAFullJob(boolean renames, @TempDir Path scratch) throws Exception {
    try (TestCluster cluster = TestCluster.start(scratch, NODES);
        Client client = cluster.connect("cluster.yaml");
        ExecutorService players = Executors.newFixedThreadPool(Shape.FIXED)) {
      String replay = System.getProperty("histories.replay");
      if (replay != null) {
        play(client, "replayed", Step.read(Path.of(replay)));
        return;
      }
      List<Callable<TwinPlayer>> histories =
          IntStream.range(FIRST, FIRST + SEEDS)
              .<Callable<TwinPlayer>>mapToObj(
                  seed ->
                      () ->
                          play(
                              client,
                              (renames ? "renaming-" : "seed-") + seed,
                              new RandomHistory(seed, renames).steps))
              .toList();
      List<TwinPlayer> played = new ArrayList<>();
      for (Future<TwinPlayer> history : players.invokeAll(histories)) {
        played.add(history.get());
      }
      checkCoverage(played, renames);
    }
  }

  /** Full jobs would agree with each other, and refused changes would test nothing. */
  private static void checkCoverage(List<TwinPlayer> played, boolean renames) {
    List<JsonNode> later = played.stream().flatMap(player -> player.laterJobs.stream()).toList();
    List<String> excuses =
        later.stream()
            .filter(job -> job.get("parent").isNull())
            .map(job -> job.get("full_because").asString())
            .toList();
    assertThat(excuses)
        .as("reasons for full jobs among %d", later.size())
        .hasSizeLessThan(later.size() / 3);
    if (FIRST == 0 && SEEDS >= Shape.FIXED) {
      Set<String> accepted = new TreeSet<>();
      played.forEach(player -> accepted.addAll(player.accepted));
      if (renames) {
        assertThat(accepted)
            .contains("renaming load", "renaming dump", "renaming cut dump")
            .contains("held", "undo", "revert", "compact");
        return;
      }
      assertThat(accepted)
          .contains("add", "edit", "reload", "delete", "giant", "grow", "dump", "undo", "compact")
          .contains("doubtful dump", "held", "move")
          .contains(
              "together", "apart", "split", "forget", "rest", "wake", "revert", "split block");
      assertThat(longestChain(played.getFirst().laterJobs))
          .as("the longest chain")
          .isGreaterThanOrEqualTo(15);
    }
  }

  private static int longestChain(List<JsonNode> jobs) {
    int longest = 0;
    int chain = 0;
    for (JsonNode job : jobs) {
      chain = job.get("parent").isNull() ? 0 : chain + 1;
      longest = Math.max(longest, chain);
    }
    return longest;
  }

  private TwinPlayer play(Client client, String name, List<Step> steps) throws IOException {
    TwinPlayer player = new TwinPlayer(client, name);
    Throwable failure = catchThrowable(() -> player.play(steps));
    if (failure == null) {
      return player;
    }
    List<Step> shortest = shrink(client, steps.subList(0, player.played()), failure);
    Path file = Files.createDirectories(FAILED).resolve(name + ".jsonl");
    Step.write(shortest, file);
    throw new AssertionError(
        "%s fails after %s. Repeat it with -Dhistories.replay=%s, and add -Dhistories.shrink=100 to shorten it."
            .formatted(name, shortest.stream().map(Step::what).toList(), file),
        failure);
  }

  /** Leaves out ever shorter runs of steps, as long as a failure of the same class remains. */
  private List<Step> shrink(Client client, List<Step> failing, Throwable failure) {
    List<Step> shortest = failing;
    int tries = SHRINKS;
    for (int run = failing.size() / 2; run > 0; run /= 2) {
      for (int end = shortest.size() - 1; end >= run && tries-- > 0; ) {
        List<Step> shorter = new ArrayList<>(shortest);
        shorter.subList(end - run, end).clear();
        TwinPlayer player = new TwinPlayer(client, "shrunk-" + names.incrementAndGet());
        if (failure.getClass().isInstance(catchThrowable(() -> player.play(shorter)))) {
          shortest = shorter.subList(0, player.played());
        }
        end = Math.min(end - run, shortest.size() - 1);
      }
    }
    return shortest;
  }
}
