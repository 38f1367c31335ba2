package org.evenmatch.faults;

import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** What can happen to one machine. */
enum FaultKind {
  /** Gets SIGTERM, and must exit with 0 in time. */
  TERMINATE,
  /** Is stopped and continued a few times a second. */
  STUTTER,
  /** Its disk is frozen and thawed a few times a second. */
  SLOW_DISK,
  KILL,
  PAUSE,
  /** Comes back with an empty disk. */
  WIPE,
  /** Comes back with an earlier copy of its disk. */
  ROLL_BACK,
  /** Stored files and work in progress are damaged while the node runs. */
  CORRUPT,
  /** Its metadata is damaged between a crash and the restart. */
  CORRUPT_METADATA,
  /** Cut off from the other nodes, but not from clients or from a fellow victim. */
  ISOLATE,
  /** Hears no other node. */
  DEAF,
  /** No other node hears it. */
  MUTE,
  /** Its calls to other nodes work, but theirs to it do not. */
  UNREACHABLE,
  /** Cut off from some nodes only. */
  CUT_LINKS,
  FILL,
  /** Its round trips take 1.1 s. */
  SLOW,
  /** It cannot call out on the nodes' own port, while Raft's port works. */
  NO_CALLS,
  /** Cut off on the nodes' own port only. */
  PORT_CUT,
  /** Cut off on Raft's port only. */
  RAFT_CUT,
  /** Its link drops large packets only. */
  LARGE_PACKETS,
  /** Its file system aborts while the node runs, as after an error of the device. */
  DEAD_DISK,
  /** Every write to its disk blocks. */
  STALLED_DISK;

  /** Whether {@link PartialFailures} plays it. */
  boolean partial() {
    return compareTo(SLOW) >= 0;
  }

  boolean isDefault() {
    return compareTo(KILL) >= 0 && !needsLoopDevices();
  }

  boolean needsLoopDevices() {
    return this == SLOW_DISK || compareTo(DEAD_DISK) >= 0;
  }

  boolean needsConfinement() {
    return compareTo(ISOLATE) >= 0;
  }

  String label() {
    return name().toLowerCase(Locale.ROOT);
  }

  static Optional<FaultKind> named(String label) {
    return Stream.of(values()).filter(kind -> kind.label().equals(label)).findAny();
  }
}
