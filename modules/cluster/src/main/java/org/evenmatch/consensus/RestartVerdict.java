package org.evenmatch.consensus;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.consensus.AdminService.Mode;
import org.evenmatch.membership.KnownAncestry;

/**
 * Whether the best log that a search found has all that was confirmed.
 *
 * @param missed the silent members that may have gone on without that log's voters
 * @param disowned whether this node knows that the log is no part of its cluster's history
 */
record RestartVerdict(
    LogSearch.Found found, RecoveryQuorum quorum, List<String> missed, boolean disowned) {
  static final String MOVED =
      "start the voters at their logged addresses, or stop all nodes and run"
          + " `evenmatch cluster restore` on their data folders";

  /** Whether that log has it all, whichever of the disks are old. */
  boolean safe() {
    return safeWithoutOldDisks() && quorum.safe(found.reports(), found::hasRun);
  }

  boolean safeWithoutOldDisks() {
    return quorum.safeWithoutOldDisks()
        && betterInformed().isEmpty()
        && !disowned
        && missed.isEmpty();
  }

  boolean allows(Mode mode) {
    return switch (mode) {
      case DRY_RUN, FORCED -> true;
      case SAFE -> safe();
      case NO_OLD_DISKS -> safeWithoutOldDisks();
    };
  }

  /** A forced start gives up what silent nodes have, but not what a running one may have. */
  void requireNoneLeftOut() {
    found.requireAllReported();
    List<String> ahead =
        found.reports().stream().filter(quorum::isBehind).map(RaftNodeReport::name).toList();
    if (!ahead.isEmpty()) {
      throw LogSearch.leftOut(
          List.of(
              String.join(", ", ahead)
                  + " has the most advanced log, but cannot take part; its own log says why"));
    }
  }

  private List<String> betterInformed() {
    return found.past(quorum.best()).stream().map(RaftNodeReport::name).sorted().toList();
  }

  /** The findings, for the operator. */
  String describe() {
    List<String> parts = new ArrayList<>(List.of(quorum.describe()));
    if (!found.failing().isEmpty()) {
      parts.add("left out for a failing disk: " + String.join(", ", found.failing()));
    }
    if (!missed.isEmpty()) {
      parts.add(
          "%d silent members, such as %s, may have gone on without them"
              .formatted(missed.size(), missed.getFirst()));
    }
    found.otherReleases().stream().findFirst().ifPresent(parts::add);
    found.unknown().values().stream().findFirst().ifPresent(parts::add);
    if (!betterInformed().isEmpty()) {
      parts.add("later entries were seen by " + String.join(", ", betterInformed()));
    } else if (disowned) {
      parts.add(found.unfinished() ? "a recovery has not finished" : KnownAncestry.OUTLASTED);
    }
    return String.join("; ", parts);
  }

  /** The findings, and what the operator can do about them. */
  String advise() {
    if (!quorum.displaced().isEmpty() && !safeWithoutOldDisks()) {
      return describe() + "; " + MOVED;
    }
    if (!found.otherReleases().isEmpty()) {
      return describe() + "; restart those nodes with this release, or this node with theirs";
    }
    if (safeWithoutOldDisks()) {
      return describe() + "; " + AdminService.ONE_VOTER_MISSING;
    }
    return describe() + "; start more voters, or run `evenmatch cluster recover`";
  }
}
