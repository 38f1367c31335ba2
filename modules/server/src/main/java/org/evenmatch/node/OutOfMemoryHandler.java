package org.evenmatch.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.turbo.TurboFilter;
import ch.qos.logback.core.spi.FilterReply;
import org.evenmatch.runtime.TaskMemory;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;

/**
 * Ends a node whose own threads, or Raft's, have run out of memory, as its state is then in doubt.
 * A task or a request that runs out only fails: its retries would end one node after another.
 */
final class OutOfMemoryHandler extends TurboFilter {
  private static final int EXIT_CODE = 3;

  private OutOfMemoryHandler() {}

  static void haltsThisProcess() {
    Error frozen = new OutOfMemoryError("it has done nothing but collect garbage for a minute");
    GcThrashing.watch(() -> haltOn(frozen));
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, e) -> {
          haltOn(e);
          LoggerFactory.getLogger(OutOfMemoryHandler.class)
              .error("thread {} has ended", thread.getName(), e);
        });
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logs) {
      logs.addTurboFilter(new OutOfMemoryHandler());
    }
  }

  /** Ratis catches every error, and tells only its log. */
  @Override
  public FilterReply decide(
      Marker marker,
      Logger logger,
      Level level,
      String format,
      Object @Nullable [] arguments,
      @Nullable Throwable e) {
    if (logger.getName().startsWith("org.apache.ratis")) {
      haltOn(e);
      if (arguments != null
          && arguments.length > 0
          && arguments[arguments.length - 1] instanceof Throwable last) {
        haltOn(last);
      }
    }
    return FilterReply.NEUTRAL;
  }

  private static void haltOn(@Nullable Throwable e) {
    if (TaskMemory.ranOut(e)) {
      try {
        LoggerFactory.getLogger(OutOfMemoryHandler.class)
            .error("the node ends, as it is out of memory", e);
      } finally {
        Runtime.getRuntime().halt(EXIT_CODE);
      }
    }
  }
}
