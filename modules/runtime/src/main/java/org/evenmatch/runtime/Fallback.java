package org.evenmatch.runtime;

import java.util.Optional;
import org.evenmatch.base.Failure;
import org.evenmatch.partition.ScratchDiskFull;
import org.evenmatch.task.Flow;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Why a run gives its flow up for that flow's {@link Flow#fallback}. All runners ask here. */
public record Fallback(Reason reason, RuntimeException cause) {
  /** The log names the reason, so that a right answer does not hide a fault in the program. */
  public enum Reason {
    /** A stored file is damaged or out of reach. */
    LOST_FILE,
    /** The flow met a limit of memory, disk, metadata or input, which the other may not meet. */
    LIMIT,
    /** A check failed, or an exception came that nobody expects. This is always a bug. */
    INTERNAL_ERROR
  }

  /** Empty if the failure will pass, or if the run was ended from outside. */
  public static Optional<Fallback> after(RuntimeException cause) {
    return reason(cause).map(reason -> new Fallback(reason, cause));
  }

  private static Optional<Reason> reason(Throwable cause) {
    if (!(cause instanceof Failure failure)) {
      return Optional.of(cause instanceof ScratchDiskFull ? Reason.LIMIT : Reason.INTERNAL_ERROR);
    }
    return switch (failure.kind()) {
      case NOT_NOW -> Optional.empty();
      case JOB_ENDED -> Optional.ofNullable(failure.getCause()).flatMap(Fallback::reason);
      case DAMAGED -> Optional.of(Reason.LOST_FILE);
      case BAD_INPUT, DISK_FULL, METADATA_FULL -> Optional.of(Reason.LIMIT);
      case INTERNAL, NOT_FOUND -> Optional.of(Reason.INTERNAL_ERROR);
    };
  }

  /** The words for the user. */
  public String why() {
    return Failure.describe(cause);
  }

  /** Call this once the run does start again. */
  public void log(String run) {
    LoggerFactory.getLogger(Fallback.class)
        .atLevel(reason == Reason.INTERNAL_ERROR ? Level.ERROR : Level.WARN)
        .setCause(cause)
        .log("{} starts again in full ({}): {}", run, reason, why());
  }
}
