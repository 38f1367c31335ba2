package org.evenmatch.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.PositionHistory;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;

/** The replicated state behind its lock, and the form of the log entries that change it. */
final class LockedState {
  /** An entry holds any number of commands. An empty one only confirms who leads. */
  record Entry(int format, List<byte[]> commands) {}

  /** Longer entries are compressed, as the leader sends each to four followers. */
  private static final int PLAIN_BYTES = 4096;

  private final PositionHistory positions = new PositionHistory();
  private ClusterState state = ClusterState.empty();

  static byte[] entry(List<byte[]> commands) {
    byte[] plain = Wire.encode(new Entry(Hello.FORMAT, commands));
    return plain.length <= PLAIN_BYTES ? plain : Compression.compress(plain, 0, plain.length);
  }

  /**
   * Applies an entry. Answers are encoded only where somebody waits for them.
   *
   * @throws RuntimeException if any of the entry cannot be read. Nothing has then changed, and no
   *     later entry may be applied.
   */
  synchronized List<CommandOutcome> apply(byte[] entry, boolean answer) {
    List<CommandOutcome> outcomes = new ArrayList<>();
    for (Command<?> command : decode(entry)) {
      outcomes.add(
          CommandOutcome.of(
              () -> {
                Object result = command.apply(state);
                return answer ? Wire.encode(result) : new byte[0];
              }));
    }
    positions.note(state.datasets().sequence());
    return outcomes;
  }

  private static List<Command<?>> decode(byte[] stored) {
    byte[] plain = Compression.isFrame(stored) ? Compression.decompress(stored) : stored;
    Entry entry = Wire.decode(plain, Entry.class);
    if (!Hello.reads(entry.format())) {
      throw new IllegalStateException("an entry has the unknown format version " + entry.format());
    }
    return entry.commands().stream().<Command<?>>map(LockedState::command).toList();
  }

  static Command<?> command(byte[] encoded) {
    return Wire.decode(encoded, Command.class);
  }

  synchronized <R> R read(Function<ClusterState, R> reader) {
    return reader.apply(state);
  }

  synchronized byte[] encode() {
    return Wire.compress(state);
  }

  synchronized void restore(byte[] encoded) {
    state = Wire.decode(encoded, ClusterState.class);
    positions.note(state.datasets().sequence());
  }

  PositionHistory positions() {
    return positions;
  }
}
