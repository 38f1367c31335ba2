package org.evenmatch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;

class ApiCallTest {
  @Test
  void aUrlThatNoNodeWouldReadIsBadInput() {
    ApiCall call = ApiCall.get("status").with("name", "x".repeat(9_000));

    assertThatThrownBy(call::checkedTarget)
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.BAD_INPUT);
    assertThat(call.asForm().checkedTarget()).isEqualTo("/v1/status");
  }
}
