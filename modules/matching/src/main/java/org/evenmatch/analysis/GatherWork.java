package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Packed;
import org.evenmatch.job.ScoreModel;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;
import org.jspecify.annotations.Nullable;

/**
 * Gathers a rectangle of the {@link BlockDistributionMatrix}: the members that some big keys have
 * in some parts. It stores them as sorted runs, and never holds more than one. Stored, they fix the
 * members' ranks for every retry, and several nodes can serve them.
 *
 * @param memberBytes for cutting runs into slices, a member counts as at least this large
 * @param withSample whether a second input holds some members of the only piece's block. All tasks
 *     of that block then sort by the same fields. Otherwise a piece's first run decides.
 */
public record GatherWork(List<Piece> pieces, int memberBytes, boolean withSample)
    implements Work<GatherWork.Summary> {
  /** So many members are enough to choose the fields that a block is sorted by. */
  public static final int SAMPLED_MEMBERS = 1000;

  /**
   * The members of one key.
   *
   * @param slices for each run, into how many slices it is cut. A block that owns no pair has none.
   * @param withSets whether to count each slice by {@link EarlierKeySets}
   */
  public record Piece(
      int partition, long keyLow, int blockSize, long weight, int[] slices, boolean withSets) {}

  /** What was found and stored for each piece. */
  public record Summary(List<Gathered> pieces) implements Packed {}

  /** A piece's members, and the runs that hold them. */
  public record Gathered(Checksum members, List<Run> runs) {}

  /**
   * Sorted members.
   *
   * @param cost estimated nanoseconds a pair
   * @param ranksOffset where their id hashes start in the task's last file
   * @param sliceBytes the heap that its largest slice takes once it is read
   */
  public record Run(float cost, int ranksOffset, List<Slice> slices, long sliceBytes) {}

  /**
   * Consecutive members of a run: their packed ids and earlier keys, and then their packed fields.
   */
  public record Slice(
      int members,
      int file,
      int offset,
      int headBytes,
      int fieldBytes,
      @Nullable EarlierKeySets sets) {}

  @Override
  public Summary run(TaskContext context) {
    ScoreModel model = RunJob.of(context).model();
    Scorer scorer = Scorers.create(model);
    RunWriter writer = new RunWriter(context, scorer, memberBytes);
    MembersBuilder builder = new MembersBuilder(context);
    List<Gathered> gathered = new ArrayList<>();
    for (Piece piece : pieces) {
      Cutter cutter = new Cutter(context, piece, builder, scorer, writer);
      if (withSample) {
        context.input(1).read(piece.partition(), cutter::readSample);
        cutter.endSample();
      }
      context.input(0).read(piece.partition(), cutter::read);
      gathered.add(cutter.finish());
    }
    int start = writer.finish();
    for (Gathered piece : gathered) {
      piece.runs.replaceAll(
          run -> new Run(run.cost, start + run.ranksOffset, run.slices, run.sliceBytes));
    }
    return new Summary(gathered);
  }

  /** Cuts a piece into runs of equal weight. */
  private static final class Cutter {
    private final TaskContext context;
    private final BodyCode code;
    private final Piece piece;
    private final MembersBuilder builder;
    private final Scorer scorer;
    private final RunWriter writer;
    private final Checksum.Builder members = new Checksum.Builder();
    private final List<Run> runs = new ArrayList<>();
    private long weight;
    private int @Nullable [] sortFields;

    Cutter(
        TaskContext context, Piece piece, MembersBuilder builder, Scorer scorer, RunWriter writer) {
      this.context = context;
      this.code = EntryCode.tables(context).bodies();
      this.piece = piece;
      this.builder = builder;
      this.scorer = scorer;
      this.writer = writer;
    }

    void readSample(ByteReader in) {
      while (in.hasMore() && builder.size() < SAMPLED_MEMBERS) {
        builder.readWeighted(in);
      }
    }

    void endSample() {
      sortFields = scorer.sortFields(builder.build().fields(), piece.blockSize());
      builder.clear();
    }

    void read(ByteReader in) {
      int count = piece.slices().length;
      while (in.hasMore()) {
        int start = in.position();
        int length = EntryFormat.skipToBody(in);
        in.skip(length);
        long hash = code.hash(in.array(), in.position() - length, in.position());
        members.add(EntryFormat.digest(piece.keyLow(), hash));
        if (count > 0) {
          while (runs.size() + 1 < count && weight >= piece.weight() * (runs.size() + 1) / count) {
            endRun();
          }
          ByteReader member = new ByteReader(in.array(), start, in.position() - start);
          weight += Math.max(MatrixColumn.LEAST_WEIGHT, builder.readWeighted(member));
        }
      }
      context.needs(builder.heapBytes());
      context.progress(0);
    }

    Gathered finish() {
      while (runs.size() < piece.slices().length) {
        endRun();
      }
      return new Gathered(members.build(), runs);
    }

    private void endRun() {
      Members run = builder.build().withPackedLists(scorer);
      if (sortFields == null) {
        sortFields = scorer.sortFields(run.fields(), piece.blockSize());
      }
      runs.add(writer.write(run, sortFields, piece.slices()[runs.size()], piece.withSets()));
      builder.clear();
    }
  }
}
