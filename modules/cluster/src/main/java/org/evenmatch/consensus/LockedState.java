package org.evenmatch.consensus;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.base.FrameParts;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.Hello;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.member.DefaultDatasets;
import org.jspecify.annotations.Nullable;

/** The replicated state behind its lock, and the form of the log entries that change it. */
final class LockedState {
  /**
   * An entry holds any number of commands. An empty one only confirms who leads.
   *
   * @param time by the {@link LogClock}. Without it, as in formats 1 to 4, each command's own
   *     counts.
   */
  record Entry(int format, List<byte[]> commands, @Nullable Long time) {}

  /** A measurement, and a number of bytes of commands. */
  record Size(long bytes, long logged) {}

  /** What a change of unknown size counts as. It outdates every measurement. */
  private static final long UNKNOWN_BYTES = 1L << 40;

  /** Longer entries are compressed, as the leader sends each to four followers. */
  private static final int PLAIN_BYTES = 4096;

  /** Entries of earlier formats must replay with all the answers that their commands then found. */
  private static final int TRIMS_REQUESTS = 6;

  /** Before this format, a credential could use every data set. */
  private static final int BINDS_CREDENTIALS = 8;

  private final LogClock clock;
  private @Nullable ClusterState state = ClusterState.empty();
  private @Nullable Size size;
  private long logged;
  private volatile boolean idle = true;
  private volatile long lastChange;

  LockedState() {
    this(InstantSource.system());
  }

  LockedState(InstantSource wall) {
    clock = new LogClock(wall);
  }

  static byte[] entry(List<byte[]> commands) {
    return entry(commands, null);
  }

  static byte[] entry(List<byte[]> commands, @Nullable Long time) {
    byte[] plain = Wire.encode(new Entry(FormatVersion.current(), commands, time));
    return plain.length <= PLAIN_BYTES ? plain : Compression.compress(plain, 0, plain.length);
  }

  /**
   * Applies an entry. Answers are encoded only where somebody waits for them.
   *
   * @throws RuntimeException if any of the entry cannot be read. Nothing has then changed, and no
   *     later entry may be applied.
   */
  synchronized List<CommandOutcome> apply(byte[] stored, boolean answer) {
    Entry entry = decode(stored);
    List<Command<?>> commands =
        entry.commands().stream().<Command<?>>map(LockedState::command).toList();
    ClusterState current = present();
    entry.commands().forEach(it -> logged += Compression.isFrame(it) ? UNKNOWN_BYTES : it.length);
    if (entry.time() != null) {
      clock.follow(entry.time(), idle);
    }
    current.runs().stamp(entry.time());
    current.files().retention().stamp(entry.format());
    current.requests().stamp(entry.format());
    Runnable settle =
        entry.format() >= BINDS_CREDENTIALS ? () -> DefaultDatasets.settle(current) : () -> {};
    settle.run();
    List<CommandOutcome> outcomes = new ArrayList<>();
    for (Command<?> command : commands) {
      outcomes.add(
          CommandOutcome.of(
              () -> {
                Object result = command.apply(current);
                return answer ? Wire.encode(result) : new byte[0];
              }));
      settle.run();
    }
    if (entry.format() >= TRIMS_REQUESTS) {
      current.trimRequests();
    }
    current.orders().notice(current.datasets(), current.runs().time(0));
    note(current);
    return outcomes;
  }

  private void note(ClusterState current) {
    idle = current.runs().idle();
    // A snapshot of this state must lack no field, even before a heartbeat has told of an upgrade.
    FormatVersion.reached(current.members().clusterVersion());
  }

  private static Entry decode(byte[] stored) {
    byte[] plain = Compression.isFrame(stored) ? Compression.decompress(stored) : stored;
    Entry entry = Wire.decode(plain, Entry.class);
    if (!Hello.reads(entry.format())) {
      throw new IllegalStateException("an entry has the unknown format version " + entry.format());
    }
    return entry;
  }

  static Command<?> command(byte[] encoded) {
    return Wire.decode(encoded, Command.class);
  }

  synchronized <R> R read(Function<ClusterState, R> reader) {
    return reader.apply(present());
  }

  synchronized FrozenState freeze() {
    long at = logged;
    return new FrozenState(present(), bytes -> measured(new Size(bytes, at)));
  }

  byte[] encode() {
    return freeze().encode().join();
  }

  private synchronized void measured(Size latest) {
    if (size == null || size.logged <= latest.logged) {
      size = latest;
    }
  }

  /** The size when the state was last encoded or decoded, and the bytes of commands since. */
  synchronized @Nullable Size size() {
    return size == null ? null : new Size(size.bytes, logged - size.logged);
  }

  /** Grows by the bytes of each command. */
  synchronized long logged() {
    return logged;
  }

  void restore(byte[] encoded) {
    restore(() -> Wire.decode(encoded, ClusterState.class));
  }

  synchronized void restore(FrameParts encoded) {
    restore(() -> encoded.decode(ClusterState.class));
    try (InputStream plain = encoded.open()) {
      long bytes = FrozenState.Scale.of(present()).size(IOUtils.consume(plain), encoded);
      measured(new Size(bytes, logged));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** The old state goes first, as two may not fit the heap. If this fails, none is left. */
  private synchronized void restore(Supplier<ClusterState> decoder) {
    release();
    logged += UNKNOWN_BYTES;
    size = null;
    state = decoder.get();
    note(state);
  }

  /** Frees the state, although the services of an ended term may still refer to this. */
  synchronized void release() {
    state = null;
  }

  private ClusterState present() {
    if (state == null) {
      throw Failure.notNow("this voter has stopped");
    }
    return state;
  }

  /** The log's time. It takes no lock, as a snapshot may hold that for long. */
  long now() {
    return clock.now(idle);
  }

  /** Notes the index of a committed entry that had commands. */
  void changedAt(long index) {
    lastChange = index;
  }

  /** It takes no lock either. */
  long lastChange() {
    return lastChange;
  }
}
