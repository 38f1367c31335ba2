package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.junit.jupiter.api.Test;

/** What users can still do when the cluster's metadata is at its limit. */
class FullStateTest extends DatasetsFixture {
  private static final ReadOptions SOURCE = ReadOptions.DEFAULT.withSource("s");
  private static final String ROWS = "id,v\n1,a\n";

  @Test
  void aRepeatOfASavedBatchGetsItsFirstAnswer() {
    List<BatchReceipt> first = new ArrayList<>();
    Iterator<Datasets.File> slow =
        Stream.of(ROWS)
            .map(
                rows -> {
                  first.add(save("c", csv(rows)));
                  cluster.fill();
                  return file("a.csv", rows);
                })
            .iterator();

    BatchReceipt begunEarlier = save("b", slow);
    BatchReceipt begunLater = save("b", csv(ROWS));

    assertThat(first).containsExactly(begunEarlier).containsExactly(begunLater);
    assertThatThrownBy(() -> load("s", false, "2,b\n")).hasMessageContaining("over the limit");
    assertThat(current()).isEqualTo(Map.of("s:1", "a"));
  }

  @Test
  void aBundleIsRefusedAtOnceButForWhatItSavedEarlier() throws IOException {
    BundleOutcome first = bundle("a");
    cluster.fill();

    BundleOutcome second = bundle("a", "b");

    assertThat(second.receipts()).containsOnlyKeys("a").isEqualTo(first.receipts());
    assertThat(second.refusals()).containsOnlyKeys("b");
    assertThat(second.refusals().get("b")).contains("over the limit");
  }

  private BundleOutcome bundle(String... sources) throws IOException {
    Iterator<Datasets.File> input = Stream.of(sources).map(_ -> file("a.csv", ROWS)).iterator();
    return datasets.loadBundle(
        "d", caller("k"), ReadOptions.DEFAULT, null, input, List.of(sources).iterator()::next);
  }

  @Test
  void removalsPass() throws IOException {
    load("s", false, "1,a\n2,b\n");
    load("t", false, "1,c\n");
    cluster.fill();

    datasets.delete("d", caller("delete"), SOURCE, files("ids.txt", "1\n"));
    datasets.undo("d", "t", caller("undo"));
    assertThat(current()).isEqualTo(Map.of("s:2", "b"));
    datasets.drop("d", caller("drop"));
    assertThat(datasets.queries().list()).isEmpty();
  }

  private BatchReceipt save(String node, Iterator<Datasets.File> input) {
    try {
      return nodes.get(node).load("d", caller("saved"), SOURCE, null, input, null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
