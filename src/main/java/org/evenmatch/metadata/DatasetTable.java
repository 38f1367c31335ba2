package org.evenmatch.metadata;

/** Data sets, their batches, and the snapshots that runs pin. */
public final class DatasetTable {}
