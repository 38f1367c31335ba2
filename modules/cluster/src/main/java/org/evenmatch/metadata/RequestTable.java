package org.evenmatch.metadata;

import com.dynatrace.hash4j.hashing.Hashing;
import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.base.Frozen;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.index.StrongHash;
import org.jspecify.annotations.Nullable;

/**
 * The answers to the latest requests, by hashes of their idempotency keys.
 *
 * <p>An answer that makes room leaves a hash for good, so that its request is refused and never
 * applied twice. The answer to a {@linkplain BatchKeys#dated dated} key leaves only a horizon.
 *
 * <p>The oldest answer makes room, unless one source has over half of them all. Then its oldest
 * does, so that no source pushes out the recent answers of the others.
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

  /**
   * One answer.
   *
   * @param owner a hash of the source that it changed; null for other requests
   * @param date the position that its key states, if it need leave no hash
   */
  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  private record Stored(
      long scope, long hash, byte[] answer, @Nullable Integer owner, @Nullable Long date) {
    Key key() {
      return new Key(scope, hash);
    }

    long bytes() {
      return KEY_BYTES
          + answer.length
          + (owner == null ? 0L : Integer.BYTES)
          + (date == null ? 0 : Long.BYTES);
    }
  }

  /** One owner's answers of a kind, oldest first. */
  private static final class Share {
    private final ArrayDeque<Stored> answers = new ArrayDeque<>(1);
    private final int owner;
    private long bytes;

    Share(int owner) {
      this.owner = owner;
    }

    static NavigableSet<Share> rankedBy(ToLongFunction<Share> size) {
      return new TreeSet<>(Comparator.comparingLong(size).thenComparingInt(share -> share.owner));
    }
  }

  /** One kind's encoded answers, oldest first. */
  private static final class History {
    private final LinkedHashMap<Key, Stored> answers = new LinkedHashMap<>();
    private final Map<Integer, Share> shares = new HashMap<>();
    private final NavigableSet<Share> byAnswers = Share.rankedBy(share -> share.answers.size());
    private final NavigableSet<Share> byBytes = Share.rankedBy(share -> share.bytes);
    @JsonProperty private ForgottenKeys forgotten = new ForgottenKeys();

    /** The latest date of a forgotten key that left no hash. */
    @JsonProperty
    @JsonInclude(JsonInclude.Include.NON_NULL)
    private @Nullable Long horizon;

    private long bytes;

    void add(Stored answer) {
      if (answers.putIfAbsent(answer.key(), answer) != null) {
        return;
      }
      bytes += answer.bytes();
      if (answer.owner() != null) {
        change(
            answer.owner(),
            share -> {
              share.answers.add(answer);
              share.bytes += answer.bytes();
            });
      }
    }

    /** Forgets the oldest answer of the largest share if that is too large, or else of all. */
    void forgetOne(NavigableSet<Share> ranked, Predicate<Share> overHalf) {
      Stored oldest =
          !ranked.isEmpty() && overHalf.test(ranked.last())
              ? ranked.last().answers.getFirst()
              : answers.firstEntry().getValue();
      answers.remove(oldest.key());
      if (oldest.date() == null) {
        forgotten.add(oldest.hash());
      } else if (horizon == null || horizon < oldest.date()) {
        horizon = oldest.date();
      }
      bytes -= oldest.bytes();
      if (oldest.owner() != null) {
        change(oldest.owner(), share -> share.bytes -= share.answers.removeFirst().bytes());
      }
    }

    private void change(int owner, Consumer<Share> change) {
      Share share = shares.computeIfAbsent(owner, Share::new);
      byAnswers.remove(share);
      byBytes.remove(share);
      change.accept(share);
      if (share.answers.isEmpty()) {
        shares.remove(owner);
      } else {
        byAnswers.add(share);
        byBytes.add(share);
      }
    }

    @JsonProperty("stored")
    Frozen stored() {
      return Frozen.later(answers.values());
    }

    @JsonProperty("stored")
    void restore(List<Stored> stored) {
      stored.forEach(this::add);
    }
  }

  /** Not stored, as each entry sets it. */
  private boolean notesOwners = true;

  private int entryFormat = FormatVersion.NEWEST;

  @JsonProperty private final TreeMap<String, History> kinds = new TreeMap<>();

  public <T> @Nullable T answer(RequestKind<T> kind, String request) {
    History history = kinds.get(kind.name());
    Stored stored = history == null ? null : history.answers.get(Key.of(kind, request));
    return stored == null ? null : Wire.decode(stored.answer(), kind.answerType());
  }

  /** Whether any request of a kind has ever had an answer. */
  boolean hasHad(RequestKind<?> kind) {
    return kinds.containsKey(kind.name());
  }

  /** Only a request's first answer counts. */
  public <T> void remember(RequestKind<T> kind, String request, T answer) {
    add(kind, stored(kind, request, answer, null, null));
  }

  /** The same for a change of one source. Changes without a source count as those of one more. */
  public <T> void rememberFor(
      @Nullable String source, RequestKind<T> kind, String request, T answer) {
    rememberFor(source, kind, request, answer, null);
  }

  /** The same for a request that {@link #mayBeForgotten} will be asked about by this date. */
  <T> void rememberFor(
      @Nullable String source, RequestKind<T> kind, String request, T answer, @Nullable Long date) {
    int owner = Hashing.xxh3_64().hashCharsToInt(Objects.toString(source, ""));
    add(kind, stored(kind, request, answer, notesOwners ? owner : null, date));
  }

  /** Takes the format of the entry that is being applied. Before 7, no answer had an owner. */
  public void stamp(int format) {
    notesOwners = format >= 7;
    entryFormat = format;
  }

  int entryFormat() {
    return entryFormat;
  }

  private static <T> Stored stored(
      RequestKind<T> kind, String request, T answer, @Nullable Integer owner, @Nullable Long date) {
    Key key = Key.of(kind, request);
    return new Stored(key.scope(), key.hash(), Wire.encode(answer), owner, date);
  }

  private void add(RequestKind<?> kind, Stored answer) {
    History history = kinds.computeIfAbsent(kind.name(), _ -> new History());
    history.add(answer);
    if (history.answers.size() > MOST_ANSWERS) {
      history.forgetOne(history.byAnswers, share -> share.answers.size() > MOST_ANSWERS / 2);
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

  /** Whether a request of this date may have had an answer that has left no trace. */
  boolean mayBeForgotten(RequestKind<?> kind, long date) {
    History history = kinds.get(kind.name());
    return history != null && history.horizon != null && date <= history.horizon;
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
      History largest =
          Collections.max(kinds.values(), Comparator.comparingLong(each -> each.bytes));
      largest.forgetOne(largest.byBytes, share -> share.bytes > largest.bytes / 2);
    }
  }

  private long bytes() {
    return kinds.values().stream().mapToLong(history -> history.bytes).sum();
  }

  /** Takes over all that an older snapshot holds of one kind. */
  public <T> void adopt(RequestKind<T> kind, Map<String, T> answers, ForgottenKeys forgotten) {
    if (!answers.isEmpty()) {
      History history = new History();
      history.forgotten = forgotten;
      answers.forEach((request, answer) -> history.add(stored(kind, request, answer, null, null)));
      kinds.put(kind.name(), history);
    }
  }
}
