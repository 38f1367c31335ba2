package org.evenmatch.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import org.evenmatch.base.KnownIssue;
import org.junit.jupiter.api.Test;

final class SharedAnswersTest {
  @Test
  @KnownIssue(
      value = "one source's requests push out the answers that others may still ask for",
      failsAt = "the other's answer")
  void aFloodOfOneSourceLeavesAnothersAnswer() {
    RequestKind<Boolean> kind = new RequestKind<>("load", Boolean.class);
    RequestTable table = new RequestTable();
    table.remember(kind, "books/quiet", true);

    for (int i = 0; i < 50_000; i++) {
      table.remember(kind, "books/busy" + i, true);
    }

    assertThat(table.answer(kind, "books/quiet")).as("the other's answer").isNotNull();
  }
}
