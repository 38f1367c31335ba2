package org.evenmatch.train;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.base.Compression;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Keys;
import org.evenmatch.job.LinkedSources;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;

/**
 * The drawn records, in the order of their ids' hashes.
 *
 * @param sources each record's source as a number, or {@link #NO_SOURCE}
 * @param fields the compared fields, as a scorer takes them
 * @param keys the hashes of each record's keys
 * @param rules the rule of each of those keys
 * @param random the records that were drawn at random
 * @param heapBytes about what it takes
 */
public record TrainingSample(
    Column ids,
    int[] sources,
    Column[] fields,
    long[][] keys,
    int[][] rules,
    int[] random,
    long heapBytes) {
  static final int NO_SOURCE = -1;

  private static final int HEAP_PER_BYTE = 2;

  /** Reads what was drawn for a job, and first tells {@code heap} the bytes that this takes. */
  public static TrainingSample load(
      FileSource files, TrainingFlow.Drawn drawn, JobSpec job, LongConsumer heap) {
    heap.accept(drawn.file().size());
    long size = Uncheck.get(() -> plainSize(files.read(drawn.file())));
    heap.accept((HEAP_PER_BYTE + 1) * size);
    byte[] bytes = Uncheck.get(() -> unpack(files.read(drawn.file()), size));
    return read(bytes, job.model().fields().size(), drawn.sources());
  }

  private static long plainSize(byte[] frame) throws IOException {
    try (InputStream plain = Compression.open(frame)) {
      return plain.transferTo(OutputStream.nullOutputStream());
    }
  }

  private static byte[] unpack(byte[] frame, long size) throws IOException {
    byte[] bytes = new byte[Math.toIntExact(size)];
    try (DataInputStream plain = new DataInputStream(Compression.open(frame))) {
      plain.readFully(bytes);
    }
    return bytes;
  }

  static void write(
      SampleDesign design,
      long hash,
      Column ids,
      Column[] fields,
      Keys keys,
      int row,
      ByteWriter out) {
    out.writeInt(0);
    out.writeLong(hash);
    out.writeByte(design.drawsAtRandom(hash) ? 1 : 0);
    ids.writeRow(row, out);
    for (Column field : fields) {
      field.writeRow(row, out);
    }
    SampleDesign.forEachKey(
        keys,
        row,
        key -> {
          out.writeVar(keys.rules()[key]);
          out.writeLong(keys.high()[key]);
        });
    ByteWriter.setInt(out.array(), 0, out.size() - Integer.BYTES);
  }

  private static TrainingSample read(byte[] bytes, int fieldCount, List<String> sourceNames) {
    List<ByteReader> records = new ArrayList<>();
    for (ByteReader in = new ByteReader(bytes); in.hasMore(); ) {
      int length = in.readInt();
      records.add(new ByteReader(bytes, in.position(), length));
      in.skip(length);
    }
    records.sort(Comparator.comparingLong(in -> ByteReader.longAt(bytes, in.position())));

    ColumnBuilder ids = new ColumnBuilder();
    List<ColumnBuilder> fields = Stream.generate(ColumnBuilder::new).limit(fieldCount).toList();
    long[][] keys = new long[records.size()][];
    int[][] rules = new int[records.size()][];
    IntList random = new IntArrayList();
    for (int row = 0; row < records.size(); row++) {
      ByteReader in = records.get(row);
      in.skip(Long.BYTES);
      if (in.readByte() == 1) {
        random.add(row);
      }
      ids.readRow(in);
      fields.forEach(field -> field.readRow(in));
      LongList ownKeys = new LongArrayList();
      IntList ownRules = new IntArrayList();
      while (in.hasMore()) {
        ownRules.add(in.readVarInt());
        ownKeys.add(in.readLong());
      }
      keys[row] = ownKeys.toLongArray();
      rules[row] = ownRules.toIntArray();
    }
    Column built = ids.build();
    int[] sources = new int[records.size()];
    LinkedSources known = new LinkedSources(sourceNames);
    Arrays.setAll(sources, row -> known.numberOf(built.text(row)));
    return new TrainingSample(
        built,
        sources,
        fields.stream().map(ColumnBuilder::build).toArray(Column[]::new),
        keys,
        rules,
        random.toIntArray(),
        (long) HEAP_PER_BYTE * bytes.length);
  }

  public int size() {
    return sources.length;
  }

  public boolean sameSource(int one, int other) {
    return sources[one] != NO_SOURCE && sources[one] == sources[other];
  }
}
