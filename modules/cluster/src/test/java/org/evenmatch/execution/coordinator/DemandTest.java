package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.task.FlowContext.Worker;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DemandTest {
  @ParameterizedTest
  @CsvSource({"0.2, 0, 8", "1, 0, 10", "5.6, 0, 28", "5.6, 10000000, 50", "60, 0, 200"})
  void aRunTakesTheFirstWorkersThatItsWorkRepaysOrItsPairsNeed(
      double seconds, long comparisons, int workers) {
    List<Worker> all =
        IntStream.range(0, 200).mapToObj(n -> new Worker("w" + n, "", 2, 1)).toList();

    assertThat(
            new Demand(seconds * 1e9, comparisons)
                .workers(new Worker("leader", "", 1, 1), 100e6, all))
        .isEqualTo(all.subList(0, workers));
  }
}
