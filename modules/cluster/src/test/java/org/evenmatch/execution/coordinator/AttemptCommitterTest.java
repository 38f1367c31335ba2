package org.evenmatch.execution.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Ids;
import org.evenmatch.metadata.AcceptedAttempt;
import org.junit.jupiter.api.Test;

class AttemptCommitterTest {
  @Test
  void aBacklogOfAttemptsWithManyFilesIsCutToFitTheLog() {
    String node = Ids.next();
    FileRef file = new FileRef("job-1." + node + "-1a", 1 << 20, List.of(node, node, node));
    List<FileRef> files = Collections.nCopies(96, file);
    List<AcceptedAttempt> backlog =
        IntStream.range(0, 2000)
            .mapToObj(task -> new AcceptedAttempt("split", task, node, node, new byte[9], 0, files))
            .toList();
    assertThat(Wire.encode(backlog).length).isGreaterThan(16 << 20);

    List<List<AcceptedAttempt>> pieces = AttemptCommitter.pieces(backlog);

    assertThat(pieces.stream().mapToInt(piece -> Wire.encode(piece).length))
        .allMatch(bytes -> bytes < 4 << 20);
    assertThat(pieces.stream().flatMap(List::stream).toList()).isEqualTo(backlog);
  }
}
