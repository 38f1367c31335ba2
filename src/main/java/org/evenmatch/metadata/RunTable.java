package org.evenmatch.metadata;

/** Runs, with their decisions, accepted attempts and results. */
public final class RunTable {}
