package org.evenmatch.entity.component;

import java.util.PrimitiveIterator;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.evenmatch.dataset.segment.SnapshotPart;
import org.evenmatch.entity.rows.IdView;
import org.evenmatch.entity.rows.RecordView;
import org.evenmatch.entity.rows.RecordWriter;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.record.Column;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Sends every record in a part of the snapshot to its home, in the form that {@link RecordView}
 * reads.
 *
 * @param sources the number of each piece's source; null if the rows need no origin
 * @param prefixes the sources, numbered from 1, that records of a piece without one may belong to
 */
public record SpreadIds(
    SnapshotPart part, int number, int @Nullable [] sources, LinkedSources prefixes) {
  void run(
      TaskContext context, ContractionLevel level, Predicate<IdView> wanted, RecordWriter out) {
    RecordView row = new RecordView();
    PrimitiveIterator.OfInt ofPieces = sources == null ? null : IntStream.of(sources).iterator();
    part.read(
        context,
        Set.of(),
        chunk -> {
          if (ofPieces != null) {
            row.part = number;
            row.source = ofPieces.nextInt();
          }
          send(chunk.ids(), row, level, wanted, out);
        });
  }

  private void send(
      Column ids,
      RecordView row,
      ContractionLevel level,
      Predicate<IdView> wanted,
      RecordWriter out) {
    boolean byPrefix = row.source == RecordView.NO_SOURCE;
    for (int i = 0; i < ids.rows(); i++, row.position++) {
      if (wanted.test(row.id.set(ids, i))) {
        row.source = byPrefix ? prefixes.numberOf(ids, i) + 1 : row.source;
        row.write(out.bytes);
        out.send(ContractionLevel.questions(level.shardOf(row.id.hash())));
      }
    }
  }
}
