package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.evenmatch.format.ReadOptions;
import org.junit.jupiter.api.Test;

class FingerprintTest {
  /** Its lower half tells whether a dump is loaded again, which leaves its undo as it is. */
  @Test
  void foldersThatGiveFieldsArePartOfTheContent() throws IOException {
    assertThat(content("monday/a.csv")).isEqualTo(content("tuesday/a.csv"));
    assertThat(content("branch=north/a.csv")).isNotEqualTo(content("branch=south/a.csv"));
  }

  private static int content(String name) throws IOException {
    Fingerprint fingerprint = new Fingerprint(ReadOptions.DEFAULT, 10.0);
    fingerprint
        .adding(new Datasets.File(name, new ByteArrayInputStream(new byte[9])))
        .readAllBytes();
    return (int) fingerprint.value();
  }
}
