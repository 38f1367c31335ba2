package org.evenmatch.metadata;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Takes back a source's latest batch. A repeat of the key gets the first answer, even a refusal, so
 * that it spares what has been loaded since.
 */
public record UndoBatch(String dataset, String source, String key)
    implements Command<UndoBatch.Answer> {
  /**
   * What an undo did.
   *
   * @param live the source's records now, if they are known
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  public record Receipt(
      String dataset, String source, ListDatasets.Item undone, @Nullable Long live) {}

  /** A receipt, or why there is none. */
  public record Answer(@Nullable Receipt receipt, Failure.@Nullable Kind kind, String refusal) {
    public Receipt orThrow() {
      if (receipt == null) {
        throw new Failure(kind == null ? Failure.Kind.INTERNAL : kind, refusal);
      }
      return receipt;
    }
  }

  @Override
  public Answer apply(ClusterState state) {
    DatasetTable table = state.datasets();
    String request = dataset + "/" + source + "/" + key;
    Answer answer = table.undos().get(request);
    if (answer == null) {
      answer = undo(table);
      table.undos().put(request, answer);
    }
    return answer;
  }

  private Answer undo(DatasetTable table) {
    try {
      ListDatasets.Item undone = ListDatasets.Item.of(table.undo(dataset, source));
      Long live = new LiveCounts(table.current(dataset).toList()).of(source);
      return new Answer(new Receipt(dataset, source, undone, live), null, "");
    } catch (Failure refusal) {
      return new Answer(null, refusal.kind(), refusal.getMessage());
    }
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
