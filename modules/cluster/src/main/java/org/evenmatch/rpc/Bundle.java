package org.evenmatch.rpc;

import java.util.List;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Calls that a {@link Gateway} carries together. The reply brings whichever of the channel's
 * answers are ready, so a slow call holds up no other.
 *
 * @param number counts the channel's bundles, from zero and again after a fault
 */
record Bundle(long channel, long number, List<Call> calls) implements Packed {
  /** Takes a packed bundle, and answers with a packed {@link Reply}. */
  static final Operation<byte[], byte[]> DELIVER =
      new Operation<>("rpc.bundle", byte[].class, byte[].class);

  /**
   * Takes a channel's id. It answers true once many answers wait for it, or false after a while.
   */
  static final Operation<Long, Boolean> WATCH =
      new Operation<>("rpc.bundle-watch", Long.class, Boolean.class);

  /** A bundle or reply takes no more messages once it is this large. */
  static final int FULL_BYTES = 4 << 20;

  record Call(long id, String operation, byte[] request) {}

  /** If the call failed, the value is the message in UTF-8. */
  record Answer(long id, byte[] value, Failure.@Nullable Kind failure) {}

  /** The channel waits {@code pauseMillis} before its next bundle. */
  record Reply(List<Answer> answers, long pauseMillis) implements Packed {}

  static byte[] pack(Object message) {
    byte[] bytes = Wire.encode(message);
    return Compression.compress(bytes, 0, bytes.length);
  }

  static <T> T unpack(byte[] packed, Class<T> type) {
    return Wire.decode(Compression.decompress(packed), type);
  }
}
