package org.evenmatch.catalogue;

/** An entity and the number of its members. */
public record EntitySize(LastingId entity, long members) {}
