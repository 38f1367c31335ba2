package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.evenmatch.store.ReplicaReport.Fault;
import org.evenmatch.store.ReplicaReport.Problem;
import org.junit.jupiter.api.Test;

class ReplicaReportTest {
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
