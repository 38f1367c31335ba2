package org.evenmatch.entity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Wire;
import org.evenmatch.entity.repair.FindDirty.KeepDirty;
import org.junit.jupiter.api.Test;

class HomeMarksTest {
  @Test
  void aTaskIsTheSameAfterItsMarksWereDropped() {
    AtomicInteger made = new AtomicInteger();
    Map<String, int[]> own = Map.of("a", new int[] {1, 2});
    HomeMarks marks =
        new HomeMarks(
            () -> {
              made.incrementAndGet();
              return List.of(Map.of(), own);
            });
    List<Map<String, int[]>> views = marks.views(2);
    KeepDirty task = new KeepDirty(views.getLast());
    assertThat(views.getFirst()).isEmpty();
    assertThat(Wire.encode(task)).isEqualTo(Wire.encode(new KeepDirty(own)));
    assertThat(made).hasValue(1);

    marks.drop();

    assertThat(Wire.encode(task)).isEqualTo(Wire.encode(new KeepDirty(own)));
    assertThat(made).hasValue(2);
  }
}
