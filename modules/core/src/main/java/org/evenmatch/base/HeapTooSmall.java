package org.evenmatch.base;

/**
 * A task's refusal of work that this process's heap cannot hold. A node with a larger heap gets the
 * task, and the input is blamed only if there is none.
 */
public final class HeapTooSmall extends Failure {
  public HeapTooSmall(String message) {
    super(Kind.BAD_INPUT, message);
  }
}
