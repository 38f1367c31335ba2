package org.evenmatch.membership;

/** How far a node's process has come. It never goes back. */
public enum Phase {
  /** It lacks its services, its vote or the leader's word that its copies count. */
  STARTING,
  READY,
  /** It has been asked to stop. */
  LEAVING,
  /** It is about to exit, and cannot vouch for its disk. */
  ENDED,
  /** It is about to exit after it was ready, and its disk is whole. */
  STOPPED
}
