package org.evenmatch.task;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * A worker's share of a run, repeated work included.
 *
 * @param busySeconds time spent on tasks, their transfers too, as a mean over its threads
 * @param bytesSent all that the node sent while the run lasted
 * @param peers the nodes that it called or was called by in that time
 */
public record WorkerFigures(
    String name,
    long comparisons,
    double busySeconds,
    long bytesSent,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable Integer peers) {}
