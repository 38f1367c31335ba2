package org.evenmatch.base;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An expected failure whose message is written for the user. It keeps its kind across nodes. */
public class Failure extends RuntimeException {
  /** What went wrong, as far as a caller can act on it. */
  public enum Kind {
    /** Bad input or usage; nothing was changed. */
    BAD_INPUT(2),
    /** The named job, data set or record does not exist. */
    NOT_FOUND(2),
    /** Unavailable, refused or not committed yet; a retry may work. */
    NOT_NOW(3),
    /** A disk has no room; a retry may work. Clients are told NOT_NOW. */
    DISK_FULL(3),
    /** The job failed or was cancelled. */
    JOB_ENDED(4),
    /** Stored data is damaged or gone. */
    DAMAGED(1),
    /** A fault in the program. */
    INTERNAL(1),
    /**
     * The cluster's metadata takes no more until something is dropped. Clients are told BAD_INPUT.
     */
    METADATA_FULL(2);

    private final int exitCode;

    Kind(int exitCode) {
      this.exitCode = exitCode;
    }

    public int exitCode() {
      return exitCode;
    }
  }

  private final Kind kind;

  public Failure(Kind kind, String message) {
    this(kind, message, null);
  }

  public Failure(Kind kind, String message, @Nullable Throwable cause) {
    super(message, cause);
    this.kind = kind;
  }

  public static Failure badInput(String message) {
    return new Failure(Kind.BAD_INPUT, message);
  }

  public static Failure notFound(String message) {
    return new Failure(Kind.NOT_FOUND, message);
  }

  public static Failure notNow(String message) {
    return new Failure(Kind.NOT_NOW, message);
  }

  public static Failure damaged(String message) {
    return new Failure(Kind.DAMAGED, message);
  }

  /** Restores the thread's interrupt flag and returns the failure to throw. */
  public static Failure interrupted(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new Failure(Kind.NOT_NOW, "interrupted", cause);
  }

  /** A failure's message, or the class and message of any other exception. */
  public static String describe(Throwable cause) {
    return cause instanceof Failure failure ? failure.getMessage() : cause.toString();
  }

  public Kind kind() {
    return kind;
  }

  @Override
  public String getMessage() {
    return Objects.requireNonNull(super.getMessage());
  }
}
