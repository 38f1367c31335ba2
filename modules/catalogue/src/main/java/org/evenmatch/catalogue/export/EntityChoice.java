package org.evenmatch.catalogue.export;

import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.table.ShardRange;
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
  record Counts(long members, long alone, long deletions, @Nullable String refusal) {}

  /**
   * Submits a stage that sends a {@link ChosenMember} under each member's id. It passes on the
   * deletions in the partition after the ids.
   */
  abstract Stage<Counts> send(
      FlowContext flow, MergePlan plan, PublishStages stages, ShardRange ids);

  /** Whether it may choose only a few entities. */
  boolean mayBeFew() {
    return false;
  }

  /** About what choosing costs, in rows of a scan, if the snapshot has so many. */
  long rows(FileSource files, MergePlan plan, long stored) {
    return stored;
  }

  /** The snapshot's fields, in the order of their columns. */
  List<String> columns(FileSource files, Set<String> fields) {
    return List.copyOf(fields);
  }

  /** The job that made the entities. */
  abstract JobSpec job(FileSource files);

  /** The source whose entities are chosen, or null for all. */
  abstract @Nullable String source();

  abstract boolean hasDeletions();

  /** See {@link org.evenmatch.catalogue.PublicationHistory#hasHad}. */
  boolean hasHad(String source, FileSource files) {
    return false;
  }

  /** See {@link org.evenmatch.catalogue.ChangeTimes#sourcesFrom}. */
  Map<String, Long> sourcesFrom(FileSource files) {
    return Map.of();
  }
}
