package org.evenmatch.match;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.evenmatch.analysis.BlockDistributionMatrix;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.frequency.FrequencyStages;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Wire;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.job.JobSpec;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;

/** The first pass and the plan of a job, from keys and ids. Only a small sample is scored. */
public record PreviewFlow(String yaml, JobSpec job, Snapshot snapshot) implements Flow {
  /** What a preview commits. {@code matrix} holds a {@link Matrix}. */
  public record Result(AnalysisReport findings, FileRef matrix) {}

  /** The rows of the block distribution matrix. */
  public record Matrix(List<Row> rows) implements Packed {
    public static Matrix read(FileSource files, FileRef file) {
      return Wire.decode(Compression.decompress(files.read(file)), Matrix.class);
    }
  }

  /** A big block, one of its members, and its records in each part that has any. */
  public record Row(Key key, String memberId, int[] parts, int[] records) {}

  @Override
  public Commit run(FlowContext flow) {
    FrequencyStages.run(flow, "analysis", yaml, job, snapshot);
    List<ResultSize> sizes = new ArrayList<>();
    List<BlockDistributionMatrix.Row> counted = new ArrayList<>();
    JobPlan plan =
        JobPlan.run(
            flow,
            job,
            PassInput.whole(
                flow, yaml, job, snapshot, UnaryOperator.identity(), PassInput.Purpose.PREVIEW),
            (round, resources, _, _) -> {
              sizes.add(new ResultSize(flow, round, resources));
              counted.addAll(round.matrix().rows());
            });
    double bytes = sizes.getLast().ofSmall(plan.small().owning(0, SizeClass.COUNT));
    for (int round = 0; round < sizes.size(); round++) {
      bytes += sizes.get(round).ofBig(plan.tiles().get(round).blocks());
    }
    Map<Key, String> ids = plan.memberIds().get();
    List<Row> rows =
        counted.stream()
            .map(
                row ->
                    new Row(
                        row.key(),
                        Objects.requireNonNull(ids.get(row.key())),
                        row.parts(),
                        row.members()))
            .toList();
    byte[] encoded = Wire.encode(new Matrix(rows));
    byte[] packed = Compression.compress(encoded, 0, encoded.length);
    FileRef matrix = flow.sink().save(packed, packed.length);
    return new Commit(
        new Result(new AnalysisReportBuilder(plan, snapshot).build().storing((long) bytes), matrix),
        List.of(matrix));
  }
}
