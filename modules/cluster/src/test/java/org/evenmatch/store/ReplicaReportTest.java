package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.store.ReplicaReport.Fault;
import org.evenmatch.store.ReplicaReport.Problem;
import org.junit.jupiter.api.Test;

class ReplicaReportTest {
  @Test
  void aCopyOutOfReachIsNotProvenLost() {
    List<FileRef> files =
        List.of(new MemoryFiles().sink("run").save(new byte[1], 1).heldBy(List.of()));
    String name = files.getFirst().name();
    Fault damaged = new Fault(name, "live", Problem.DAMAGED);
    ReplicaReport away =
        new ReplicaReport(files, 2, List.of(damaged, new Fault(name, "down", Problem.UNREACHABLE)));

    assertThat(away.anyUnreadable()).isTrue();
    assertThat(away.anyDestroyed()).isFalse();
    assertThat(new ReplicaReport(files, 2, List.of(damaged)).anyDestroyed()).isTrue();
  }

  @Test
  void aLostNodeDoesNotBuryADamagedCopy() {
    List<Fault> faults =
        List.of(
            new Fault("a", "lost", Problem.UNREACHABLE),
            new Fault("b", "live", Problem.DAMAGED),
            new Fault("b", "lost", Problem.UNREACHABLE));
    assertThat(new ReplicaReport(List.of(), 3, faults).describeFaults())
        .containsExactly(
            "the copy of b on live is damaged",
            "lost is unreachable, with copies of 2 of the files");
  }
}
