package org.evenmatch.task;

import org.evenmatch.base.Packed;
import org.evenmatch.base.Tagged;

/**
 * A task's code and arguments, as a small record that is sent to a worker. It is a pure function of
 * them and of its inputs: every attempt writes the same partitions and returns the same summary. A
 * task writes partitions or saves files, not both. A BAD_INPUT failure ends the run; others retry.
 *
 * @param <S> the summary, a small record that goes into the replicated log
 */
@Tagged("tasks")
public interface Work<S> extends Packed {
  S run(TaskContext context);
}
