package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/** An undo's receipt, or why there is none. */
public record UndoAnswer(@Nullable Receipt receipt, Failure.@Nullable Kind kind, String refusal) {
  public Receipt orThrow() {
    if (receipt == null) {
      throw new Failure(kind == null ? Failure.Kind.INTERNAL : kind, refusal);
    }
    return receipt;
  }

  /**
   * What an undo did.
   *
   * @param live the source's records now, if they are known
   * @param held likewise those that are held, unless there are none
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Receipt(
      String dataset,
      String source,
      BatchSummary undone,
      @Nullable Long live,
      @Nullable Long held) {}
}
