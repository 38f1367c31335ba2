package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Json;
import org.evenmatch.format.Reject;
import org.junit.jupiter.api.Test;

class CompressedRejectsTest {
  @Test
  void streamsTheSameAnswerAsAList() throws IOException {
    List<Reject> all =
        IntStream.range(0, 2500).mapToObj(i -> new Reject("a.csv", "line " + i, "no id")).toList();
    CompressedRejects rejects = new CompressedRejects();
    rejects.addAll(all);
    ByteArrayOutputStream answer = new ByteArrayOutputStream();

    Json.write(rejects, answer);

    assertThat(answer.toByteArray()).isEqualTo(Json.encode(all));
    assertThat(rejects.size()).isEqualTo(2500);
  }
}
