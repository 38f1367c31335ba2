package org.evenmatch.cluster;

import java.time.Duration;
import java.util.Optional;
import org.evenmatch.cluster.Cluster.Peer;
import org.evenmatch.metadata.Member;

/** What the leader knows of one member's process. Its clock stops while the leader is paused. */
final class Presence {
  private static final long PROBE_AFTER_MILLIS = 400;
  private static final long PROBE_EVERY_MILLIS = 500;
  private static final long DEAD_AFTER_MILLIS = 5000;
  private static final long INVITE_EVERY_MILLIS = 3000;

  /** What to do about a silent member. */
  enum Step {
    NOTHING,
    /** See whether its port refuses connections. */
    PROBE,
    /** Tell it who leads, in case it is running and its seeds are gone. */
    INVITE
  }

  private String boot = "";
  private boolean up;
  private boolean holdsLog;
  private long freeBytes;
  private long beats;
  private long silentMillis;
  private long nextStepMillis;
  private long graceMillis;

  /** Starts from the last leader's word, with extra time for the member to find this one. */
  Presence(Optional<Peer> inherited, long graceMillis) {
    this.graceMillis = graceMillis;
    inherited.ifPresent(
        peer -> {
          boot = peer.boot();
          up = peer.up();
          freeBytes = peer.freeBytes();
        });
  }

  /** Takes a heartbeat. The next is due in one period, and silence counts from then. */
  synchronized void hear(Beat beat, Duration period) {
    // Beats can overtake each other, and a process never stops serving.
    up = beat.serving() || (up && boot.equals(beat.boot()));
    boot = beat.boot();
    holdsLog = beat.holdsLog();
    freeBytes = beat.freeBytes();
    beats++;
    silentMillis = -period.toMillis();
    nextStepMillis = PROBE_AFTER_MILLIS;
    graceMillis = 0;
  }

  synchronized Step pass(long millis) {
    silentMillis += millis;
    boolean overdue = silentMillis > DEAD_AFTER_MILLIS + graceMillis;
    up &= !overdue;
    if (silentMillis < nextStepMillis || !(up || overdue)) {
      return Step.NOTHING;
    }
    nextStepMillis = silentMillis + (up ? PROBE_EVERY_MILLIS : INVITE_EVERY_MILLIS);
    return up ? Step.PROBE : Step.INVITE;
  }

  synchronized long beats() {
    return beats;
  }

  /** Marks it down, unless it has been heard since the probe began. */
  synchronized void refused(long beatsBefore) {
    up &= beats != beatsBefore;
  }

  synchronized boolean up() {
    return up;
  }

  synchronized boolean expected() {
    return boot.isEmpty() || (beats > 0 && silentMillis < PROBE_AFTER_MILLIS);
  }

  synchronized boolean holdsLog() {
    return up && holdsLog;
  }

  synchronized Peer describe(Member member, boolean voter, boolean draining) {
    return new Peer(member, boot, up, voter, draining, freeBytes);
  }
}
