package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.UndoAnswer;
import org.junit.jupiter.api.Test;

class UndoTest extends DatasetsFixture {
  @Test
  void takesBackALoadAReplacementOrADeletionOfOneSource() throws IOException {
    load("x", false, "1,a\n2,b\n");
    load("x", false, "2,c\n");
    Map<String, String> before = Map.of("x:1", "a", "x:2", "c", "y:1", "other");

    long batch = load("x", true, "3,d\n").batch();
    load("y", false, "1,other\n");
    UndoAnswer.Receipt receipt = undo("x");
    assertThat(receipt.undone().batch()).isEqualTo(batch);
    assertThat(receipt.live()).isEqualTo(2);
    assertThat(current()).isEqualTo(before);

    datasets.delete("d", caller("del"), ReadOptions.DEFAULT.withSource("x"), files("ids", "1\n"));
    undo("x");
    load("x", false, "1,e\n4,f\n");
    undo("x");
    eventually(() -> collect() == 6);
    assertThat(current()).isEqualTo(before);
    assertThatThrownBy(() -> undo("x")).hasMessageContaining("already taken back");
  }

  @Test
  void aFirstBatchLeavesAnEmptySourceInADataSetThatJobsCanRead() throws IOException {
    load("x", false, "1,a\n");

    assertThat(undo("x").live()).isZero();

    assertThat(current()).isEmpty();
    assertThat(datasets.queries().describe("d").fields()).containsExactly("v");
    assertThatThrownBy(() -> undo("x")).hasMessageContaining("already taken back");
    assertThatThrownBy(() -> undo("z")).hasMessageContaining("no source named z");
    assertThat(load("x", false, "1,b\n").live()).isEqualTo(1);
  }

  @Test
  void aRepeatedOrLateUndoSparesTheNextBatch() throws IOException {
    load("x", false, "1,a\n");
    load("x", false, "1,b\n");
    UndoAnswer.Receipt first = datasets.undo("d", "x", caller("done"));
    assertThatThrownBy(() -> datasets.undo("d", "x", caller("refused")))
        .hasMessageContaining("already taken back");
    Caller late = new Caller("late", datasets.position());
    load("x", false, "1,c\n");

    assertThat(datasets.undo("d", "x", caller("done"))).isEqualTo(first);
    assertThatThrownBy(() -> datasets.undo("d", "x", caller("refused")))
        .hasMessageContaining("already taken back");
    assertThatThrownBy(() -> datasets.undo("d", "x", late)).isInstanceOf(Overtaken.class);
    assertThat(current()).isEqualTo(Map.of("x:1", "c"));
  }

  @Test
  void loadingABadDumpAgainDoesNotUseUpItsUndo() throws IOException {
    load("x", true, "1,older\n");
    load("x", true, "1,good\n");
    for (int run = 0; run < 3; run++) {
      load("x", true, "1,bad\n");
      cluster.setLeader("c");
      eventually(() -> collect() == 4);
    }

    undo("x");

    assertThat(current()).isEqualTo(Map.of("x:1", "good"));
    eventually(() -> collect() == 2);
    load("x", true, "1,good\n");
    undo("x");
    assertThat(current()).isEqualTo(Map.of("x:1", "good"));
  }

  @Test
  void aChangeWithoutASourcePartsTwoLoadsOfOneDump() throws IOException {
    load("x", true, "1,older\n");
    load("x", true, "1,dump\n");
    load(null, false, "x:2,added\n");
    load("x", true, "1,dump\n");
    load(null, false, "y:1,other\n");
    load("x", true, "1,dump\n");

    undo("x");

    assertThat(current()).isEqualTo(Map.of("x:1", "dump", "x:2", "added", "y:1", "other"));
  }

  @Test
  void anIdThatALoadWithoutASourceGaveItsPrefixCountsAndComesBack() throws IOException {
    load(null, false, "x:1,plain\n");
    assertThat(load("x", false, "2,a\n").live()).isEqualTo(2);
    load("x", true, "3,b\n");
    assertThat(current()).isEqualTo(Map.of("x:3", "b"));

    assertThat(undo("x").live()).isEqualTo(2);

    assertThat(current()).isEqualTo(Map.of("x:1", "plain", "x:2", "a"));
  }

  @Test
  void aDataSetKeepsItsFieldsWhenEverySourceIsEmptied() throws IOException {
    load("x", false, "1,a\n");
    load("y", false, "1,a\n");
    undo("x");
    undo("y");
    assertThat(datasets.queries().describe("d").fields()).containsExactly("v");
  }

  private UndoAnswer.Receipt undo(String source) {
    return datasets.undo("d", source, caller("k" + keys++));
  }
}
