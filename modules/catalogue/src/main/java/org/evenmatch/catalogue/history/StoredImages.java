package org.evenmatch.catalogue.history;

import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.read.SegmentRows;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/**
 * Some records of a segment, with what their batch says of them. If they are few, one of its
 * holders makes their {@link RecordImage}s.
 */
record StoredImages(SegmentRows rows, @Nullable String source, int marcReader)
    implements FileWork<StoredImages.Answer> {
  private static final int MOST_ASKED_ROWS = 64;
  private static final int MOST_ANSWER_BYTES = 256 << 10;

  /** An archive runs beside the rounds, and must leave the holders to them. */
  private static final int ASKED_AT_ONCE = 8;

  /** Each id with its image, end to end, or nothing if they are too long. */
  record Answer(byte[] rows) implements Packed {}

  /** Gives the image of each record under its id. */
  static void forEach(TaskContext context, List<StoredImages> all, Consumer<KeyedRow> images) {
    FileSource files = context.files();
    FileWork.Runner holders = FileWork.Runner.of(files);
    for (List<StoredImages> some :
        all.stream().gather(Gatherers.windowFixed(ASKED_AT_ONCE)).toList()) {
      Iterator<Answer> answers =
          holders.runAll(some.stream().filter(StoredImages::areFew).toList()).iterator();
      for (StoredImages each : some) {
        context.progress(0);
        ByteReader in = new ByteReader(each.areFew() ? answers.next().rows : new byte[0]);
        if (!in.hasMore()) {
          each.read(files, images);
        }
        while (in.hasMore()) {
          images.accept(new KeyedRow(ByteSlice.read(in), ByteSlice.read(in)));
        }
      }
    }
  }

  @Override
  public FileRef file() {
    return rows.segment().file();
  }

  @Override
  public Answer run(FileSource files) {
    ByteWriter out = new ByteWriter();
    read(
        files,
        image -> {
          if (out.size() <= MOST_ANSWER_BYTES) {
            image.key().write(out);
            image.value().write(out);
          }
        });
    return new Answer(out.size() <= MOST_ANSWER_BYTES ? out.toArray() : new byte[0]);
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }

  private boolean areFew() {
    return rows.rows().length <= MOST_ASKED_ROWS;
  }

  private void read(FileSource files, Consumer<KeyedRow> images) {
    RecordChunk chunk =
        rows.read(files, name -> name.equals(FieldNames.ORIGINAL) || !FieldNames.isReserved(name));
    for (int row = 0; row < chunk.rows(); row++) {
      RecordImage image = RecordImage.of(Chunks.select(chunk, new int[] {row}), source, marcReader);
      images.accept(new KeyedRow(ByteSlice.of(chunk.ids(), row), ByteSlice.of(Wire.encode(image))));
    }
  }
}
