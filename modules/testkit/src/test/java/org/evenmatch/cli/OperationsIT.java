package org.evenmatch.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of docs/operations.md on one node. */
class OperationsIT {
  @Test
  void aNightABackupAndNewCredentialsKeepTheResult(@TempDir Path temp)
      throws IOException, InterruptedException {
    Files.copy(
        Path.of("examples/nightly.sh"),
        temp.resolve("nightly.sh"),
        StandardCopyOption.COPY_ATTRIBUTES);
    // The fourth block is for several machines.
    String script =
        """
        evenmatch generate-marc --records 300 --out sample
        evenmatch preset marc21 --dataset catalog > job.yaml
        evenmatch cluster start --dir cluster --nodes 1 --tolerate 0
        export EVENMATCH_CLUSTER=cluster/cluster.yaml KEEP=1
        %1$s
        mv entities.csv first-night.csv
        { flock entities.csv.lock %1$s } || echo $? > overlapping-night.exit
        : > sample/library2.mrc
        { %1$s } || echo $? > second-night.exit
        %2$s%3$s%5$s
        evenmatch entities "$(evenmatch jobs | awk 'NR == 2 { print $1 }')" --out restored.csv
        evenmatch load later sample/library1.mrc --source library1
        evenmatch publish "$(evenmatch preset marc21 --dataset later | evenmatch run -)" > first-number.txt
        sed 's#credentials/client#../leaked/client#' cluster/cluster.yaml > cluster/leaked.yaml
        evenmatch jobs --cluster cluster/leaked.yaml --patience 15 2> leaked.txt || true
        """
            .formatted(PageScript.blocks("docs/operations.md").toArray());
    String output = PageScript.run(temp, script);

    List<String> first = Files.readAllLines(temp.resolve("first-night.csv"));
    assertThat(first).hasSameSizeAs(Files.readAllLines(temp.resolve("sample/truth.csv")));
    assertThat(temp.resolve("overlapping-night.exit")).hasContent("3");
    assertThat(Files.readAllLines(temp.resolve("exports/1/changes/library2.csv")))
        .hasSize(1 + (int) first.stream().filter(row -> row.startsWith("library2:")).count());
    assertThat(temp.resolve("exports/1/merged.mrc")).isNotEmptyFile();
    assertThat(temp.resolve("exports/2/merged.mrc")).isEmptyFile();
    assertThat(temp.resolve("exports/2/changes")).isEmptyDirectory();
    // The second night's dump is refused, its source stays, and the first night's job is dropped.
    assertThat(temp.resolve("second-night.exit")).hasContent("1");
    assertThat(Files.readAllLines(temp.resolve("entities.csv")))
        .containsExactlyInAnyOrderElementsOf(first);
    assertThat(output).containsOnlyOnce("Dropped").contains("Dropped job-1.");
    assertThat(Files.readAllLines(temp.resolve("restored.csv")))
        .containsExactlyInAnyOrderElementsOf(first);
    // A publication 1 of that data set may have been lost with the restore.
    assertThat(Files.readString(temp.resolve("first-number.txt"))).matches("[0-9]{12,}\n");
    assertThat(Files.readString(temp.resolve("leaked.txt")))
        .contains("the node refuses this client's certificate");
  }
}
