package org.evenmatch.service;

import java.time.Duration;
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
 */
final class TimelyChanges {
  private TimelyChanges() {}

  /**
   * Submits a change, again and again while others overtake it.
   *
   * @param trust for how long a caller that seems to wait is believed: a node that is slow to reach
   *     the leader may be cut off, and not have heard its client hang up
   */
  static <R> R submit(
      Metadata metadata, String dataset, Caller caller, Duration trust, Command<R> change) {
    long start = System.nanoTime();
    while (true) {
      long position = metadata.query(new DatasetPosition());
      if (!caller.waiting().getAsBoolean()) {
        throw Failure.notNow("the client hung up before its change was confirmed");
      }
      checkPrompt(trust, start);
      byte[] answer = metadata.submit(new UnlessOvertaken(dataset, position, change)).encoded();
      if (answer != null) {
        return Wire.decode(answer, change.answerType());
      }
    }
  }

  /** Makes a call to the leader that comes before a change, under the same limit. */
  static <R> R prepare(Duration trust, Supplier<R> call) {
    long start = System.nanoTime();
    R answer = call.get();
    checkPrompt(trust, start);
    return answer;
  }

  private static void checkPrompt(Duration trust, long start) {
    if (Threads.passed(trust, start)) {
      throw Failure.notNow("the node was too slow to reach the leader; send the request again");
    }
  }
}
