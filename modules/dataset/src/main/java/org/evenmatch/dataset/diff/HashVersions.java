package org.evenmatch.dataset.diff;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.dataset.index.IdHash;
import org.evenmatch.dataset.segment.Chunks;
import org.evenmatch.dataset.segment.Segment;
import org.evenmatch.files.FileSource;
import org.evenmatch.record.Column;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Sends the digest of each row that is live on one side only to the partition of its id, and counts
 * those rows. An entry is a hash of the id, the digest, this task's number and the row's place.
 *
 * <p>The partition after those keeps the rows themselves for {@link StoreVersions}, where they are
 * too few to be worth decoding their segment again. It has no place for originals, so rows that
 * were read with theirs are not kept.
 *
 * @param sample whether to send only one record in {@link Segment#SAMPLE_RATE}
 */
public record HashVersions(
    int task, List<DiffPiece> pieces, DiffFields fields, int partitions, boolean sample)
    implements Work<Long> {
  private static final int FEW_ROWS = 256;
  private static final int FEW_IN = 4;

  /** Some rows of a piece, with their numbers there. */
  record Rows(int piece, int[] numbers, RecordChunk chunk) {
    /** Writes them as one record, unless they have originals. */
    void keep(int partition, TaskContext.PartitionWriter output, ByteWriter scratch) {
      if (chunk.originals().heldBytes() == 0) {
        scratch.truncate(0);
        write(scratch);
        output.write(partition, scratch.array(), 0, scratch.size());
      }
    }

    private void write(ByteWriter out) {
      out.writeVar(piece);
      chunk.ids().writeTo(out);
      Arrays.stream(numbers).forEach(out::writeVar);
      out.writeVar(chunk.fields().size());
      chunk
          .fields()
          .forEach(
              (name, column) -> {
                byte[] utf8 = name.getBytes(StandardCharsets.UTF_8);
                out.writeSized(utf8, 0, utf8.length);
                column.writeTo(out);
              });
    }

    static Rows read(ByteReader in) {
      int piece = in.readVarInt();
      Column ids = Column.readFrom(in);
      int[] numbers = new int[ids.rows()];
      Arrays.setAll(numbers, _ -> in.readVarInt());
      Map<String, Column> fields = new LinkedHashMap<>();
      for (int left = in.readVarInt(); left > 0; left--) {
        fields.put(new String(in.readSized(), StandardCharsets.UTF_8), Column.readFrom(in));
      }
      return new Rows(piece, numbers, new RecordChunk(ids, fields, new BitSet()));
    }

    /** Those whose numbers are in a set. */
    Rows among(BitSet wanted) {
      int[] at = IntStream.range(0, numbers.length).filter(i -> wanted.get(numbers[i])).toArray();
      return at.length == numbers.length
          ? this
          : new Rows(
              piece, Arrays.stream(at).map(i -> numbers[i]).toArray(), Chunks.select(chunk, at));
    }
  }

  /** A row's place within its task: the piece, the row, and whether the later snapshot has it. */
  static long place(int piece, int row, boolean after) {
    return (long) piece << Integer.SIZE | (long) row << 1 | (after ? 1 : 0);
  }

  static int piece(long place) {
    return (int) (place >>> Integer.SIZE);
  }

  static int row(long place) {
    return (int) place >>> 1;
  }

  static boolean isAfter(long place) {
    return (place & 1) != 0;
  }

  @Override
  public Long run(TaskContext context) {
    FileSource files = DiffPiece.open(context.files(), pieces);
    TaskContext.PartitionWriter output = context.output(partitions + 1);
    ByteWriter entry = new ByteWriter();
    long sent = 0;
    for (int number = 0; number < pieces.size(); number++) {
      context.progress(0);
      DiffPiece piece = pieces.get(number);
      BitSet after = piece.liveAfter(files);
      BitSet oneSided = piece.oneSided(files);
      if (oneSided.isEmpty()) {
        continue;
      }
      Rows rows = read(number, files, oneSided);
      Column ids = rows.chunk().ids();
      DiffFields.Digests digests = DiffFields.Digests.ofContent(fields, rows.chunk());
      for (int at = 0; at < ids.rows(); at++) {
        long id = IdHash.of(ids.bytes(), ids.start(at), ids.length(at)).brief();
        entry.truncate(0);
        entry.writeLong(id);
        digests.write(at, entry);
        entry.writeVar(task);
        entry.writeVar(place(number, rows.numbers()[at], after.get(rows.numbers()[at])));
        int partition = (int) Math.unsignedMultiplyHigh(id, partitions);
        output.write(partition, entry.array(), 0, entry.size());
      }
      sent += ids.rows();
      if (!sample && areFew(ids.rows(), piece)) {
        rows.keep(partitions, output, entry);
      }
    }
    return sent;
  }

  private static boolean areFew(int rows, DiffPiece piece) {
    return rows <= Math.max(FEW_ROWS, piece.segment().rows() / FEW_IN);
  }

  private Rows read(int piece, FileSource files, BitSet wanted) {
    Segment segment = pieces.get(piece).segment();
    if (!sample) {
      return new Rows(piece, wanted.stream().toArray(), segment.read(files, fields::has, wanted));
    }
    int[] drawn = Chunks.drawn(segment.read(files, _ -> false).ids(), Segment.SAMPLE_RATE);
    RecordChunk chunk = Chunks.draw(segment.readSample(files, fields::has), Segment.SAMPLE_RATE);
    return new Rows(piece, drawn, chunk).among(wanted);
  }
}
