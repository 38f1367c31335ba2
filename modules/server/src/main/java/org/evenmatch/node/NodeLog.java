package org.evenmatch.node;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import org.evenmatch.base.Supervisor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a standard error that nobody reads from holding up a node. The stream itself is replaced,
 * as some libraries write there without Logback.
 */
final class NodeLog extends UnsynchronizedAppenderBase<ILoggingEvent> {
  private static final Duration DRAIN = Duration.ofSeconds(2);
  private static final LossyOutput OUT =
      new LossyOutput(new FileOutputStream(FileDescriptor.err), 1 << 20);

  private NodeLog() {}

  static void neverBlock() {
    Thread.ofPlatform().daemon().name("log").start(Supervisor.lasting("the log", OUT::passOn));
    System.setErr(new PrintStream(OUT, false, StandardCharsets.UTF_8));
    Runtime.getRuntime().addShutdownHook(new Thread(NodeLog::drain, "log-drain"));
    if (LoggerFactory.getILoggerFactory() instanceof LoggerContext logs) {
      NodeLog afterErrors = new NodeLog();
      afterErrors.setContext(logs);
      afterErrors.start();
      logs.getLogger(Logger.ROOT_LOGGER_NAME).addAppender(afterErrors);
    }
  }

  /** Gives the lines so far a moment to leave the process. */
  static void drain() {
    OUT.drain(DRAIN);
  }

  /** An error may be the node's last word. */
  @Override
  protected void append(ILoggingEvent event) {
    if (event.getLevel().isGreaterOrEqual(Level.ERROR)) {
      drain();
    }
  }
}
