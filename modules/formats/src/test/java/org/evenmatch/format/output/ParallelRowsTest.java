package org.evenmatch.format.output;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.List;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ParallelRowsTest {
  private static final List<String> TEXTS = List.of("plain", "=1", "a,\"b\"\n", "#", "caf\u00e9");

  @ParameterizedTest
  @EnumSource
  void givesTheBytesOfOneWriter(TableFormat format) {
    check(format);
    check(format, 1);
    check(format, 20_000, 1, 0, 2, 3, 4, 5, 6, 7, 8, 4096, 4095, 5000, 9);
  }

  @Test
  void aRunsFailureReachesTheCaller() {
    Failure failure = Failure.badInput("no");
    try (ParallelRows rows = parallel(TableFormat.CSV, OutputStream.nullOutputStream())) {
      rows.add(
          1,
          _ -> {
            throw failure;
          });
      assertThatThrownBy(rows::finish).isSameAs(failure);
    }
  }

  private static void check(TableFormat format, int... runs) {
    ByteArrayOutputStream expected = new ByteArrayOutputStream();
    ByteArrayOutputStream actual = new ByteArrayOutputStream();
    RowWriter one = open(format, expected);
    try (ParallelRows rows = parallel(format, actual)) {
      for (int count : runs) {
        write(count, one);
        rows.add(count, writer -> write(count, writer));
      }
      rows.finish();
    }
    one.finish();
    assertThat(actual.toByteArray()).isEqualTo(expected.toByteArray());
  }

  private static ParallelRows parallel(TableFormat format, OutputStream out) {
    return new ParallelRows(format, 3, out, to -> open(format, to));
  }

  private static RowWriter open(TableFormat format, OutputStream out) {
    return format.open(List.of("na\u00efve\nname"), "score", out);
  }

  private static void write(int count, RowWriter rows) {
    for (int row = 0; row < count; row++) {
      rows.text(TEXTS.get(row % TEXTS.size()) + count);
      rows.number(row);
      rows.endRow();
    }
  }
}
