package org.evenmatch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.slf4j.LoggerFactory;

/**
 * Fails a test in which a run started again in full after an internal error, however right its
 * answers were. JUnit applies this to every test. It hears this process's log by itself, and is
 * given the logs of other processes.
 */
public final class HiddenErrors extends AppenderBase<ILoggingEvent>
    implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
  private static final Queue<String> FOUND = new ConcurrentLinkedQueue<>();

  public static void search(String log) {
    log.lines()
        .filter(line -> line.contains("(" + Fallback.Reason.INTERNAL_ERROR + ")"))
        .forEach(FOUND::add);
  }

  /** Hands over the lines found so far, for a test that has planted an error. */
  public static List<String> take() {
    return Stream.generate(FOUND::poll).takeWhile(Objects::nonNull).toList();
  }

  @Override
  protected void append(ILoggingEvent event) {
    search(event.getFormattedMessage());
  }

  @Override
  public void beforeAll(ExtensionContext context) {
    Logger logger = (Logger) LoggerFactory.getLogger(Fallback.class);
    logger.detachAndStopAllAppenders();
    start();
    logger.addAppender(this);
  }

  @Override
  public void afterEach(ExtensionContext context) {
    assertThat(take()).as("internal errors that a full run hid").isEmpty();
  }

  @Override
  public void afterAll(ExtensionContext context) {
    afterEach(context);
  }
}
