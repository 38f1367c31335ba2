package org.evenmatch.catalogue.history;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.record.FieldNames;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.table.ByteSlice;
import org.evenmatch.table.KeyedRow;

/** Takes the {@link RecordImage}s of some rows of a segment, which it decodes nearly whole. */
record ReadImages(LocateImages.Stored stored) implements FileWork<ReadImages.Images> {
  /** More rows may weigh as much as their segment. */
  private static final int MOST_AT_HOLDER = 256;

  record Images(List<byte[]> ids, List<byte[]> encoded) implements Packed {}

  /** Gives each under its id. A holder takes a few, so that their segment need not travel. */
  void forEach(FileSource files, Consumer<KeyedRow> rows) {
    FileWork.Runner holders = files.holders();
    Images images =
        holders != null && stored.rows().rows().length <= MOST_AT_HOLDER
            ? holders.run(this)
            : run(files);
    for (int at = 0; at < images.ids.size(); at++) {
      rows.accept(
          new KeyedRow(ByteSlice.of(images.ids.get(at)), ByteSlice.of(images.encoded.get(at))));
    }
  }

  @Override
  public FileRef file() {
    return stored.rows().segment().file();
  }

  @Override
  public Images run(FileSource files) {
    RecordChunk chunk =
        stored
            .rows()
            .read(files, name -> name.equals(FieldNames.ORIGINAL) || !FieldNames.isReserved(name));
    Images images = new Images(new ArrayList<>(), new ArrayList<>());
    for (int row = 0; row < chunk.rows(); row++) {
      RecordChunk record = Chunks.select(chunk, new int[] {row});
      images.ids.add(ByteSlice.of(chunk.ids(), row).toArray());
      images.encoded.add(Wire.encode(RecordImage.of(record, stored.source(), stored.marcReader())));
    }
    return images;
  }

  @Override
  public Class<Images> answerType() {
    return Images.class;
  }
}
