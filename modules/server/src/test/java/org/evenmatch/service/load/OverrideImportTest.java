package org.evenmatch.service.load;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.override.Decision;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.io.OverrideTables;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.batch.ListOverrides;
import org.evenmatch.metadata.run.StartRun;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A table of decisions applies whole, in order and once. */
class OverrideImportTest extends DatasetsFixture {
  private static final String HEADER = "decision,id_l,id_r\n";

  private Overrides overrides;

  @BeforeEach
  void loadRecords() throws IOException {
    overrides =
        new Overrides(
            cluster.add("o", "o:1", network.node("o:1")), files, (_, _, _, _) -> List.of());
    load("x", false, "0,v\n");
  }

  @Test
  void anExportComesBackAsItWasAndChangesNothingTheSecondTime() throws IOException {
    String table =
        """
        decision,id_l,id_r,time,by,reason
        move,z,y,2021-01-01T00:00:00.500Z,Ann,"one, the same"
        split,"[""a"",""b""]",c,2020-01-01T00:00:00Z,,
        together,a,b,2022-01-01T00:00:00Z,Bo,
        """;
    assertThat(add(table)).isEqualTo(new Overrides.TableReceipt("d", 3, 3, 0));
    assertThat(add(table).added()).isZero();
    assertThat(add(HEADER + "move,y,z\n").added()).isZero();
    ClusterState restored = Wire.decode(cluster.read(Wire::encode), ClusterState.class);
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    OverrideTables.write(
        List.of(new ListOverrides("d", null, null).read(restored)), TableFormat.CSV, out);
    assertThat(out.toString(UTF_8)).isEqualToNormalizingNewlines(table);
  }

  @Test
  void laterRowsReplaceEarlierOnesButNotForAJobThatHasStarted() throws IOException {
    add(HEADER + "together,a,b\napart,e,f\n");
    List<Decision> before = overrides.list("d");
    String job = cluster.submit(new StartRun("j", "job", "d", false, new byte[0], 0)).id();
    String table = HEADER + "apart,a,b\ntogether,b,c\napart,c,d\napart,a,c\nmove,d,c\n";
    assertThat(add(table)).isEqualTo(new Overrides.TableReceipt("d", 5, 4, 1));
    assertThat(add(table).added()).isZero();
    assertThat(overrides.list("d"))
        .extracting(each -> each.ids().collect(Collectors.joining()))
        .containsExactly("ef", "ab", "bc", "ac", "dc");
    assertThat(cluster.read(new ListOverrides("d", job, null)::read))
        .containsExactlyElementsOf(before);
  }

  @Test
  void aBadRowOrAContradictionRefusesAll() throws IOException {
    add(HEADER + "apart,a,c\ntogether,e,f\n");
    List<Decision> before = overrides.list("d");
    assertThatThrownBy(() -> add(HEADER + "apart,e,f\ntogether,a,b\nmove,b,c\n"))
        .hasMessageContainingAll("--apart a c", "contradicts", "--together a b", "--move b c");
    assertThatThrownBy(() -> add("decision,id_l,id_r,time\napart,g,h,\napart,h,i,1/2/24\n"))
        .hasMessageContaining("line 3: a time is written as");
    assertThat(overrides.list("d")).isEqualTo(before);
  }

  @Test
  void aLongChainFitsAndATableOverTheLimitDoesNot() throws IOException {
    assertThat(add(chain(30_000)).added()).isEqualTo(30_000);
    assertThatThrownBy(() -> add(chain(700_000))).hasMessageContaining("MiB for overrides");
    assertThat(overrides.list("d")).hasSize(30_000);
  }

  private static String chain(int rows) {
    return IntStream.range(0, rows)
        .mapToObj(row -> "together," + row + "," + (row + 1) + "\n")
        .collect(Collectors.joining("", HEADER, ""));
  }

  private Overrides.TableReceipt add(String table) throws IOException {
    return overrides.addAll(
        "d",
        new Caller(UUID.randomUUID().toString(), null),
        new Datasets.File("t.csv", new ByteArrayInputStream(table.getBytes(UTF_8))));
  }
}
