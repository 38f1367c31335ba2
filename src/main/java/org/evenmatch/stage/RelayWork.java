package org.evenmatch.stage;

import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** The middle of an exchange through a grid: it keeps what it fetched, for others to fetch. */
record RelayWork() implements Work<Boolean> {
  @Override
  public Boolean run(TaskContext context) {
    ((RunningTask) context).relay();
    return true;
  }
}
