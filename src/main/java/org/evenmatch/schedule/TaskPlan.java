package org.evenmatch.schedule;

import java.util.List;
import org.evenmatch.task.Input;

/** A {@link Task} whose work is encoded. */
public record TaskPlan(
    byte[] work, List<Input> inputs, String worker, long comparisons, double cost) {}
