package org.evenmatch.schedule;

import java.util.List;
import java.util.function.Supplier;
import org.evenmatch.task.Input;

/** A {@link Task} whose work is encoded only when it is handed out. */
public record TaskPlan(
    Supplier<byte[]> work, List<Input> inputs, String worker, long comparisons, double cost) {}
