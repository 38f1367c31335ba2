package org.evenmatch.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.runtime.LocalFlows;
import org.junit.jupiter.api.Test;

class FlowContextTest {
  private static final int EACH = 3;

  private record Producer(String name, int size, List<Stage.Accepted<Boolean>> await)
      implements Stage<Boolean> {}

  @Test
  void anExchangeGivesEveryConsumerItsPartitionsOfEveryProducerAndEveryWorkerItsShare() {
    Random random = new Random(1);
    for (int round = 0; round < 300; round++) {
      Producer producer = new Producer("s", 1 + random.nextInt(100), List.of());
      int consumers = 1 + random.nextInt(100);
      new LocalFlows(1 + random.nextInt(40), new MemoryFiles())
          .run(
              flow -> {
                check(flow, producer, consumers);
                return new Flow.Commit(true, List.of());
              });
    }
  }

  private static void check(FlowContext flow, Producer producer, int consumers) {
    List<FlowContext.Route> routes = flow.exchange(producer, consumers, EACH);
    assertThat(routes).hasSize(consumers);
    for (int c = 0; c < consumers; c++) {
      assertThat(routes.get(c).input())
          .isEqualTo(new Input("s", 0, producer.size(), c * EACH, (c + 1) * EACH));
    }
    List<String> places = routes.stream().map(FlowContext.Route::worker).toList();
    int workers = flow.workers().size();
    for (FlowContext.Worker worker : flow.workers()) {
      assertThat(Collections.frequency(places, worker.id()))
          .isBetween(consumers / workers, Math.ceilDiv(consumers, workers));
    }
  }
}
