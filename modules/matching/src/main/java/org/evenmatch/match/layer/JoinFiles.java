package org.evenmatch.match.layer;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.evenmatch.base.ByteWriter;
import org.evenmatch.files.FileRange;
import org.evenmatch.plan.Bundles;
import org.evenmatch.result.Manifest;
import org.evenmatch.result.Manifests;
import org.evenmatch.result.MaskedFile;
import org.evenmatch.result.ResultFile;
import org.evenmatch.task.FlowContext;
import org.evenmatch.task.Stage;
import org.evenmatch.task.Task;
import org.evenmatch.task.TaskContext;
import org.evenmatch.task.Work;

/**
 * Folds small layers: it copies their files end to end. Each section keeps its round, so no pair is
 * decoded, and nothing that went is looked up.
 */
record JoinFiles(List<MaskedFile> files) implements Work<Boolean> {
  private static final int FILE_BYTES = 4 << 20;
  private static final double NANOS_PER_FILE = 200_000;
  private static final double NANOS_PER_BYTE = 10;

  /**
   * What has become of some layers. Tiles stay apart, so that only their blocks' members read them.
   *
   * @param splits the index of {@code tiles}
   */
  record Joined(
      List<Manifests.ScoredPart> ofAllKeys,
      List<Manifests.ScoredPart> tiles,
      List<Manifest.Split> splits) {}

  /** Whether so many files of so many bytes in all would become far fewer. */
  static boolean repays(int files, long bytes) {
    return bytes < (long) files * FILE_BYTES / 4;
  }

  /** Starts to fold some layers. */
  static Supplier<Joined> start(FlowContext flow, Manifest layers) {
    List<MaskedFile> files =
        layers.sources().stream()
            .map(each -> new MaskedFile(each.file(), each.pairs(), each.layer(), List.of()))
            .toList();
    TileParts blocks = new TileParts(layers);
    List<Integer> tiles = blocks.byBlock();
    List<Integer> others = new ArrayList<>(IntStream.range(0, files.size()).boxed().toList());
    others.removeAll(Set.copyOf(tiles));
    ToDoubleFunction<Integer> size = part -> files.get(part).file().size();
    List<List<Integer>> runs = new ArrayList<>(Bundles.of(others, size, FILE_BYTES));
    int firstOfTiles = runs.size();
    runs.addAll(Bundles.of(tiles, size, FILE_BYTES));
    List<Task<Boolean>> tasks = new ArrayList<>();
    List<FlowContext.Worker> workers = flow.workers();
    for (List<Integer> run : runs) {
      List<MaskedFile> own = run.stream().map(files::get).toList();
      double cost =
          own.stream().mapToDouble(f -> NANOS_PER_FILE + NANOS_PER_BYTE * f.file().size()).sum();
      String worker = workers.get(tasks.size() % workers.size()).id();
      tasks.add(new Task<>(new JoinFiles(own), List.of(), worker, 0, cost));
    }
    Stage<Boolean> stage = flow.submit("fold-layers", Boolean.class, tasks);
    return () -> {
      Iterator<Stage.Accepted<Boolean>> done = stage.await().iterator();
      double[] maxScores = layers.scores().maxScores();
      List<Manifests.ScoredPart> parts = new ArrayList<>();
      for (List<Integer> run : runs) {
        long pairs = run.stream().mapToLong(part -> files.get(part).pairs()).sum();
        parts.add(
            new Manifests.ScoredPart(
                new Manifest.Part(done.next().files().getFirst(), pairs),
                run.stream().mapToDouble(part -> maxScores[part]).max().orElseThrow(),
                null));
      }
      return new Joined(
          parts.subList(0, firstOfTiles),
          parts.subList(firstOfTiles, parts.size()),
          blocks.joined(runs.subList(firstOfTiles, runs.size())));
    };
  }

  @Override
  public Boolean run(TaskContext context) {
    Iterator<byte[]> contents =
        context
            .files()
            .readAll(files.stream().map(f -> new FileRange(f.file(), 0, f.file().size())).toList())
            .iterator();
    ByteWriter joined = new ByteWriter();
    files.forEach(file -> ResultFile.append((_, _, _) -> contents.next(), file, joined));
    context.sink().save(joined);
    return true;
  }
}
