package org.evenmatch.catalogue.export;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.OutputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.catalogue.EntityEntries;
import org.evenmatch.catalogue.LastingId;
import org.evenmatch.catalogue.read.EntityListing;
import org.evenmatch.catalogue.search.PublishedRecords;
import org.evenmatch.dataset.read.RecordLookup;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.whole.MarcFormat;
import org.evenmatch.io.RecordExport;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.table.RowCursor;
import org.evenmatch.table.RowSorter;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Merges some published entities on the calling thread, without a run. The records are those of a
 * {@link MergeFlow} that adapts, in MARCXML, and have no member's private fields.
 */
public final class EntityRecords {
  /** No source has this name, so every member counts as another library's. */
  private static final MarcOptions PUBLIC = new MarcOptions(true, "");

  /** The more members are read together, the more of them share a page of originals. */
  private static final int MEMBERS_AT_ONCE = 1 << 16;

  private final PublishedRecords published;
  private final MergePlan plan;
  private final TaskContext context;

  /** It uses the context's files, memory and scratch. The records are the latest publication's. */
  public EntityRecords(Catalogue catalogue, PublishedRecords published, TaskContext context) {
    this.published = published;
    this.context = context;
    plan =
        MergeFlow.ofPublished(
                catalogue,
                published.snapshot(),
                null,
                null,
                List.of(),
                new OutputFormat.Marc(MarcFormat.MARCXML))
            .with(PUBLIC)
            .plan(context.files());
  }

  /**
   * Writes a line for each live item, in any order: its place in the list, a space and its record.
   * Throws BAD_INPUT if a member lacks its original.
   */
  public void write(List<EntityListing.Item> items, OutputStream out) {
    Map<LastingId, ChosenMember> chosen = new HashMap<>();
    Map<ByteSlice, Integer> places = new HashMap<>();
    for (int place = 0; place < items.size(); place++) {
      EntityListing.Item item = items.get(place);
      if (item.members() > 0) {
        ByteSlice name = ByteSlice.of(item.id().toString());
        chosen.put(item.id(), new ChosenMember(name, item.members() == 1, item.time()));
        places.put(name, place);
      }
    }
    EntityMerger merger =
        new MarcMerger(
            context,
            plan,
            MarcFormat.MARCXML,
            page -> Uncheck.run(() -> out.write(page.array(), 0, page.size())));
    Consumer<ByteSlice> begin =
        name -> {
          merger.endPage();
          Uncheck.run(() -> out.write((places.get(name) + " ").getBytes(UTF_8)));
        };
    try (RowSorter shared = new RowSorter(context)) {
      Map<String, ChosenMember> waiting = new HashMap<>();
      EntityEntries.forEachMember(
          context.files(),
          published.entities().entities(),
          chosen.keySet(),
          (entity, member) -> {
            waiting.put(member.toString(), chosen.get(entity));
            if (waiting.size() == MEMBERS_AT_ONCE) {
              read(waiting, merger, begin, shared);
            }
          });
      read(waiting, merger, begin, shared);
      RowCursor rows = shared.sorted();
      for (KeyedRow first; (first = rows.peek()) != null; ) {
        begin.accept(first.key());
        merger.writeAll(rowsOf(first, rows));
        requireAll(merger);
      }
    }
    requireAll(merger);
  }

  /** Writes the members that are alone, sorts the others, and empties the map. */
  private void read(
      Map<String, ChosenMember> members,
      EntityMerger merger,
      Consumer<ByteSlice> begin,
      RowSorter shared) {
    RecordLookup.visitSegments(
        published.holders(),
        published.snapshot(),
        List.copyOf(members.keySet()),
        segment -> MarcMerger.fields(segment.hasOriginals() ? MarcOptions.PLAIN : PUBLIC),
        chunk -> {
          IntFunction<@Nullable ByteSlice> contents = merger.contents(chunk);
          for (int row = 0; row < chunk.rows(); row++) {
            ByteSlice id = ByteSlice.of(chunk.ids(), row);
            ChosenMember member = Objects.requireNonNull(members.remove(id.toString()));
            ByteSlice content = contents.apply(row);
            if (content == null) {
              throw RecordExport.noOriginals(List.copyOf(merger.lackingOriginals), null);
            } else if (member.alone()) {
              begin.accept(member.entity());
              merger.writeAlone(member, id, content);
            } else {
              merger.rows(member, id, content, shared::add);
            }
          }
        });
    if (!members.isEmpty()) {
      throw new Failure(
          Failure.Kind.INTERNAL,
          "the job's snapshot lacks the member " + members.keySet().iterator().next());
    }
  }

  private static void requireAll(EntityMerger merger) {
    String refusal = merger.finish().refusal();
    if (refusal != null) {
      throw Failure.badInput(refusal);
    }
  }

  private static RowCursor rowsOf(KeyedRow entity, RowCursor rows) {
    return new RowCursor() {
      @Override
      protected @Nullable KeyedRow fetch() {
        return rows.takeAt(entity);
      }
    };
  }
}
