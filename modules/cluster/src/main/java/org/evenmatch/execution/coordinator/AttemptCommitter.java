package org.evenmatch.execution.coordinator;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.metadata.AcceptedAttempt;
import org.evenmatch.metadata.run.AcceptAttempts;
import org.evenmatch.schedule.RunKey;
import org.evenmatch.schedule.RunSchedule;
import org.evenmatch.task.RunEvent;
import org.slf4j.MDC;

/**
 * Logs a run's finished attempts in batches: at once if that completes a stage, else now and then.
 */
record AttemptCommitter(Coordinator leader, RunDriver driver, RunSchedule schedule, StepLog steps)
    implements Runnable {
  private static final long LEAST_PERIOD_MILLIS = 200;
  private static final int MAX_ATTEMPTS = 4096;
  private static final int MAX_BYTES = 2 << 20;
  private static final int BYTES_PER_FILE = 128;

  @Override
  public void run() {
    MDC.put("job", schedule.key().id());

    try {
      while (true) {
        driver.stats.enrol(leader.workerSet());
        long period = Math.max(LEAST_PERIOD_MILLIS, leader.period().toMillis() / 4);
        leader.dispatcher.await(schedule::awaitsLog, Duration.ofMillis(period));
        leader.dispatcher.call(_ -> schedule.takeRetries()).forEach(this::noteRetry);
        List<AcceptedAttempt> batch =
            leader.dispatcher.call(_ -> schedule.takeUnlogged(MAX_ATTEMPTS));
        if (!batch.isEmpty() || driver.stats.hasNewEvents()) {
          pieces(batch).forEach(this::log);
        }
      }
    } catch (Failure failure) {
      switch (failure.kind()) {
        // The term, this epoch or the run is over. The driver's thread deals with each.
        case NOT_NOW, JOB_ENDED, NOT_FOUND -> {}
        case BAD_INPUT, METADATA_FULL, DISK_FULL, DAMAGED, INTERNAL ->
            fail(failure.kind(), failure.getMessage());
      }
    } catch (RuntimeException | Error e) {
      fail(Failure.Kind.INTERNAL, e.toString());
    }
  }

  private void fail(Failure.Kind kind, String why) {
    leader.dispatcher.change(_ -> schedule.fail(kind, "its results could not be logged: " + why));
  }

  private void noteRetry(String text) {
    driver.stats.note(RunEvent.Type.RETRY, text);
  }

  /** Halves a batch until each piece, with its lists of files, fits well into a log entry. */
  static List<List<AcceptedAttempt>> pieces(List<AcceptedAttempt> batch) {
    if (batch.size() <= 1 || batch.stream().mapToLong(AttemptCommitter::bytes).sum() <= MAX_BYTES) {
      return List.of(batch);
    }
    int half = batch.size() / 2;
    return Stream.of(batch.subList(0, half), batch.subList(half, batch.size()))
        .flatMap(part -> pieces(part).stream())
        .toList();
  }

  private static long bytes(AcceptedAttempt attempt) {
    return attempt.summary().length + (long) BYTES_PER_FILE * attempt.files().size();
  }

  private void log(List<AcceptedAttempt> batch) {
    settle(batch, steps.defer(batch) ? batch.stream().map(Optional::of).toList() : accept(batch));
  }

  private List<Optional<AcceptedAttempt>> accept(List<AcceptedAttempt> batch) {
    RunKey key = schedule.key();
    AcceptAttempts command =
        new AcceptAttempts(key.id(), key.epoch(), batch, driver.stats.takeNews());
    int accepted = driver.patiently(() -> driver.log(command), () -> {});
    return accepted == batch.size()
        ? batch.stream().map(Optional::of).toList()
        : leader.leadership.read(command::winners);
  }

  private void settle(List<AcceptedAttempt> batch, List<Optional<AcceptedAttempt>> winners) {
    leader.dispatcher.change(
        _ -> {
          for (int i = 0; i < batch.size(); i++) {
            schedule.settle(batch.get(i), winners.get(i).orElse(null));
          }
          batch.stream()
              .map(AcceptedAttempt::stage)
              .distinct()
              .filter(schedule::complete)
              .forEach(stage -> driver.stats.note(RunEvent.Type.STAGE_ENDED, stage));
        });
  }
}
