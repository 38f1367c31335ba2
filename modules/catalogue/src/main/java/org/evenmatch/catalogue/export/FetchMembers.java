package org.evenmatch.catalogue.export;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.files.FileWork;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Does what {@link LocateChosen} and {@link ReadMembers} do for one shard of a few chosen members.
 * It finds them through the indexes of the batches, and reads no other ids.
 */
record FetchMembers(Snapshot snapshot, int partition, ShardRange entities)
    implements Work<MergeSummary> {
  @Override
  public MergeSummary run(TaskContext context) {
    Map<String, ChosenMember> chosen = new LinkedHashMap<>();
    RowSender.receive(
        context,
        0,
        partition,
        row -> chosen.put(row.key().toString(), ChosenMember.read(row.value().reader())));
    ReadMembers.Output out = new ReadMembers.Output(context, entities);
    var _ =
        RecordLookup.visit(
            FileWork.Runner.here(context.files()),
            snapshot,
            List.copyOf(chosen.keySet()),
            Set.copyOf(MergePlan.of(context).fields()),
            record -> {
              out.add(record, _ -> Objects.requireNonNull(chosen.get(record.ids().text(0))));
              return true;
            });
    return out.finish();
  }
}
