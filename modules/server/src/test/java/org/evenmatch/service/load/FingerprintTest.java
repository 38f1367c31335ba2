package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.BatchReceipt;
import org.evenmatch.service.RequestFingerprint;
import org.junit.jupiter.api.Test;

class FingerprintTest {
  /** Its digest tells whether a dump is loaded again, which leaves its undo as it is. */
  @Test
  void foldersThatGiveFieldsArePartOfTheContent() throws IOException {
    assertThat(of("monday/a.csv").digest()).isEqualTo(of("tuesday/a.csv").digest());
    assertThat(of("branch=north/a.csv").digest()).isNotEqualTo(of("branch=south/a.csv").digest());
  }

  @Test
  void noFolderChangesTheChecksumThatOlderReceiptsHave() throws IOException {
    assertThat(of("a.csv").value().content())
        .isEqualTo(of("monday/a.csv").value().content())
        .isEqualTo(of("branch=north/a.csv").value().content());
  }

  @Test
  void aReceiptWithoutAFingerprintConfirmsNoUpload() throws IOException {
    BatchReceipt old =
        new BatchReceipt(
            "d", 1, 1, 0, 0, null, 0, null, null, null, null, null, null, null, null, null, null,
            null, null);
    Fingerprint upload = of("a.csv");

    assertThatThrownBy(() -> Fingerprint.check(old, upload.value(), upload.digest()))
        .hasMessageContaining("take a new key");
  }

  private static Fingerprint of(String name) throws IOException {
    Fingerprint fingerprint =
        new Fingerprint(RequestFingerprint.PLAIN, ReadOptions.DEFAULT, Replacement.DEFAULT);
    fingerprint
        .adding(new Datasets.File(name, new ByteArrayInputStream(new byte[9])))
        .readAllBytes();
    return fingerprint;
  }
}
