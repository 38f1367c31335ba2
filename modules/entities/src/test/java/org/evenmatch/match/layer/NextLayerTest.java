package org.evenmatch.match.layer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.evenmatch.entity.EntityFlow;
import org.evenmatch.entity.stored.EntitySet;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.match.RandomCatalog;
import org.evenmatch.match.layer.LayeredHistory.Model;
import org.evenmatch.result.Histogram;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.PairScans;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.score.Outcomes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** A layered result reads as a full job's does. */
class NextLayerTest {
  private final MemoryFiles files = new MemoryFiles();
  @TempDir Path scratch;

  static IntStream seeds() {
    return IntStream.range(0, Integer.getInteger("layers.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void equalsAFullJobNightAfterNight(int seed) {
    Model model = seed % 2 == 0 ? Model.NARROW : Model.WHOLE_WEIGHTS;
    LayeredHistory history = new LayeredHistory(files, scratch, seed, 250, model);
    for (int night = 0; night < 5; night++) {
      if (night == 2 || night == 3) {
        history.reweigh(night == 3 && seed % 4 == 1 ? Model.ANY_WEIGHTS : model);
      }
      history.night(night == 2 ? 0 : 40);
      assertSame(history);
    }
    assertThat(history.layered().layers()).hasSize(5);
  }

  @ParameterizedTest
  @EnumSource(names = {"NARROW", "WHOLE_WEIGHTS"})
  void aMaskThatTakesTooFewPairsIsRefused(Model model) {
    LayeredHistory history = new LayeredHistory(files, scratch, 4, 250, model);
    history.night(10);
    assertThatThrownBy(() -> history.spoiledNight(10, went -> went.pollFirstEntry()))
        .hasMessageContaining("the mask leaves");
  }

  @Test
  void smallLayersFoldAndKeepTheirRoundsUnderNewWeights() {
    LayeredHistory history = new LayeredHistory(files, scratch, 6, 120, Model.WHOLE_WEIGHTS, 2);
    for (int night = 1; night <= 40; night++) {
      history.smallBytes = night % 9 == 0 ? 0 : 1 << 20;
      if (night == 37) {
        assertThat(history.layered().layers()).hasSizeLessThan(12);
        history.reweigh(Model.WHOLE_WEIGHTS);
      }
      history.night(6);
      if (night % 10 == 0) {
        assertSame(history);
      }
    }
  }

  @Test
  void aMaskThatTakesTooManyPairsIsRefused() {
    LayeredHistory history = new LayeredHistory(files, scratch, 4, 250, Model.NARROW);
    assertThatThrownBy(() -> history.spoiledNight(10, history::addUnchangedRecord))
        .hasMessageContaining("the mask leaves");
  }

  @Test
  void binsBecomeExactScoresAgainWhenEnoughPairsGo() {
    LayeredHistory history = new LayeredHistory(files, scratch, 1, 720, Model.ANY_WEIGHTS);
    history.night(5);
    assertSame(history);
    assertThat(history.layered().histogram(history.outcomes()).binWidth()).isPositive();
    history.deleteHalf();
    assertSame(history);
    assertThat(history.layered().histogram(history.outcomes()).binWidth()).isZero();
  }

  @Test
  void matchFilesAreMaskedAndMadeAgainForNewWeights() {
    LayeredHistory history = new LayeredHistory(files, scratch, 2, 3000, Model.WHOLE_WEIGHTS, 1);
    for (int night = 0; night < 2; night++) {
      history.night(200);
      double threshold = history.full().scores().kept().threshold();
      assertThat(history.layered().scores().kept().files()).isNotEmpty();
      assertThat(pairs(history.layered(), history.outcomes(), threshold))
          .isNotEmpty()
          .isEqualTo(pairs(history.full(), history.outcomes(), threshold));
      history.reweigh(Model.WHOLE_WEIGHTS);
    }
  }

  @Test
  void aNewThresholdKeepsEveryPart() {
    LayeredHistory history = new LayeredHistory(files, scratch, 3, 250, Model.WHOLE_WEIGHTS);
    List<Manifest.Part> before = history.layered().parts();
    history.useThreshold(5);
    history.night(0);

    assertThat(history.layered().parts()).isEqualTo(before);
    assertThat(history.layered().scores().kept().threshold()).isEqualTo(5);
    assertSame(history);
  }

  private void assertSame(LayeredHistory history) {
    Outcomes outcomes = history.outcomes();
    Manifest full = history.full();
    Manifest layered = history.layered();
    Histogram expected = full.histogram(outcomes);
    assertThat(layered.histogram(outcomes).byScore()).isEqualTo(expected.byScore());
    assertThat(layered.histogram(outcomes).binWidth()).isEqualTo(expected.binWidth());
    double threshold = full.scores().kept().threshold();
    for (double minScore : new double[] {Double.NEGATIVE_INFINITY, threshold}) {
      List<String> pairs = pairs(full, outcomes, minScore);
      assertThat(pairs).isNotEmpty();
      assertThat(pairs(layered, outcomes, minScore).equals(pairs)).as("from " + minScore).isTrue();
    }
    assertThat(entities(history, layered, threshold)).isEqualTo(entities(history, full, threshold));
  }

  private List<String> pairs(Manifest manifest, Outcomes outcomes, double minScore) {
    List<String> pairs = new ArrayList<>();
    PairScans.read(
        PairScans.ofAll(manifest.partsReaching(minScore), minScore),
        2,
        scan -> scan.run(files, () -> outcomes),
        outcomes,
        batch -> RandomCatalog.describe(batch, pairs));
    Collections.sort(pairs);
    return pairs;
  }

  private Map<String, String> entities(LayeredHistory history, Manifest result, double minScore) {
    EntityFlow flow = new EntityFlow(history.snapshot(), result, history.job(), minScore);
    EntitySet set =
        EntitySet.read(files, (FileRef) new LocalFlows(2, files).run(flow).commit().result());
    Map<String, String> entities = new TreeMap<>();
    for (int part = 0; part < set.parts(); part++) {
      set.readPart(
          files,
          part,
          (ids, entityIds) ->
              IntStream.range(0, ids.rows())
                  .forEach(row -> entities.put(ids.text(row), entityIds.text(row))));
    }
    return entities;
  }
}
