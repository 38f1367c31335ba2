package org.evenmatch.analysis;

import java.lang.ref.SoftReference;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;
import org.evenmatch.analysis.code.PrefixCode;
import org.evenmatch.analysis.code.PrefixDecoder;
import org.evenmatch.analysis.code.SymbolCounts;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.table.ByteSlice;

/**
 * A stored {@link PrefixCode} in which each short {@link VersionRows row} is written by itself.
 * Such rows repeat too little of each other for Zstandard. See journal/cheaper-tables.md.
 *
 * @param hash of its bytes, under which a process keeps it ready
 */
public record RowCode(FileRef file, long hash) {
  private static final int PAIRS = 256;
  private static final int BATCH_BYTES = 32 << 10;
  private static final Map<Long, SoftReference<PrefixCode>> READY = new ConcurrentHashMap<>();

  static RowCode train(FileSink sink, List<byte[]> rows) {
    SymbolCounts counts = new SymbolCounts();
    rows.forEach(row -> counts.add(row, 0, row.length));
    byte[] model = counts.train(PAIRS).model().pack();
    return new RowCode(sink.save(model, model.length), ByteSlice.of(model).hash());
  }

  /** For one thread. */
  UnaryOperator<ByteSlice> encoder(FileSource files) {
    PrefixCode code = ready(files);
    ByteWriter text = new ByteWriter();
    ByteSlice.Receiver append = text::write;
    return new UnaryOperator<>() {
      private ByteWriter batch = new ByteWriter();

      @Override
      public ByteSlice apply(ByteSlice row) {
        // The rows that were given out keep the last array.
        batch = batch.size() < BATCH_BYTES ? batch : new ByteWriter(BATCH_BYTES + BATCH_BYTES / 8);
        int start = batch.size();
        PrefixCode.begin(text);
        row.passTo(append);
        code.write(text, 0, batch);
        return ByteSlice.behind(
            new ByteReader(batch.array(), batch.size(), 0), batch.size() - start);
      }
    };
  }

  ByteSlice decode(FileSource files, ByteSlice coded) {
    ByteReader in = coded.reader();
    byte[] text = PrefixDecoder.decodeOne(ready(files), in.array(), in.position(), in.end(), 0);
    int end = 0;
    while (text[end] != (byte) PrefixCode.END) {
      end++;
    }
    return ByteSlice.behind(new ByteReader(text, end + 1, 0), end + 1);
  }

  private PrefixCode ready(FileSource files) {
    SoftReference<PrefixCode> kept = READY.get(hash);
    PrefixCode code = kept == null ? null : kept.get();
    if (code == null) {
      code = new PrefixCode(PrefixCode.Model.unpack(files.read(file)));
      READY.values().removeIf(each -> each.refersTo(null));
      READY.put(hash, new SoftReference<>(code));
    }
    return code;
  }
}
