package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.evenmatch.base.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

final class SharedAnswersTest {
  @Test
  void aFloodOfOneSourceLeavesAnothersAnswer() {
    RequestKind<Boolean> kind = new RequestKind<>("load", Boolean.class);
    RequestTable table = new RequestTable();
    table.rememberFor("quiet", kind, "books/quiet", true);

    for (int i = 0; i < 50_000; i++) {
      table.rememberFor("busy", kind, "books/busy" + i, true);
    }

    assertThat(table.answer(kind, "books/quiet")).as("the other's answer").isNotNull();
  }

  /** With a walk through all sources for each answer, this takes minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void amongManySourcesTheOldestGoUntilOneHasHalf() {
    RequestKind<Boolean> kind = new RequestKind<>("load", Boolean.class);
    RequestTable table = new RequestTable();
    for (int i = 0; i < 150_000; i++) {
      table.rememberFor(i < 100_000 ? "lib" + i : "busy", kind, "k" + i, true);
    }

    assertThat(
            IntStream.range(0, 150_000).filter(i -> table.answer(kind, "k" + i) != null).toArray())
        .isEqualTo(
            IntStream.concat(IntStream.range(75_000, 100_000), IntStream.range(125_000, 150_000))
                .toArray());
  }

  @Test
  void theOldestGoFirstInLogsOfFormat6() {
    RequestKind<Boolean> kind = new RequestKind<>("load", Boolean.class);
    RequestTable table = new RequestTable();
    table.stamp(6);
    for (int i = 0; i <= 50_000; i++) {
      table.rememberFor(i == 0 ? "quiet" : "busy", kind, "k" + i, true);
    }
    assertThat(table.answer(kind, "k0")).isNull();
    assertThat(table.answer(kind, "k1")).isTrue();
  }

  @Test
  void longAnswersPushOutTheirOwnAlsoAfterASnapshot() {
    RequestKind<String> kind = new RequestKind<>("load", String.class);
    RequestTable table = new RequestTable();
    table.remember(kind, "older", "short");
    table.rememberFor("quiet", kind, "quiet", "short");
    for (int i = 0; i < 20; i++) {
      table.rememberFor("busy", kind, "busy" + i, "x".repeat(1 << 20));
    }
    RequestTable restored = Wire.decode(Wire.encode(table), RequestTable.class);

    restored.trim(() -> 0);

    assertThat(restored.answer(kind, "older")).isEqualTo("short");
    assertThat(restored.answer(kind, "quiet")).isEqualTo("short");
    assertThat(restored.answer(kind, "busy0")).isNull();
  }
}
