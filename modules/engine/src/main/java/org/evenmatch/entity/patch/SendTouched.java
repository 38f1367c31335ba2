package org.evenmatch.entity.patch;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.SectionComponents;
import org.evenmatch.entity.component.SectionReader;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.record.Column;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends their homes the <i>touched</i> ids, which make their earlier components dirty.
 *
 * @param versions records that went or came
 * @param files files of new layers, in which each record that has a match is touched
 * @param ids records whose overrides have changed
 */
public record SendTouched(
    List<SnapshotPart> versions,
    List<MaskedFile> files,
    List<String> ids,
    EntityJob.Shared job,
    int homes)
    implements Work<Long> {
  /** The tiles of a block repeat its ids, and so many are remembered to leave repeats out. */
  private static final int REMEMBERED = 100_000;

  @Override
  public Long run(TaskContext context) {
    RecordWriter out = new RecordWriter(context.output(homes));
    Dictionary sent = new Dictionary(1024);
    Consumer<IdView> send =
        id -> {
          if (sent.size() == REMEMBERED) {
            sent.clear();
          }
          if (id.addIfNew(sent)) {
            id.write(out.bytes);
            out.send(IdView.partition(id.hash(), homes));
          }
        };
    IdView view = new IdView();
    ids.forEach(id -> send.accept(IdView.of(id)));
    for (SnapshotPart part : versions) {
      part.read(
          context,
          Set.of(),
          chunk ->
              IntStream.range(0, chunk.rows())
                  .forEach(row -> send.accept(view.set(chunk.ids(), row))));
    }
    if (!files.isEmpty()) {
      LongPredicate matches = EntityJob.of(context, job)::isMatch;
      SectionReader.forEach(
          context,
          files,
          matches,
          section -> {
            Column members = section.ids();
            new SectionComponents(section, members.rows(), matches)
                .forEach(
                    rows -> rows.intStream().forEach(row -> send.accept(view.set(members, row))));
          });
    }
    return out.count();
  }
}
