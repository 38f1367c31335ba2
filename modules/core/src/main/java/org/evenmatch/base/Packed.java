package org.evenmatch.base;

/**
 * A record that {@link Wire} writes by position and without field names, as it does all records
 * inside it. Only the same release can read it, so it must not be kept beyond a run.
 */
public interface Packed {}
