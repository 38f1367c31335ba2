package org.evenmatch.catalogue.publish;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.evenmatch.base.Packed;
import org.evenmatch.catalogue.CatalogueFile;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.TableShape;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.DerivedField;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.Placeholders;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.PrefixedFlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link TableShape}s before and after a publication. It reads only the records that went
 * or came, unless the publication before has no shape.
 */
final class ShapeSurvey {
  private static final String FIELDS = "shape-fields";

  /** Counts, for each field, the records of a part that have several values in it. */
  record CountLists(SnapshotPart records) implements Work<Counts> {
    @Override
    public Counts run(TaskContext context) {
      Map<String, Long> lists = new TreeMap<>();
      records.read(
          context,
          Set.of(context.decision(FIELDS, String[].class)),
          chunk -> count(chunk, 1, lists));
      return new Counts(lists);
    }
  }

  record Counts(Map<String, Long> lists) implements Packed {}

  private final FlowContext flow;
  private final PublishFlow publication;
  private final @Nullable PublishedEntities earlier;
  private final boolean hasDifference;
  private final @Nullable TableShape known;
  private final @Nullable Stage<Counts> all;
  private final @Nullable Stage<Counts> changed;

  /**
   * Submits the counting.
   *
   * @param changed counts the versions that came, less those that went
   */
  ShapeSurvey(
      FlowContext flow,
      PublishFlow publication,
      @Nullable PublishedEntities earlier,
      @Nullable Stage<Counts> changed) {
    this.flow = flow;
    this.publication = publication;
    PublishFlow.Previous previous = publication.previous();
    Snapshot snapshot = publication.snapshot();
    this.earlier = earlier;
    known = earlier == null ? null : earlier.shape();
    hasDifference = previous != null && previous.hasRecords();
    all = known != null && hasDifference ? null : countAll(snapshot);
    this.changed = changed;
  }

  /** Adds or takes off, for each field, the records that have several values in it. */
  static void count(RecordChunk chunk, int sign, Map<String, Long> lists) {
    chunk
        .fields()
        .forEach(
            (name, column) -> {
              long count = 0;
              for (int row = 0; row < column.rows(); row++) {
                count += column.count(row) > 1 ? sign : 0;
              }
              if (count != 0) {
                lists.merge(name, count, Long::sum);
              }
            });
  }

  private @Nullable Stage<Counts> countAll(Snapshot snapshot) {
    flow.decide(FIELDS, String[].class, () -> snapshot.fields().toArray(String[]::new));
    List<SnapshotParts.Placed> parts =
        SnapshotParts.plan(new PrefixedFlowContext(flow, "shape"), snapshot, snapshot.fields());
    return parts.isEmpty()
        ? null
        : flow.submit(
            "lists",
            Counts.class,
            parts.stream()
                .map(
                    each ->
                        PublishStages.task(
                            new CountLists(each.part()),
                            List.of(),
                            each.worker(),
                            each.part().rows()))
                .toList());
  }

  /** Waits for the counts. */
  CatalogueFile.Shapes finish() {
    Map<String, Long> lists = new TreeMap<>();
    if (known != null && hasDifference) {
      lists.putAll(known.lists());
      add(changed, 1, lists);
    } else {
      add(all, 1, lists);
    }
    TableShape after =
        new TableShape(ofFields(lists, publication.snapshot()), rules(publication.jobFile()));
    PublishFlow.Previous previous = publication.previous();
    if (known != null || earlier == null || previous == null || !hasDifference) {
      return new CatalogueFile.Shapes(known, after);
    }
    add(changed, -1, lists);
    TableShape before =
        new TableShape(
            ofFields(lists, previous.snapshot()),
            rules(earlier.jobFile()).isEmpty() ? Map.of() : null);
    return new CatalogueFile.Shapes(before, after);
  }

  private static void add(@Nullable Stage<Counts> stage, int sign, Map<String, Long> lists) {
    if (stage != null) {
      for (Stage.Accepted<Counts> task : stage.await()) {
        task.summary().lists().forEach((name, count) -> lists.merge(name, sign * count, Long::sum));
      }
    }
  }

  private Map<String, Long> ofFields(Map<String, Long> lists, Snapshot snapshot) {
    Map<String, Long> counts = new LinkedHashMap<>();
    PublishFlow.Previous previous = publication.previous();
    // A dump moves its source to the end, and with it the first mention of its fields.
    Collection<String> earlierFields =
        known != null
            ? known.lists().keySet()
            : previous != null ? previous.snapshot().fields() : List.of();
    TableShape.inOrder(earlierFields, snapshot.fields())
        .forEach(name -> counts.put(name, lists.getOrDefault(name, 0L)));
    return counts;
  }

  private static Map<String, DerivedField> rules(String jobFile) {
    return Placeholders.rules(JobFile.parse(jobFile));
  }
}
