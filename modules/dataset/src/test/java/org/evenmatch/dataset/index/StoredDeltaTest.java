package org.evenmatch.dataset.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.junit.jupiter.api.Test;

class StoredDeltaTest {
  @Test
  void aDeltaIsStoredUnderItsFirstName() {
    IndexFile file = new IndexFile(new FileRef("f", 1, List.of()), 1, 2, 3, null, true);
    byte[] stored = Wire.encode(file);

    assertThat(new String(stored, StandardCharsets.ISO_8859_1))
        .contains("patch")
        .doesNotContain("delta");
    assertThat(Wire.decode(stored, IndexFile.class)).isEqualTo(file);
  }
}
