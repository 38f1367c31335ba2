package org.evenmatch.catalogue.export;

import java.util.List;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.catalogue.table.ShardRange;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.jspecify.annotations.Nullable;

/** Entities of the latest publication: all, those that have changed, or those of a source. */
final class PublishedChoice extends EntityChoice {
  static final String CATALOGUE = "catalogue";

  private final Catalogue catalogue;
  private final @Nullable Long since;
  private final @Nullable String source;

  PublishedChoice(Catalogue catalogue, @Nullable Long since, @Nullable String source) {
    this.catalogue = catalogue;
    this.since = since;
    this.source = source;
  }

  @Override
  Stage<Counts> send(FlowContext flow, PublishStages stages, ShardRange ids) {
    flow.decide(CATALOGUE, Catalogue.class, () -> catalogue);
    long records = catalogue.latest().records();
    ShardRange entities = new ShardRange(0, stages.shards(records));
    List<PublishStages.Sent> changed =
        since == null || since == 0
            ? List.of()
            : List.of(sendChanged(flow, stages, since, entities));
    return stages.scanSpans(
        "choose",
        Counts.class,
        entities.count(),
        records,
        PublishedEntities.open(flow.files(), catalogue.editions().getFirst()).entities(),
        (shard, rows) -> new ChooseEntities(rows, entities, shard, !changed.isEmpty(), source, ids),
        shard -> changed.stream().map(sent -> sent.input(shard)).toList());
  }

  private PublishStages.Sent sendChanged(
      FlowContext flow, PublishStages stages, long earlier, ShardRange entities) {
    PublishedChanges changes =
        PublishedChanges.between(flow.files(), catalogue, earlier, catalogue.latest().number());
    return stages.scanChanges(
        "changed",
        changes,
        entities,
        (some, span) -> new ChooseEntities.SendChanged(some, span, source, entities));
  }

  @Override
  @Nullable String source() {
    return source;
  }

  @Override
  boolean hasDeletions() {
    return since != null;
  }
}
