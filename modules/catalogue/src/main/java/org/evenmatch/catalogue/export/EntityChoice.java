package org.evenmatch.catalogue.export;

import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/** The entities that a {@link MergeFlow} writes. */
abstract sealed class EntityChoice permits JobChoice, PublishedChoice {
  /**
   * What one task chose.
   *
   * @param alone those of the members that need not travel
   */
  record Counts(long members, long alone, long deletions) {}

  /**
   * Submits a stage that sends a {@link ChosenMember} under each member's id. It passes on the
   * deletions in the partition after the ids.
   */
  abstract Stage<Counts> send(FlowContext flow, PublishStages stages, ShardRange ids);

  /** The source whose entities are chosen, or null for all. */
  abstract @Nullable String source();

  abstract boolean hasDeletions();
}
