package org.evenmatch.task;

import java.util.List;

/**
 * A unit of work with what the scheduler must know of it. It starts once its inputs are accepted.
 *
 * @param worker the id of the worker that should run it; any other may, if that one is gone or slow
 * @param comparisons the pairs that it is planned to score
 * @param cost its estimated time, in nanoseconds
 */
public record Task<S>(
    Work<S> work, List<Input> inputs, String worker, long comparisons, double cost) {}
