package org.evenmatch.service.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.marc.MarcRevisions;
import org.evenmatch.metadata.batch.DatasetFields;
import org.junit.jupiter.api.Test;

/** A batch names the MARC reader for as long as it holds a record that one made. */
class LoadedReaderTest extends DatasetsFixture {
  private static final Map<Integer, Set<String>> MARC = Map.of(MarcRevisions.READER, Set.of("s"));

  @Test
  void aRejectedRecordKeepsItsReaderWithItsStoredVersion() throws IOException {
    load("a.mrk", null, "=LDR  00000nam a2200000 a 4500\n=001  1\n=245  10$aSalt\n");
    load("a.csv", null, "id,v\n2,table\n");
    assertThat(readers()).isEqualTo(MARC);

    load("a.csv", Replacement.upTo(100), "id,v\n1,é\n2,new\n");
    assertThat(current()).containsOnlyKeys("s:1", "s:2");
    assertThat(readers()).isEqualTo(MARC);

    load("a.csv", null, "id,v\n1,mended\n");
    load("a.csv", Replacement.upTo(100), "id,v\n1,é\n2,newer\n");
    assertThat(current()).containsEntry("s:1", "mended");
    assertThat(readers()).isEmpty();
  }

  /** A letter beyond ASCII is no UTF-8 here, and spoils its record. */
  private void load(String name, Replacement replacement, String text) throws IOException {
    byte[] bytes = text.getBytes(StandardCharsets.ISO_8859_1);
    datasets.load(
        "d",
        caller("k" + keys++),
        ReadOptions.DEFAULT.withSource("s"),
        replacement,
        List.of(new Datasets.File(name, new ByteArrayInputStream(bytes))).iterator(),
        _ -> {});
  }

  private Map<Integer, Set<String>> readers() {
    return cluster.query(new DatasetFields("d")).marcSources();
  }
}
