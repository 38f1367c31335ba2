package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.Hello;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Mark;
import org.junit.jupiter.api.Test;

final class UnreadableLogTest {
  private static final byte[] GOOD = Wire.encode(Mark.of("good"));
  private static final byte[] UNKNOWN = Wire.encode(Map.of("@c", ".FromTheFuture"));

  private final LockedState state = new LockedState();

  @Test
  void anEntryWithAnUnknownCommandChangesNothing() {
    assertRefused(LockedState.entry(List.of(GOOD, UNKNOWN)), ".FromTheFuture");
  }

  @Test
  void anEntryWithAnUnknownFieldChangesNothing() {
    byte[] command = Wire.encode(Map.of("@c", ".Mark", "name", "good", "colour", "red"));
    assertRefused(LockedState.entry(List.of(command)), "colour");
  }

  @Test
  void anEntryOfALaterFormatChangesNothing() {
    assertRefused(
        Wire.encode(new LockedState.Entry(Hello.FORMAT + 1, List.of(GOOD), null)),
        "unknown format");
  }

  @Test
  void aSnapshotWithARenamedOrMissingTableIsRefused() {
    Map<?, ?> stored = Wire.decode(Wire.encode(ClusterState.empty()), Map.class);
    Map<Object, Object> tables = new HashMap<>(stored);
    Object members = tables.remove("members");
    assertThatThrownBy(() -> state.restore(Wire.encode(tables))).hasMessageContaining("missing");
    tables.put("members", members);
    tables.put("files", Map.of("renamed", List.of()));
    assertThatThrownBy(() -> state.restore(Wire.encode(tables))).hasMessageContaining("renamed");
  }

  @Test
  void theLeaderLogsNoCommandThatCannotBeRead() {
    LeaderSession session = new LeaderSession(state, entry -> state.apply(entry, true));
    try {
      assertThatThrownBy(() -> session.submit(UNKNOWN)).hasMessageContaining("cannot be read");
      assertThat(session.submit(GOOD).open(Boolean.class)).isTrue();
    } finally {
      session.end();
    }
  }

  private void assertRefused(byte[] entry, String cause) {
    assertThatThrownBy(() -> state.apply(entry, false)).hasMessageContaining(cause);
    assertThat(state.read(new Mark.Find("good")::read)).isFalse();
  }
}
