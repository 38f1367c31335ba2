package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.service.load.Datasets;
import org.junit.jupiter.api.Test;

class MultipartFilesTest {
  private static final String BOUNDARY = "even-match";
  private static final List<String> PIECES = List.of("\r", "\n", "\r\n", "-", "--", "--even", "x");

  @Test
  void keepsEveryByteHoweverTheBodyIsCut() throws IOException {
    for (int seed = 0; seed < 20_000; seed++) {
      Random random = new Random(seed);
      List<String> files = Stream.generate(() -> content(random)).limit(1 + seed % 3).toList();
      assertThat(read(body(files), random)).as("seed %d", seed).isEqualTo(files);
    }
  }

  @Test
  void findsBoundariesInLongFilesOfAnyBytesReadOrNot() throws IOException {
    Random random = new Random(1);
    List<String> files = new ArrayList<>();
    for (int length = 65_400; length < 65_600; length++) {
      byte[] noise = new byte[length];
      random.nextBytes(noise);
      files.add(new String(noise, StandardCharsets.ISO_8859_1));
    }
    byte[] body = ("preamble\n" + body(files)).getBytes(StandardCharsets.ISO_8859_1);
    MultipartFiles parts = new MultipartFiles(BOUNDARY, new ByteArrayInputStream(body));
    for (String file : files) {
      int wanted = random.nextInt(2 * file.length());
      assertThat(new String(parts.next().bytes().readNBytes(wanted), StandardCharsets.ISO_8859_1))
          .isEqualTo(file.substring(0, Math.min(wanted, file.length())));
    }
    assertThat(parts.hasNext()).isFalse();
  }

  @Test
  void refusesABodyThatIsCutShort() {
    String body = body(List.of("id\r\n1\r\n", "id\r\n2\r\n"));
    for (int length = 0; length < body.length() - "\r\n".length(); length++) {
      String cut = body.substring(0, length);
      assertThatThrownBy(() -> read(cut, new Random(1)), "%s", cut).hasMessageContaining("request");
    }
  }

  private static String content(Random random) {
    return random
        .ints(random.nextInt(8), 0, PIECES.size())
        .mapToObj(PIECES::get)
        .collect(Collectors.joining());
  }

  private static String body(List<String> files) {
    String head =
        "--" + BOUNDARY + "\r\nContent-Disposition: form-data; filename=\"ü.csv\"\r\n\r\n";
    return files.stream().map(file -> head + file + "\r\n").collect(Collectors.joining())
        + ("--" + BOUNDARY + "--\r\n");
  }

  private static List<String> read(String body, Random random) throws IOException {
    int longest = 1 + random.nextInt(40);
    InputStream in =
        new ByteArrayInputStream(body.getBytes(StandardCharsets.UTF_8)) {
          @Override
          public synchronized int read(byte[] into, int from, int length) {
            return super.read(into, from, Math.min(length, 1 + random.nextInt(longest)));
          }
        };
    List<String> files = new ArrayList<>();
    for (MultipartFiles parts = new MultipartFiles(BOUNDARY, in); parts.hasNext(); ) {
      Datasets.File file = parts.next();
      assertThat(file.name()).isEqualTo("ü.csv");
      files.add(new String(file.bytes().readAllBytes(), StandardCharsets.UTF_8));
    }
    return files;
  }

  @Test
  void refusesAnEncodedPart() throws IOException {
    String body = body(List.of("id,t=0A1,a"));
    String end = "\"\r\n\r\n";
    String header = "\"\r\nContent-Transfer-Encoding: %s\r\n\r\n";
    assertThat(read(body.replace(end, header.formatted("Binary")), new Random(1))).hasSize(1);
    assertThatThrownBy(
            () -> read(body.replace(end, header.formatted("\r\n base64")), new Random(1)))
        .hasMessageContaining("Content-Transfer-Encoding");
    assertThatThrownBy(
            () -> read(body.replace(end, header.formatted("quoted-printable")), new Random(1)))
        .hasMessageContaining("Content-Transfer-Encoding");
  }
}
