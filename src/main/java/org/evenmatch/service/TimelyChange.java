package org.evenmatch.service;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.cluster.Threads;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetPosition;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.UnlessOvertaken;

/**
 * Keeps a change that its client has given up from landing on top of that client's next one.
 *
 * <p>The node reads the log's position and then finds the client still waiting. So whatever the
 * client does next begins after that position, and the log refuses the change if any such thing got
 * in first. That holds wherever the node pauses.
 *
 * <p>A node whose calls stall may be cut off, and have missed the client's close. TCP repeats a
 * close at doubling intervals, so the node gives it as long again as the stall to arrive.
 */
final class TimelyChange {
  /** TCP's first repeat comes after about this long. A shorter stall is not noticed. */
  private static final Duration FIRST_REPEAT = Duration.ofMillis(250);

  private final Metadata metadata;
  private final String dataset;
  private final Caller caller;
  private final Duration trust;
  private final long start = System.nanoTime();

  /** Nanoseconds from the start until a close that was missed should have come. */
  private final AtomicLong closeDue = new AtomicLong();

  /**
   * Starts a request's change.
   *
   * @param trust the longest wait for the leader after which a caller can still be believed
   */
  TimelyChange(Metadata metadata, String dataset, Caller caller, Duration trust) {
    this.metadata = metadata;
    this.dataset = dataset;
    this.caller = caller;
    this.trust = trust;
  }

  /** Submits the change, again and again while others overtake it. */
  <R> R submit(Command<R> change) {
    while (true) {
      long position = askLeader(() -> metadata.query(new DatasetPosition()));
      Duration doubt = Duration.ofNanos(closeDue.get()).minus(Threads.since(start));
      if (doubt.isPositive()) {
        Threads.sleep(doubt);
      }
      if (!caller.waiting().getAsBoolean()) {
        throw Failure.notNow("the client hung up before its change was confirmed");
      }
      long sent = System.nanoTime();
      byte[] answer =
          call(() -> metadata.submit(new UnlessOvertaken(dataset, position, change))).encoded();
      if (answer != null) {
        return Wire.decode(answer, change.answerType());
      }
      checkPrompt(sent);
    }
  }

  /** Makes a call to the leader, and refuses the change if that takes too long. */
  <R> R askLeader(Supplier<R> call) {
    long sent = System.nanoTime();
    R answer = call(call);
    checkPrompt(sent);
    return answer;
  }

  /** Makes a call to other nodes, from any thread, and notes a stall. */
  <R> R call(Supplier<R> call) {
    long sent = System.nanoTime();
    R answer = call.get();
    Duration stall = Threads.since(sent);
    if (stall.compareTo(FIRST_REPEAT) > 0) {
      long wait = Math.min(stall.toNanos(), trust.toNanos()) + FIRST_REPEAT.toNanos();
      closeDue.accumulateAndGet(Threads.since(start).toNanos() + wait, Math::max);
    }
    return answer;
  }

  private void checkPrompt(long sent) {
    if (Threads.passed(trust, sent)) {
      throw Failure.notNow("the node was too slow to reach the leader; send the request again");
    }
  }
}
