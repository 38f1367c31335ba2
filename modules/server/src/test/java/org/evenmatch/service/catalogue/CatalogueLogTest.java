package org.evenmatch.service.catalogue;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.reference.SwapOnce;
import org.evenmatch.service.load.Caller;
import org.junit.jupiter.api.Test;

class CatalogueLogTest {
  @Test
  void onlyAnOlderReceiptAnswersAPublishWhoseLimitItLacks() {
    CatalogueLog.Change change =
        new CatalogueLog.Change(
            "d", new Caller("k", null), "publish job-12 with max_churn 50.0", "job-12", true);
    byte[] older = Wire.encode(Map.of());

    assertThat(change.isAnsweredBy(new SwapOnce.Receipt("publish job-12", older))).isTrue();
    assertThat(change.isAnsweredBy(new SwapOnce.Receipt("publish job-1", older))).isFalse();
    assertThat(change.isAnsweredBy(new SwapOnce.Receipt("publish job-12", Wire.compress(Map.of()))))
        .isFalse();
  }
}
