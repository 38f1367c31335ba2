package org.evenmatch.metadata;

import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;

/** The failures that promise that nothing has changed or will, and that the log must so record. */
public final class Refusals {
  private static final int LONGEST_REASON = 4_000;

  /** The answer to a key, whatever files and options come under it later. */
  public record Stored(Failure.Kind kind, String reason) {
    /** What a later request under the key gets. */
    public Failure again(String what) {
      return new Failure(
          kind,
          "this %s was refused under the same Idempotency-Key, so take a new key; the reason was: %s"
              .formatted(what, reason));
    }
  }

  private Refusals() {}

  /** Stores a key's first refusal. Throws that one, and changes nothing, if this one differs. */
  public static void store(
      RequestTable requests,
      RequestKind<Stored> kind,
      String request,
      Stored refusal,
      String what) {
    Stored first = requests.answer(kind, request);
    if (first != null && !first.equals(refusal)) {
      throw first.again(what);
    }
    requests.remember(kind, request, refusal);
  }

  /** Throws if a key has had a refusal. */
  public static void requireNone(
      RequestTable requests, RequestKind<Stored> kind, String request, String what) {
    requests.requireNotForgotten(kind, request);
    Stored first = requests.answer(kind, request);
    if (first != null) {
      throw first.again(what);
    }
  }

  public static boolean isRefusal(Failure failure) {
    return failure.kind() == Failure.Kind.BAD_INPUT
        || failure.kind() == Failure.Kind.NOT_FOUND
        || isFull(failure);
  }

  /** The refusal of whatever adds to the metadata. The detail goes on from its subject. */
  public static Failure full(String detail) {
    return new Failure(Failure.Kind.METADATA_FULL, "the cluster's metadata " + detail);
  }

  public static boolean isFull(Failure failure) {
    return failure.kind() == Failure.Kind.METADATA_FULL;
  }

  public static String reason(Failure failure) {
    return NameRules.shorten(failure.getMessage(), LONGEST_REASON);
  }
}
