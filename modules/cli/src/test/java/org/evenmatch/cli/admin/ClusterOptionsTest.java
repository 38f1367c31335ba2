package org.evenmatch.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evenmatch.client.ConnectionFile;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class ClusterOptionsTest {
  @ParameterizedTest
  @CsvSource({
    "aaaa,localhost:7400,true",
    "'',127.0.0.1:7400,true",
    "bbbb,127.0.0.1:7400,false",
    "'',prod:7400,false"
  })
  void aFileInALocalClustersFolderMayNameAnotherCluster(
      String id, String address, boolean local, @TempDir Path dir) throws IOException {
    Files.writeString(
        dir.resolve("local.properties"),
        "format=1\nnodes=1\nbase-port=7400\ntolerate=0\nthreads=1\nmemory=536870912\ncreated=true\nremoved=\n");
    Path key = dir.resolve("key");
    ConnectionFile own = new ConnectionFile("aaaa", List.of("127.0.0.1:7400"), key, key, key);
    own.write(dir.resolve("cluster.yaml"));
    own.of(id, List.of(address)).write(dir.resolve("other.yaml"));

    ClusterOptions options =
        CommandLine.populateCommand(new ClusterOptions(), "--cluster", dir + "/other.yaml");

    assertThat(options.local().isPresent()).isEqualTo(local);

    own.of("bbbb", List.of("prod:7400")).write(dir.resolve("cluster.yaml"));
    assertThat(
            CommandLine.populateCommand(new ClusterOptions(), "--cluster", dir + "/cluster.yaml")
                .local())
        .isEmpty();
  }
}
