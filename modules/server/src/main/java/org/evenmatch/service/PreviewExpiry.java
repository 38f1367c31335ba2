package org.evenmatch.service;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.evenmatch.membership.Leadership;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.run.DropRun;
import org.evenmatch.service.catalogue.Archiver;
import org.evenmatch.service.catalogue.Reverts;

/**
 * The leader's duty to drop ended previews and exports that nobody has collected, as they pin their
 * data sets. A caller that comes later still has its preview run again.
 */
final class PreviewExpiry {
  private static final Set<String> KINDS =
      Set.of(
          Jobs.PREVIEW,
          Jobs.TRAINING,
          RecordExports.KIND,
          RecordExports.MERGED,
          Archiver.KIND,
          Reverts.KIND);
  private static final Duration ROUND = Duration.ofSeconds(20);

  private final Leadership leadership;
  private List<String> endedBefore = List.of();

  PreviewExpiry(Leadership leadership) {
    this.leadership = leadership;
  }

  void run() {
    try {
      while (true) {
        step();
        Thread.sleep(ROUND);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Drops those that had ended a round ago. A drop that fails is repeated in the next round. */
  void step() {
    List<String> ended =
        leadership.read(state -> state.runs().all()).stream()
            .filter(run -> KINDS.contains(run.kind()) && run.state().ended())
            .map(RunInfo::id)
            .toList();
    for (String id : ended) {
      if (endedBefore.contains(id)) {
        var _ = leadership.propose(new DropRun(id));
      }
    }
    endedBefore = ended;
  }
}
