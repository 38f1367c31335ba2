package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DedupeSourcesTest {
  @TempDir Path temp;

  @Test
  void datedFilesKeepTheirIds() throws IOException {
    assertThat(dedupe("two", "--source-pattern=([a-z]+)-[0-9]{8}[.]csv")).isZero();
    assertThat(Files.readAllLines(temp.resolve("two/entities.csv")))
        .containsExactlyInAnyOrder("id,entity_id", "north:1,north:1", "south:2,north:1");

    assertThat(dedupe("one", "--source=crm")).isZero();
    assertThat(Files.readAllLines(temp.resolve("one/entities.csv")))
        .containsExactlyInAnyOrder("id,entity_id", "crm:1,crm:1", "crm:2,crm:1");
  }

  @Test
  void filesOfOneSourceDisplaceEachOtherOnlyIfThatIsMeant() throws IOException {
    Path folder = Files.createDirectory(temp.resolve("east"));
    String a = write("east/a.csv", "id,name\n7,cy\n8,di\n");
    String b = write("east/b.csv", "id,name\n7,ed\n8,flo\n");
    assertThat(dedupe("out", folder.toString())).isEqualTo(2);
    assertThat(dedupe("out", "--source=crm", a, b)).isEqualTo(2);
    assertThat(temp.resolve("out")).doesNotExist();
    assertThat(dedupe("meant", "--later-wins", folder.toString())).isZero();
    assertThat(dedupe("apart", a, b)).isZero();
    assertThat(temp.resolve("apart/entities.csv")).content().contains("a:7", "b:7");
  }

  @Test
  void badNamesAreRefused() throws IOException {
    assertThat(dedupe("out", "--source=a", "--source-pattern=(a)")).isEqualTo(2);
    assertThat(dedupe("out", "--source=a:b")).isEqualTo(2);
    assertThat(dedupe("out", "--source-pattern=north")).isEqualTo(2);
    assertThat(dedupe("out", "--source-pattern=(north)")).isEqualTo(2);
    assertThat(dedupe("out", "--source-pattern=()")).isEqualTo(2);
    assertThat(temp.resolve("out")).doesNotExist();
  }

  @Test
  void mergedRecordsForASpreadsheetHaveNoFormula() throws IOException {
    String formula = write("east.csv", "id,name\n3,=1+1\n");
    assertThat(dedupe("out", "--spreadsheet", "--merged=csv", "--source=crm", formula)).isZero();
    assertThat(temp.resolve("out/merged.csv")).content().contains("'=1+1");
  }

  @Test
  void oneLongNoteDoesNotCostTheMergedRecords() throws IOException {
    String book = "=LDR  00000nam a2200000 a 4500\n=001  1\n=245  10$aEmma\n=505  0\\$a";
    String file = write("east.mrk", book + "Chapter -- ".repeat(1200) + "End\n");
    assertThat(Main.run("dedupe", file, "--out=" + temp.resolve("out"))).isZero();
    assertThat(temp.resolve("out/merged.mrc")).content().contains("Emma", "-- End");
  }

  private int dedupe(String out, String... options) throws IOException {
    Stream<String> arguments =
        Stream.of(
            "dedupe",
            write("north-20270101.csv", "id,name\n1,bob\n"),
            write("south-20270101.csv", "id,name\n2,ann\n"),
            write("north-20270102.csv", "id,name\n1,ann\n"),
            "--job=" + write("job.yaml", "{dataset: d, blocking: [[name]]}"),
            "--out=" + temp.resolve(out));
    return Main.run(Stream.concat(arguments, Stream.of(options)).toArray(String[]::new));
  }

  private String write(String name, String text) throws IOException {
    return Files.writeString(temp.resolve(name), text).toString();
  }

  @Test
  void dedupeGivesEachFileASourceOfItsOwn() {
    assertThat(
            SourceOptions.numbered(
                    Stream.of("a/north.mrc", "b/north.xml.gz", "x:y.marc.json", "v1.2.csv")
                        .map(Path::of)
                        .toList())
                .keySet())
        .containsExactly("north", "north-2", "x_y", "v1.2");
  }
}
