package org.evenmatch.base;

/**
 * A record that {@link Wire} writes by position and without field names, which is several times
 * shorter and faster. Only the same release can read it, so it must not be kept beyond a run.
 */
public interface Packed {
  /** One that is read as an interface, and so carries the name of its class. */
  interface Named extends Packed {}
}
