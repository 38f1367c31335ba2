package org.evenmatch.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.index.StrongHash;
import org.jspecify.annotations.Nullable;

/**
 * The answers to the latest requests, by hashes of their idempotency keys.
 *
 * <p>An answer that makes room leaves a hash for good, so that its request is refused and never
 * applied twice.
 *
 * <p>A key's hash has 128 bits. Half is from SHA-256, and half is the XXH3 that stays when the
 * answer is forgotten.
 */
public final class RequestTable {
  /** The answers may always take this much, which is half of the smallest state. */
  static final long LEAST_BYTES = 16 << 20;

  /** Of each kind. Logs before format 6 know no other bound, and must replay by this one. */
  private static final int MOST_ANSWERS = 50_000;

  /** What a snapshot takes for an answer's key and framing, at most. */
  private static final int KEY_BYTES = 24;

  /**
   * A request's 128 bits.
   *
   * @param scope from SHA-256, so that no crafted key gets another's answer
   * @param hash the XXH3 that stays when the request is forgotten
   */
  private record Key(long scope, long hash) {
    static Key of(RequestKind<?> kind, String request) {
      byte[] scope = kind.scope(request).getBytes(StandardCharsets.UTF_8);
      return new Key(
          StrongHash.of(scope, 0, scope.length).getAsLong(),
          Hashing.xxh3_64().hashBytesToLong(request.getBytes(StandardCharsets.UTF_8)));
    }
  }

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  private record Stored(long scope, long hash, byte[] answer) {}

  /** One kind's encoded answers, oldest first. */
  private static final class History {
    private final LinkedHashMap<Key, byte[]> answers = new LinkedHashMap<>();
    @JsonProperty private ForgottenKeys forgotten = new ForgottenKeys();
    private long bytes;

    void add(Key key, byte[] answer) {
      if (answers.putIfAbsent(key, answer) == null) {
        bytes += KEY_BYTES + answer.length;
      }
    }

    void forgetOldest() {
      Map.Entry<Key, byte[]> oldest = answers.pollFirstEntry();
      forgotten.add(oldest.getKey().hash());
      bytes -= KEY_BYTES + oldest.getValue().length;
    }

    @JsonProperty("stored")
    List<Stored> stored() {
      return answers.entrySet().stream()
          .map(each -> new Stored(each.getKey().scope(), each.getKey().hash(), each.getValue()))
          .toList();
    }

    @JsonProperty("stored")
    void restore(List<Stored> stored) {
      stored.forEach(each -> add(new Key(each.scope(), each.hash()), each.answer()));
    }
  }

  @JsonProperty private final TreeMap<String, History> kinds = new TreeMap<>();

  public <T> @Nullable T answer(RequestKind<T> kind, String request) {
    History history = kinds.get(kind.name());
    byte[] answer = history == null ? null : history.answers.get(Key.of(kind, request));
    return answer == null ? null : Wire.decode(answer, kind.answerType());
  }

  /** Whether any request of a kind has ever had an answer. */
  boolean hasHad(RequestKind<?> kind) {
    return kinds.containsKey(kind.name());
  }

  /** Only a request's first answer counts. */
  public <T> void remember(RequestKind<T> kind, String request, T answer) {
    History history = kinds.computeIfAbsent(kind.name(), _ -> new History());
    history.add(Key.of(kind, request), Wire.encode(answer));
    if (history.answers.size() > MOST_ANSWERS) {
      history.forgetOldest();
    }
  }

  /** Throws BAD_INPUT if the request's answer has been forgotten. */
  public void requireNotForgotten(RequestKind<?> kind, String request) {
    History history = kinds.get(kind.name());
    if (history != null && history.forgotten.contains(Key.of(kind, request).hash())) {
      throw Failure.badInput(
          "this Idempotency-Key was used so long ago that its answer is no longer kept;"
              + " it is not applied again, so take a new key for a new request");
    }
  }

  /** Whether any request of the same {@link RequestKind#scope} has an answer. */
  public boolean answersScope(RequestKind<?> kind, String request) {
    History history = kinds.get(kind.name());
    long scope = Key.of(kind, request).scope();
    return history != null && history.answers.keySet().stream().anyMatch(k -> k.scope() == scope);
  }

  /**
   * Forgets answers until the rest fit in a number of bytes, or in {@link #LEAST_BYTES}. The kind
   * that takes most gives up its oldest, so a flood of refusals leaves the receipts their share.
   */
  void trim(LongSupplier allowed) {
    long limit = bytes() <= LEAST_BYTES ? LEAST_BYTES : Math.max(LEAST_BYTES, allowed.getAsLong());
    while (bytes() > limit) {
      Collections.max(kinds.values(), Comparator.comparingLong(each -> each.bytes)).forgetOldest();
    }
  }

  private long bytes() {
    return kinds.values().stream().mapToLong(history -> history.bytes).sum();
  }

  /** Takes over all that an older snapshot holds of one kind. */
  <T> void adopt(RequestKind<T> kind, Map<String, T> answers, ForgottenKeys forgotten) {
    if (!answers.isEmpty()) {
      History history = new History();
      history.forgotten = forgotten;
      answers.forEach((request, answer) -> history.add(Key.of(kind, request), Wire.encode(answer)));
      kinds.put(kind.name(), history);
    }
  }
}
