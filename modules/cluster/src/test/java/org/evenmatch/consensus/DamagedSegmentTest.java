package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.evenmatch.base.Wire;
import org.evenmatch.consensus.LogSummary.Health;
import org.evenmatch.consensus.Voters.Voter;
import org.evenmatch.metadata.Mark;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The open segment of a real log, with each of its bytes damaged or unwritten. */
@Timeout(120)
final class DamagedSegmentTest {
  private static final int HEADER = 8;

  @TempDir private Path dir;
  private LogName name;
  private Path segment;
  private byte[] whole;
  private int written;

  @BeforeEach
  void write() throws IOException {
    try (ReplicaGroup group =
        new ReplicaGroup(dir, ReplicaGroup.keys(dir), ReplicaGroup::shortenTimeouts, _ -> {})) {
      Voter voter = group.newVoter("only");
      RaftReplica leader = group.start(voter, Voters.of(List.of(voter)));
      ReplicaGroup.await(() -> leader.leadingTerm().isPresent());
      List.of("first", "second", "third").forEach(mark -> ReplicaGroup.write(leader, mark));
      name = leader.name();
    }
    segment = openSegment(dir);
    byte[] file = Files.readAllBytes(segment);
    written = file.length;
    while (file[written - 1] == 0) {
      written--;
    }
    whole = Arrays.copyOf(file, written + 1024);
  }

  @Test
  void flippedBitIsDamage() throws IOException {
    long end = read(whole).index();
    int last = HEADER;
    while (read(cutAt(last + 1)).index() < end - 1) {
      last++;
    }
    for (int at = 0; at < written - Integer.BYTES; at++) {
      if (at > last && at < last + 8) {
        // The last entry with a greater length cannot be told from one that was cut off.
        continue;
      }
      byte[] damaged = whole.clone();
      damaged[at] ^= (byte) (1 << at % 8);
      assertThat(read(damaged).health()).as("byte %d", at).isEqualTo(Health.DAMAGED);
    }
  }

  @Test
  void writeThatWasCutOffIsNoDamage() throws IOException {
    for (int at = HEADER; at <= written; at++) {
      assertThat(read(cutAt(at)).health()).as("zeros from %d", at).isNotEqualTo(Health.DAMAGED);
      assertThat(read(Arrays.copyOf(whole, at)).health()).isNotEqualTo(Health.DAMAGED);
    }
  }

  @Test
  void aLoneVoterMissesAnEntryThatItHasConfirmed(@TempDir Path other) throws IOException {
    try (ReplicaGroup group =
        new ReplicaGroup(other, ReplicaGroup.keys(other), ReplicaGroup::shortenTimeouts, _ -> {})) {
      Voter voter = group.newVoter("only");
      RaftReplica leader = group.start(voter, Voters.of(List.of(voter)));
      ReplicaGroup.await(() -> leader.leadingTerm().isPresent());
      byte[] before = Files.readAllBytes(openSegment(other));
      leader.confirm(LockedState.entry(List.of(Wire.encode(Mark.of("last")))));
      leader.close();
      assertThat(group.stored(leader, null).health()).isEqualTo(Health.WHOLE);

      Files.write(openSegment(other), before);

      assertThat(group.stored(leader, null).health()).isEqualTo(Health.DAMAGED);
    }
  }

  private static Path openSegment(Path folder) throws IOException {
    try (Stream<Path> files = Files.walk(folder)) {
      return files.filter(f -> f.toString().contains("inprogress")).findAny().orElseThrow();
    }
  }

  private byte[] cutAt(int end) {
    return Arrays.copyOf(Arrays.copyOf(whole, end), whole.length);
  }

  private LogSummary read(byte[] content) throws IOException {
    Files.write(segment, content);
    return StoredLog.read(dir, name, null);
  }
}
