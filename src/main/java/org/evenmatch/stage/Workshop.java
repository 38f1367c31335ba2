package org.evenmatch.stage;

import org.evenmatch.cluster.Cluster;
import org.evenmatch.exchange.Exchange;
import org.evenmatch.files.RunFiles;
import org.evenmatch.runtime.RunCache;
import org.evenmatch.runtime.TaskMemory;

/** What a node's running tasks share. */
record Workshop(
    Cluster cluster,
    RunFiles files,
    Exchange exchange,
    RunCache cache,
    Permits permits,
    TaskMemory memory) {}
