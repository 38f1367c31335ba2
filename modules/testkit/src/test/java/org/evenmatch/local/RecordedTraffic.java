package org.evenmatch.local;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.ChangeSender;
import org.evenmatch.client.Client;
import org.evenmatch.membership.Threads;

/**
 * One client that adds a record to a single block, runs a job and reads its pairs, again and again.
 * It notes each answer, and no request may fail.
 */
final class RecordedTraffic implements AutoCloseable {
  private record Round(int records, List<String> pairs) {}

  private static final String JOB = "{dataset: d,  blocking: [[block]]}";

  private final Client client;
  private final List<Round> rounds = new CopyOnWriteArrayList<>();
  private final Future<?> sender;
  private volatile boolean ending;

  RecordedTraffic(Client client) {
    this.client = client;
    FutureTask<Boolean> task = new FutureTask<>(this::send, true);
    Thread.ofPlatform().daemon().start(task);
    sender = task;
  }

  private void send() {
    for (int records = 1; !ending; records++) {
      byte[] csv = ("id,block\n" + id(records) + ",b\n").getBytes(StandardCharsets.UTF_8);
      new ChangeSender(client)
          .apply(
              ApiCall.post("datasets", "d", "batches")
                  .with("file", "a.csv")
                  .sending("text/csv", csv));
      ApiCall start =
          ApiCall.post("jobs").sending("application/yaml", JOB.getBytes(StandardCharsets.UTF_8));
      String job = client.json(start).get("job").asString();
      assertThat(client.json(ApiCall.get("jobs", job).with("wait", 300)).get("state").asString())
          .isEqualTo("committed");
      String table =
          client.call(
              ApiCall.get("jobs", job, "pairs"),
              answer -> new String(answer.body().readAllBytes(), StandardCharsets.UTF_8));
      rounds.add(
          new Round(
              records,
              table.lines().skip(1).map(row -> row.substring(0, row.lastIndexOf(','))).toList()));
    }
  }

  private static String id(int record) {
    return "r%04d".formatted(record);
  }

  /** Waits until a round that has not begun yet has ended. */
  void awaitRound() {
    int wanted = rounds.size() + 2;
    while (rounds.size() < wanted) {
      if (Threads.await(sender, Duration.ofMillis(20))) {
        Threads.get(sender);
      }
    }
  }

  /** Ends the traffic. Each job must have given every pair of the records before it, once. */
  void check() {
    close();
    Threads.get(sender);
    List<String> expected = new ArrayList<>();
    for (Round round : rounds) {
      IntStream.range(1, round.records)
          .forEach(other -> expected.add(id(other) + "," + id(round.records)));
      assertThat(round.pairs)
          .as("the pairs of %d records", round.records)
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @Override
  public void close() {
    ending = true;
  }
}
