package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.junit.jupiter.api.Test;

/** Changes whose clients send no position. */
class NoPositionTest extends DatasetsFixture {
  @Test
  void aLateLoadPassesOnlyIfItUndoesNothing() throws IOException {
    load("s", false, "1,a\n");
    load("s", false, "2,newer\n");
    cluster.setLeader("c");

    assertThatThrownBy(() -> late("2,older\n")).isInstanceOf(Overtaken.class);
    assertThat(late("3,older\n").added()).isOne();

    datasets.delete("d", caller("gone"), ReadOptions.DEFAULT.withSource("s"), files("ids", "2\n"));
    assertThatThrownBy(() -> late("2,older\n")).isInstanceOf(Overtaken.class);
    assertThat(current()).isEqualTo(Map.of("s:1", "a", "s:3", "older"));
  }

  private BatchReceipt late(String rows) throws IOException {
    Caller caller = Caller.withoutPosition("k" + keys++);
    return datasets.load(
        "d", caller, ReadOptions.DEFAULT.withSource("s"), null, csv("id,v\n" + rows), null);
  }
}
