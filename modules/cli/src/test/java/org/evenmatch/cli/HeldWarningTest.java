package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

class HeldWarningTest {
  @Test
  void aSourceIsWarnedOfUnlessItIsKnownToHaveNone() {
    ObjectNode receipt = JsonNodeFactory.instance.objectNode().put("dataset", "d");
    assertThat(LoadCommand.heldWarning(null, receipt)).isNull();
    assertThat(LoadCommand.heldWarning("s", receipt)).contains("s may still have held records");
    assertThat(LoadCommand.heldWarning("s", receipt.put("held", 2))).contains("s has 2 held");
    assertThat(LoadCommand.heldWarning("s", receipt.put("held", 0))).isNull();
  }
}
