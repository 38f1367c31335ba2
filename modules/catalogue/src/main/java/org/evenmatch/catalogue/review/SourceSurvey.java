package org.evenmatch.catalogue.review;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.catalogue.publish.PublishStages;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.read.SnapshotParts;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.job.JobFile;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.HashSpan;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.LayeredTable;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSender;
import org.evenmatch.table.ShardRange;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Reads all of an edition, and commits the {@link Findings} on each of its sources.
 *
 * @param pinned the snapshot that is kept with the edition's file
 */
public record SourceSurvey(Catalogue.Kept edition, Snapshot pinned) implements Flow {
  private static final String SOURCES = "sources";
  private static final ShardRange ONE = new ShardRange(0, 1);

  /** The places of a source's counts. Those of the records with each field follow. */
  private static final int RECORDS = 0;

  private static final int DUPLICATES = 1;
  private static final int FIELDS = 2;

  /** By the source's name. */
  public record Findings(Map<String, Source> sources) {}

  /**
   * One source's published records.
   *
   * @param duplicates those beyond its first in each entity
   * @param missing those without each field, if any are. Only the fields count that the job reads,
   *     and that at least half of all sources' records have.
   */
  public record Source(long records, long duplicates, Map<String, Long> missing) {}

  @Override
  public Commit run(FlowContext flow) {
    flow.phase("survey");
    PublishedEntities published = PublishedEntities.open(flow.files(), edition);
    Snapshot snapshot = edition.snapshot(flow.files(), pinned);
    List<String> fields =
        JobFile.parse(published.jobFile()).loadedFields().stream()
            .filter(snapshot.fields()::contains)
            .toList();
    flow.decide(
        SOURCES,
        String[].class,
        () ->
            snapshot.batches().stream()
                .flatMap(batch -> Stream.ofNullable(batch.source()))
                .distinct()
                .toArray(String[]::new));
    LayeredTable entities = published.entities();
    PublishStages stages = new PublishStages(flow, entities.storedRows());
    int parts = stages.shards(entities.storedRows());
    List<PublishStages.Sent> counts = new ArrayList<>();
    Stage<Long> members =
        stages.scanSpans(
            "duplicates",
            Long.class,
            parts,
            entities.storedRows(),
            entities,
            (part, rows) -> new CountMembers(rows, HashSpan.part(part, parts)),
            _ -> List.of());
    counts.add(new PublishStages.Sent(members, ONE));
    List<Task<Long>> tasks =
        SnapshotParts.plan(flow, snapshot, Set.copyOf(fields)).stream()
            .map(
                each ->
                    PublishStages.task(
                        new CountFields(each.part(), fields),
                        List.of(),
                        each.worker(),
                        each.part().rows()))
            .toList();
    if (!tasks.isEmpty()) {
      counts.add(new PublishStages.Sent(flow.submit("fields", Long.class, tasks), ONE));
    }
    Stage<Findings> sum =
        stages.receive("sum", Findings.class, counts, _ -> new Sum(counts.size(), fields));
    return new Commit(sum.await().getFirst().summary(), List.of());
  }

  /** One task's counts. The empty name stands for the records without a source. */
  private static final class Tally {
    private final Set<ByteSlice> known = new HashSet<>();
    private final Map<ByteSlice, long[]> counts = new TreeMap<>();
    private final int width;

    Tally(TaskContext context, int fields) {
      Stream.of(context.decision(SOURCES, String[].class)).map(ByteSlice::of).forEach(known::add);
      width = FIELDS + fields;
    }

    ByteSlice sourceOf(ByteSlice id) {
      ByteSlice prefix = id.before(':');
      return known.contains(prefix) ? prefix : ByteSlice.EMPTY;
    }

    long[] of(ByteSlice source) {
      long[] own = counts.get(source);
      if (own == null) {
        own = new long[width];
        counts.put(ByteSlice.of(source.toArray()), own);
      }
      return own;
    }

    long send(TaskContext context) {
      RowSender out = new RowSender(context, ONE.end());
      counts.forEach(
          (source, own) -> {
            ByteWriter value = new ByteWriter(32);
            LongStream.of(own).forEach(value::writeVar);
            out.send(ONE, new KeyedRow(source, ByteSlice.of(value)));
          });
      return out.sent();
    }
  }

  /** An entity's members are in order, so those of one source are adjacent. */
  record CountMembers(LayeredTable entities, HashSpan span) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      Tally tally = new Tally(context, 0);
      RowCursor rows = entities.read(context.files(), span);
      for (KeyedRow entity; (entity = rows.peek()) != null; ) {
        ByteSlice before = null;
        for (KeyedRow row; (row = rows.takeAt(entity)) != null; ) {
          if (EntityEntries.isMember(row.value())) {
            ByteSlice source = tally.sourceOf(row.value());
            long[] own = tally.of(source);
            own[RECORDS]++;
            own[DUPLICATES] += source.equals(before) ? 1 : 0;
            before = source;
          }
        }
      }
      return tally.send(context);
    }
  }

  record CountFields(SnapshotPart records, List<String> fields) implements Work<Long> {
    @Override
    public Long run(TaskContext context) {
      Tally tally = new Tally(context, fields.size());
      records.read(context, Set.copyOf(fields), chunk -> count(chunk, tally));
      return tally.send(context);
    }

    private void count(RecordChunk chunk, Tally tally) {
      List<Column> columns = fields.stream().map(chunk::field).toList();
      for (int row = 0; row < chunk.rows(); row++) {
        long[] own = tally.of(tally.sourceOf(ByteSlice.of(chunk.ids(), row)));
        for (int field = 0; field < columns.size(); field++) {
          own[FIELDS + field] += columns.get(field).count(row) > 0 ? 1 : 0;
        }
      }
    }
  }

  record Sum(int inputs, List<String> fields) implements Work<Findings> {
    @Override
    public Findings run(TaskContext context) {
      Map<String, long[]> counts = new HashMap<>();
      long[] all = new long[FIELDS + fields.size()];
      for (int input = 0; input < inputs; input++) {
        RowSender.receive(
            context,
            input,
            ONE.first(),
            row -> {
              long[] own = counts.computeIfAbsent(row.key().toString(), _ -> new long[all.length]);
              ByteReader in = row.value().reader();
              for (int place = 0; in.hasMore(); place++) {
                long count = in.readVar();
                own[place] += count;
                all[place] += count;
              }
            });
      }
      counts.remove("");
      Map<String, Source> sources = new TreeMap<>();
      counts.forEach((name, own) -> sources.put(name, source(own, all)));
      return new Findings(sources);
    }

    private Source source(long[] own, long[] all) {
      Map<String, Long> missing = new TreeMap<>();
      IntStream.range(FIELDS, all.length)
          .filter(place -> 2 * all[place] >= all[RECORDS] && own[place] < own[RECORDS])
          .forEach(place -> missing.put(fields.get(place - FIELDS), own[RECORDS] - own[place]));
      return new Source(own[RECORDS], own[DUPLICATES], missing);
    }
  }
}
