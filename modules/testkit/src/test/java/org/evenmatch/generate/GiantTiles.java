package org.evenmatch.generate;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.job.Preparer;
import org.evenmatch.record.Column;
import org.evenmatch.record.ColumnBuilder;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.result.PageShape;
import org.evenmatch.result.ResultWriter;
import org.evenmatch.score.Outcomes;
import org.evenmatch.score.Scorer;
import org.evenmatch.score.Scorers;

/**
 * Scores random tiles of a night's distinct and repetitive giant, cut as a job cuts them, and
 * prints the processor time and the bytes of a pair. See benchmarks/scoring.sh.
 */
public final class GiantTiles {
  private static final int RUN = 65_536;
  private static final int GROUP_RUNS = 4;
  private static final int SUB_BLOCK = 4096;
  private static final long MEMORY = 256 << 20;
  private static final int ROUNDS = Integer.getInteger("rounds", 4);

  private final JobSpec job = JobFile.parse(Night.jobFile("night"));
  private final Scorer scorer = Scorers.create(job.model(), MEMORY);
  private final Column ids;
  private final Column[] fields;

  public static void main(String[] arguments) {
    double scale = arguments.length > 0 ? Double.parseDouble(arguments[0]) : 1;
    long seed = arguments.length > 1 ? Long.parseLong(arguments[1]) : 1;
    int tiles = arguments.length > 2 ? Integer.parseInt(arguments[2]) : 40;
    Scorers.warmUp();
    Night night = Night.atScale(scale, seed);
    for (String kind : System.getProperty("giants", "repetitive,distinct").split(",", -1)) {
      new GiantTiles(night, kind.equals("repetitive") ? 1 : 2).measure(kind, tiles);
    }
  }

  private GiantTiles(Night night, int block) {
    Ranges blocks = night.layout().blocks();
    ColumnBuilder names = new ColumnBuilder();
    List<Book> books = new ArrayList<>();
    Permutation mix = new Permutation(blocks.size(block), 0);
    for (long member = 0; member < blocks.size(block); member++) {
      long number = blocks.start(block) + mix.forward(member);
      names.add(night.id(number));
      names.endRow();
      books.add(night.describe(night.layout().role(number)));
    }
    ids = names.build();
    Map<String, Column> loaded = new HashMap<>();
    loaded.put("title", column(books, Book::title));
    loaded.put("author", column(books, Book::author));
    loaded.put("publisher", column(books, Book::publisher));
    loaded.put("year", column(books, Book::year));
    loaded.put("pages", column(books, Book::pages));
    fields = new Preparer(job).prepare(new RecordChunk(ids, loaded, new BitSet())).compared();
  }

  private static Column column(List<Book> books, Function<Book, Object> field) {
    return Column.of(
        books.stream()
            .map(field)
            .map(value -> value == null ? List.<String>of() : List.of(value.toString()))
            .toList());
  }

  private List<int[]> subBlocks() {
    int runs = Math.ceilDiv(ids.rows(), RUN);
    int groups = Math.ceilDiv(runs, GROUP_RUNS);
    List<int[]> subBlocks = new ArrayList<>();
    for (int group = 0; group < groups; group++) {
      List<int[]> sorted =
          IntStream.range(group * runs / groups, (group + 1) * runs / groups)
              .mapToObj(run -> share(IntStream.range(0, ids.rows()).toArray(), run, runs))
              .map(this::sortRun)
              .toList();
      int slices = Math.ceilDiv(sorted.size() * sorted.getFirst().length, SUB_BLOCK - GROUP_RUNS);
      for (int slice = 0; slice < slices; slice++) {
        int j = slice;
        subBlocks.add(
            sorted.stream().flatMapToInt(run -> IntStream.of(share(run, j, slices))).toArray());
      }
    }
    return subBlocks;
  }

  private static int[] share(int[] rows, int number, int shares) {
    return Arrays.copyOfRange(
        rows, number * rows.length / shares, (number + 1) * rows.length / shares);
  }

  private int[] sortRun(int[] rows) {
    int[] sortFields = scorer.sortFields(select(IntStream.range(0, 1000).toArray()), ids.rows());
    return IntStream.of(scorer.sort(select(rows), sortFields)).map(place -> rows[place]).toArray();
  }

  private int[] sort(int[] rows) {
    return IntStream.of(scorer.order(select(rows))).map(place -> rows[place]).toArray();
  }

  private Column[] select(int[] rows) {
    return Arrays.stream(fields).map(f -> f.select(rows, 0, rows.length)).toArray(Column[]::new);
  }

  private void measure(String name, int tiles) {
    List<int[]> subBlocks = subBlocks();
    List<Column> names = new ArrayList<>();
    List<Scorer.Rows> prepared = new ArrayList<>();
    long start = cpu();
    for (int[] subBlock : subBlocks) {
      int[] rows = sort(subBlock);
      names.add(ids.select(rows, 0, rows.length));
      prepared.add(scorer.prepare(select(rows)));
    }
    double setUp = (cpu() - start) / 1e6 / subBlocks.size();
    double best = Double.MAX_VALUE;
    double bytes = 0;
    for (int round = 0; round < ROUNDS; round++) {
      MemoryFiles files = new MemoryFiles();
      ResultWriter result = new ResultWriter(files, new Outcomes(job.model()), MEMORY);
      SplittableRandom random = new SplittableRandom(0);
      start = cpu();
      for (int tile = 0; tile < tiles; tile++) {
        int left = random.nextInt(prepared.size());
        int right = random.nextInt(prepared.size());
        ResultWriter.Corner first = result.tile(names.get(left), names.get(right));
        scorer.scoreTile(
            prepared.get(left),
            prepared.get(right),
            null,
            (row, _, column, columns, page) ->
                result.page(
                    new PageShape.Rectangle(first.row() + row, first.column() + column, columns),
                    page));
      }
      result.finish();
      best = Math.min(best, (double) (cpu() - start) / result.pairs());
      bytes = (double) files.bytesStored() / result.pairs();
    }
    System.out.printf(
        "%-10s %.2f ns and %.4f bytes a pair; %.1f ms to ready a sub-block%n",
        name, best, bytes, setUp);
  }

  private static long cpu() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
