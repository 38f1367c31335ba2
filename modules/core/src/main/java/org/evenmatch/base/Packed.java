package org.evenmatch.base;

/**
 * A record that {@link Wire} writes by position and without field names, as it does all records
 * inside it. A later release may drop a field, so it must not be kept beyond a run.
 */
public interface Packed {}
