package org.evenmatch.execution.worker;

import java.util.concurrent.atomic.AtomicReference;
import org.evenmatch.exchange.ExchangeService;
import org.evenmatch.files.FileWork;
import org.evenmatch.files.RunFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.runtime.RunCache;
import org.evenmatch.runtime.TaskMemory;
import org.jspecify.annotations.Nullable;

/** What a node's running tasks share. */
record WorkerResources(
    Cluster cluster,
    RunFiles files,
    ExchangeService exchange,
    RunCache cache,
    ComputePermits permits,
    TaskMemory memory,
    AtomicReference<FileWork.@Nullable Runner> holders) {}
