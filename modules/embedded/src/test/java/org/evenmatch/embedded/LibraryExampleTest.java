package org.evenmatch.embedded;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class LibraryExampleTest {
  @Test
  void theExampleCompilesAndRuns(@TempDir Path temp) throws IOException, InterruptedException {
    Path books = Files.writeString(temp.resolve("books.csv"), "id,title\na,Moby-Dick\nb,Emma\n");
    Process java =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-modules=jdk.incubator.vector",
                "--enable-native-access=ALL-UNNAMED",
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                "examples/FindDuplicates.java",
                books.toString())
            .redirectErrorStream(true)
            .start();

    String output = new String(java.getInputStream().readAllBytes(), UTF_8);

    assertThat(java.waitFor()).as(output).isZero();
    assertThat(output.lines().filter(line -> !line.startsWith("WARNING")))
        .containsExactlyInAnyOrder(
            "a matches shop:3: 5.0",
            "shop:1 matches shop:2: 7.0",
            "{a=a, b=b, shop:1=shop:1, shop:2=shop:1, shop:3=a}");
  }
}
