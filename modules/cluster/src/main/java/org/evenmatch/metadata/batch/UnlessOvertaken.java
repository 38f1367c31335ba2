package org.evenmatch.metadata.batch;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.evenmatch.base.Wire;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.KeyedCommand;
import org.jspecify.annotations.Nullable;

/**
 * Changes a source, or for null the whole data set, unless another change that concerns it has both
 * begun and taken effect since a {@link DatasetPosition}.
 *
 * @param named for overrides, the sources of their records, or none for all; null before format 8
 */
public record UnlessOvertaken(
    String dataset,
    @Nullable String source,
    long position,
    Command<?> change,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> named)
    implements Command<UnlessOvertaken.Answer> {

  public UnlessOvertaken(
      String dataset, @Nullable String source, long position, Command<?> change) {
    this(dataset, source, position, change, null);
  }

  /** The change's encoded answer, or null if it was overtaken, and the position now. */
  public record Answer(byte @Nullable [] encoded, long position) {}

  @Override
  public Answer apply(ClusterState state) {
    DatasetTable table = state.datasets();
    // Otherwise a repeat would be overtaken by its own first attempt.
    boolean repeats = change instanceof KeyedCommand<?> keyed && keyed.repeats(state);
    long before = table.sequence();
    byte[] encoded = !repeats && overtaken(table) ? null : Wire.encode(change.apply(state));
    if (table.sequence() > before) {
      namedSources().forEach(each -> table.noteOverride(dataset, each));
    }
    return new Answer(encoded, table.sequence());
  }

  private List<@Nullable String> namedSources() {
    return named == null ? List.of() : eachOf(named);
  }

  /** Some sources, or null alone for the whole data set. */
  public static List<@Nullable String> eachOf(List<String> named) {
    return named.isEmpty()
        ? Collections.<@Nullable String>singletonList(null)
        : new ArrayList<@Nullable String>(named);
  }

  /** Overrides concern each other, the whole data set, and the sources of their records. */
  private boolean overtaken(DatasetTable table) {
    return table.overtaken(dataset, source, position)
        || namedSources().stream().anyMatch(each -> table.overtaken(dataset, each, position))
        || ((source == null || source.equals(ChangeOverrides.SOURCE))
            && table.overtaken(DatasetTable.overridesOf(dataset), null, position));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
