package org.evenmatch.format;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.util.List;
import java.util.Random;
import org.evenmatch.base.Failure;
import org.evenmatch.format.chunk.Utf8Check;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The scanners of bytes agree with the full parsers, which alone read UTF-16. */
class PlainTextTest {
  private static final String[] CELLS = {
    "a",
    "a longer value",
    "é𝄞",
    "",
    " ",
    "\u00A0",
    " b ",
    "5\" disk",
    "\"x, y\"",
    "\"\"",
    "\"say \"\"hi\"\"\"",
    "\"\"\"\"",
    "\u0001",
    "\"two\nlines\"",
    "\"two\r\nlines\""
  };
  private static final String[] ODD_ROWS = {
    "id,a,b",
    "B,a,ID",
    "\uFEFFid,a,b",
    "\"id\",\"a\",b",
    "",
    ",,",
    "NA,x,y",
    "NULL,x,y",
    "1,short",
    "1,b,c,d",
    "é,x,y",
    "ad,x,y",
    "\"1\"\"\",x,y",
    "2,\"a\n4,b,c\n5,d\",e",
    "3,\"open,y",
    "4,\"a\"b,c",
    "5,a\rb,c",
    "6,\"a\rb\",c",
    " \"7\",a,b"
  };

  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"csv,','", "csv,;", "tsv,'\t'", "plain-tsv,'\t'", "csv,|"})
  void tables(String format, String delimiter) throws IOException {
    for (int round = 0; round < 400; round++) {
      // The first crosses the ends of several windows.
      int rows = round == 0 ? 30_000 : random.nextInt(8);
      StringBuilder text =
          new StringBuilder(round > 0 && random.nextInt(9) == 0 ? pick(ODD_ROWS) + "\n" : "");
      text.append("id,a,b");
      for (int row = 0; row < rows; row++) {
        text.append(pick("\n", "\n", "\r\n"));
        text.append(
            row >= rows - 6 && random.nextInt(5) == 0
                ? pick(ODD_ROWS)
                : row + "," + pick(CELLS) + "," + pick(CELLS));
      }
      compare(
          format,
          text.append(pick("\n", "\n", "\r\n", "\r", "")).toString().replace(",", delimiter));
    }
  }

  @Test
  void jsonLines() throws IOException {
    String[] odd = {
      "",
      " ",
      "{\"id\":\"a\\n\"}",
      "{\"a\":1}",
      "{\"id\":1,\"é\":",
      "{\"id\":1}\r{\"id\":2}",
      "{\"id\":1,\"a\":\"" + "long".repeat(40_000) + "\"}"
    };
    for (int round = 0; round < 100; round++) {
      int rows = round == 0 ? 30_000 : 1 + random.nextInt(8);
      StringBuilder text = new StringBuilder();
      for (int row = 0; row < rows; row++) {
        text.append(
            row >= rows - 6 && random.nextInt(5) == 0
                ? pick(odd)
                : "{\"id\":" + row + ",\"é\":\"𝄞\",\"a\":[1.50]}");
        text.append(row == rows - 1 ? pick("\n", "\r", "") : pick("\n", "\r\n"));
      }
      compare("jsonl", text.toString());
    }
  }

  @Test
  void utf8IsCheckedAsTheJdkDoes() {
    int[] edges = {
      'a', 'a', 0x7F, 0x80, 0x8F, 0x90, 0x9F, 0xA0, 0xBF, 0xC1, 0xC2, 0xDF, 0xE0, 0xE1, 0xED, 0xEF,
      0xF0, 0xF4, 0xF5
    };
    for (int round = 0; round < 200_000; round++) {
      byte[] bytes = new byte[16];
      for (int left = 4, at = random.nextInt(13); left > 0; left--) {
        bytes[at++] = (byte) edges[random.nextInt(edges.length)];
      }
      int start = random.nextInt(4);
      int end = 8 + random.nextInt(9);
      boolean valid =
          !UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(bytes, start, end - start), CharBuffer.allocate(16), true)
              .isError();
      assertThat(Utf8Check.isValid(bytes, start, end)).isEqualTo(valid);
    }
  }

  private void compare(String format, String text) throws IOException {
    // A second byte order mark would be text.
    if (!text.startsWith("\uFEFF")) {
      assertThat(read(format, text.getBytes(UTF_8))).isEqualTo(read(format, text.getBytes(UTF_16)));
    }
  }

  private static Object read(String format, byte[] bytes) throws IOException {
    try {
      Loaded loaded = Loaded.withRejects("a", bytes, "format", format);
      return List.of(
          loaded.rows(), loaded.rejects, List.copyOf(loaded.chunks.getLast().fields().keySet()));
    } catch (Failure failure) {
      return failure.getMessage();
    }
  }

  private String pick(String... options) {
    return options[random.nextInt(options.length)];
  }
}
