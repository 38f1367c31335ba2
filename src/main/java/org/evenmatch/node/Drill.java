package org.evenmatch.node;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.evenmatch.analysis.CountWork;
import org.evenmatch.analysis.KeyWork;
import org.evenmatch.analysis.OwnedPairs;
import org.evenmatch.analysis.SizeClass;
import org.evenmatch.analysis.SplitWork;
import org.evenmatch.exchange.Exchange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.FileSource;
import org.evenmatch.match.LightWork;
import org.evenmatch.match.TileWork;
import org.evenmatch.plan.Buckets;
import org.evenmatch.plan.Planner;
import org.evenmatch.record.RecordChunk;
import org.evenmatch.task.TaskContext;

/**
 * Runs each kind of a job's tasks on made-up records, in memory, so that the first real job finds
 * them compiled. Nothing leaves the node.
 */
final class Drill implements TaskContext {
  private static final int ROUNDS = 6;
  private static final int BUCKETS = 16;
  private static final int HEAVY_CLASS = SizeClass.of(1024);
  private static final int SUB_BLOCK = 1100;

  private final Exchange exchange;
  private final List<Exchange.Draft> outputs = new ArrayList<>();
  private final List<FileRef> saved = new ArrayList<>();
  private final List<byte[]> contents = new ArrayList<>();
  private final Map<String, Object> cache = new HashMap<>();

  private Drill(Exchange exchange) {
    this.exchange = exchange;
  }

  /** Returns the pairs that a round scored. */
  static long run(Exchange exchange) {
    RecordChunk records = DrillRecords.make();
    long pairs = 0;
    for (int round = 0; round < ROUNDS; round++) {
      Drill drill = new Drill(exchange);
      try {
        pairs = drill.job(records);
      } finally {
        drill.outputs.forEach(Exchange.Draft::close);
      }
    }
    return pairs;
  }

  private long job(RecordChunk records) {
    KeyWork.send(this, BUCKETS, chunks -> chunks.accept(records));
    outputs.getLast().sorter().finish();
    new CountWork(0, BUCKETS, Buckets.groupBytes(Long.MAX_VALUE)).run(this);
    outputs.getLast().sorter().finish();
    List<SplitWork.Heavy> blocks = new SplitWork(HEAVY_CLASS, SUB_BLOCK).run(this).blocks();
    long pairs = new LightWork(HEAVY_CLASS, 0, 1).run(this).written().pairs();
    for (SplitWork.Heavy block : blocks) {
      List<Planner.Tile> tiles = new ArrayList<>();
      for (int column = 0; column < block.subBlocks().size(); column++) {
        tiles.add(new Planner.Tile(0, column, block.tiles()[OwnedPairs.tileIndex(0, column)]));
      }
      TileWork work =
          new TileWork(block.subBlocks().stream().map(place -> place.in(saved)).toList(), tiles);
      pairs += work.run(this).written().pairs();
    }
    return pairs;
  }

  /** Each task reads the last output before its own. */
  @Override
  public Partitions input(int position) {
    return outputs.getLast().sorter().output();
  }

  @Override
  public PartitionWriter output(int partitions) {
    outputs.add(exchange.draft(partitions, memory()));
    return outputs.getLast().sorter();
  }

  @Override
  public Scratch scratch(int partitions) {
    return exchange.draft(partitions, memory());
  }

  @Override
  public FileSource files() {
    return (file, offset, length) ->
        Arrays.copyOfRange(contents.get(saved.indexOf(file)), offset, offset + length);
  }

  @Override
  public FileSink sink() {
    return (content, length) -> {
      contents.add(Arrays.copyOf(content, length));
      saved.add(new FileRef("drill." + saved.size(), length, List.of()));
      return saved.getLast();
    };
  }

  /** The only decision that these tasks ask for is the job file. */
  @Override
  public <T> T decision(String name, Class<T> type) {
    return type.cast(DrillRecords.JOB);
  }

  @Override
  public <T> T cached(String key, Class<T> type, Supplier<T> loader, ToLongFunction<T> heapBytes) {
    return type.cast(Objects.requireNonNull(cache.computeIfAbsent(key, _ -> loader.get())));
  }

  @Override
  public long memory() {
    return 4 << 20;
  }

  @Override
  public void progress(long comparisons) {}
}
