package org.evenmatch.catalogue.legacy;

import java.util.List;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.CatalogueFile;
import org.evenmatch.catalogue.PublicationInfo;
import org.evenmatch.catalogue.PublishedChanges;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileRefs;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.ShardRange;
import org.evenmatch.table.SortedTable;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;

/**
 * Finds the {@link LastMembers} that an edition lacks, and commits the file of a layer for {@link
 * Catalogue#withLayer}.
 *
 * @param history the kept publications, up to the edition's
 */
public record LastMembersFlow(Catalogue.Kept edition, List<PublicationInfo> history)
    implements Flow {
  @Override
  public Commit run(FlowContext flow) {

    LayeredTable table = PublishedEntities.open(flow.files(), edition).entities();
    PublishedChanges changes =
        new PublishedChanges(
            history.stream().map(each -> PublishedChanges.Step.of(flow.files(), each)).toList(),
            null);
    long rows = table.base().rows() + changes.storedRows();
    PublishStages stages = new PublishStages(flow, rows);
    ShardRange shards = new ShardRange(0, stages.shards(rows));
    PublishStages.Sent leavers =
        stages.scanChanges(
            "leavers",
            changes,
            shards,
            (some, span) -> new LastMembers.SendLeavers(some, span, shards));
    Stage<LastMembers.Saved> saved =
        stages.receive(
            "last-members",
            LastMembers.Saved.class,
            List.of(leavers),
            shard -> new LastMembers(table.within(shards.span(shard)), shards, shard));
    CatalogueFile layer =
        new CatalogueFile.Withdrawals(SortedTable.of(saved, LastMembers.Saved::files), true);
    FileRef file = layer.save(flow.sink());
    return new Commit(file, FileRefs.in(file, layer));
  }
}
