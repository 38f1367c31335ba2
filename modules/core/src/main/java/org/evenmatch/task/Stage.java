package org.evenmatch.task;

import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.files.FileRef;

/** A fixed list of tasks, of which exactly one attempt each is accepted. */
public interface Stage<S> {
  /** The accepted attempt of a task: its summary, the files it saved, and the worker's id. */
  record Accepted<S>(S summary, List<FileRef> files, String worker) {}

  String name();

  int size();

  /** Waits until every task is accepted, and returns them in task order. */
  List<Accepted<S>> await();

  /** The same, and gives each to a listener, in any order and perhaps before the stage ends. */
  default List<Accepted<S>> await(Consumer<Accepted<S>> listener) {
    List<Accepted<S>> all = await();
    all.forEach(listener);
    return all;
  }

  /** Some partitions of one task of this stage. */
  default Input partitions(int task, int firstPartition, int endPartition) {
    return new Input(name(), task, task + 1, firstPartition, endPartition);
  }
}
