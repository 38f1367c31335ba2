package org.evenmatch.entity.split;

import java.util.List;
import org.evenmatch.entity.component.EntityJob;
import org.evenmatch.entity.component.Homes;
import org.evenmatch.entity.component.SectionReader;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.record.Column;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.score.measure.Dictionary;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/** Tells their homes which records have pairs that matter in one share of the result files. */
record ListIds(List<MaskedFile> files, int share, Homes homes) implements Work<Long> {
  /** The tiles of a block repeat its ids, and so many are remembered to leave repeats out. */
  private static final int REMEMBERED = 100_000;

  @Override
  public Long run(TaskContext context) {
    EntityJob job = EntityJob.of(context);
    RecordWriter out = new RecordWriter(context.output(homes.count()));
    Dictionary sent = new Dictionary(1024);
    IdView id = new IdView();
    SectionReader.forEach(
        context,
        files,
        outcome -> job.travels(outcome) || job.isConflict(outcome),
        section -> {
          Column ids = section.ids();
          for (int row = 0; row < ids.rows(); row++) {
            int before = sent.size();
            IdView abridged = id.set(ids, row).abridged();
            if (abridged.addTo(sent) == before) {
              abridged.write(out.bytes);
              out.bytes.writeVar(share);
              out.send(homes.of(id));
            }
          }
          if (sent.size() > REMEMBERED) {
            sent.clear();
          }
        });
    return out.count();
  }
}
