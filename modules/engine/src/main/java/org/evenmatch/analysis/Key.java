package org.evenmatch.analysis;

/** A blocking key, as its 128-bit hash. */
public record Key(long high, long low) {}
