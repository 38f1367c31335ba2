package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Supervisor;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

final class RetryTest {
  private final List<Long> pauses = new ArrayList<>();

  @Test
  void pausesDoubleUpToALimitAndOnlyNotNowIsRepeated() {
    assertThatThrownBy(() -> failFor(Retry.FOREVER, 7)).hasMessage("final");
    assertThat(pauses).containsExactly(20L, 40L, 80L, 160L, 320L, 500L, 500L);
  }

  @Test
  void theLastFailureEndsTheTime() {
    assertThatThrownBy(() -> failFor(Duration.ZERO, 7)).hasMessage("later");
    assertThat(pauses).hasSize(1);
  }

  private void failFor(Duration timeout, int tries) {
    Retry.call(
        timeout,
        () -> {
          throw pauses.size() < tries ? Failure.notNow("later") : Failure.badInput("final");
        },
        (_, pause) -> pauses.add(pause.toMillis()));
  }

  @Test
  void aRepeatedStepLogsTheSameFailureOnce() throws InterruptedException {
    ListAppender<ILoggingEvent> log = new ListAppender<>();
    Logger logger = (Logger) LoggerFactory.getLogger(Retry.class);
    logger.setLevel(Level.INFO);
    log.start();
    logger.addAppender(log);
    Iterator<String> faults = List.of("full", "", "full", "silent").iterator();
    Runnable step =
        () -> {
          if (!faults.hasNext()) {
            Thread.currentThread().interrupt();
            return;
          }
          String fault = faults.next();
          if (!fault.isEmpty()) {
            throw Failure.notNow(fault);
          }
        };
    try {
      Threads.repeat("saving", Duration.ZERO, step).join();
    } finally {
      logger.detachAppender(log);
      logger.setLevel(null);
    }

    assertThat(log.list)
        .map(ILoggingEvent::getFormattedMessage)
        .containsOnlyOnce("saving: full", "saving: silent");
  }

  @Test
  void onlyAnErrorThatLastsEndsALoopAndTheSupervisorHearsOfIt() {
    List<String> ended = new CopyOnWriteArrayList<>();
    Iterator<Error> errors =
        List.of(new StackOverflowError(), new InternalError(), new NoClassDefFoundError())
            .iterator();
    Runnable step =
        () -> {
          throw errors.next();
        };
    Supervisor.onEnd((name, _) -> ended.add(name));
    try {
      assertThatThrownBy(() -> Retry.repeat("beating", Duration.ZERO, step))
          .isInstanceOf(NoClassDefFoundError.class);
    } finally {
      Supervisor.onEnd((_, _) -> {});
    }

    assertThat(ended).containsOnlyOnce("beating");
  }
}
