package org.evenmatch.dataset.segment;

/** The bytes of a pack that hold one segment or index file. */
public record Extent(int offset, int size) {}
