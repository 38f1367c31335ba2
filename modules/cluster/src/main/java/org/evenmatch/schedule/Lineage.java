package org.evenmatch.schedule;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.evenmatch.task.Input;

/** Works out which tasks must run and which can, as results arrive and partitions get lost. */
final class Lineage {
  private record Span(String stage, int first, int end) {}

  private final Map<Span, TaskRange> ranges = new HashMap<>();
  private final Consumer<TaskState> listener;

  /** The listener hears of every task that may have become wanted, ready or neither. */
  Lineage(Consumer<TaskState> listener) {
    this.listener = listener;
  }

  void link(TaskState reader, StageState source, Input input) {
    TaskRange range = ranges.computeIfAbsent(span(input), span -> newRange(source, span));
    range.readers.add(reader);
    reader.inputs.add(range);
    source.readers.add(reader.stage);
  }

  Optional<TaskRange> range(Input input) {
    return Optional.ofNullable(ranges.get(span(input)));
  }

  /** Call this when a task's result or holder has changed, or the holder has come or gone. */
  void changed(TaskState task) {
    boolean available =
        task.holder != null
            && task.holder.up
            && !task.holder.unresponsive
            && task.holder.boot.equals(task.holderBoot);
    task.readBy.forEach(TaskRange::moved);
    if (available != task.available) {
      task.available = available;
      for (TaskRange range : task.readBy) {
        range.missing += available ? -1 : 1;
        if (range.missing == (available ? 0 : 1)) {
          range.readers.forEach(listener);
        }
      }
    }
    reconsider(task);
  }

  private void reconsider(TaskState task) {
    boolean wanted = task.result == null || (!task.available && needed(task));
    if (wanted != task.wanted) {
      task.wanted = wanted;
      for (TaskRange input : task.inputs) {
        input.needers += wanted ? 1 : -1;
        if (input.needers == (wanted ? 1 : 0)) {
          input.stage.neededRanges += wanted ? 1 : -1;
          input.producers.forEach(this::reconsider);
        }
      }
    }
    listener.accept(task);
  }

  /** While a stage still runs its readers are yet to come, and lost partitions are remade early. */
  private static boolean needed(TaskState task) {
    StageState stage = task.stage;
    return (stage.hasPartitions && stage.readers.isEmpty() && !stage.complete())
        || task.readBy.stream().anyMatch(range -> range.needers > 0);
  }

  private static Span span(Input input) {
    return new Span(input.stage(), input.firstTask(), input.endTask());
  }

  private static TaskRange newRange(StageState source, Span span) {
    TaskRange range =
        new TaskRange(source, List.copyOf(source.tasks.subList(span.first, span.end)));
    for (TaskState producer : range.producers) {
      producer.readBy.add(range);
      range.missing += producer.available ? 0 : 1;
    }
    return range;
  }
}
