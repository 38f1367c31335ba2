package org.evenmatch.bench;

import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.evenmatch.dataset.Batch;
import org.evenmatch.dataset.Snapshot;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.read.RecordFiles;
import org.evenmatch.match.MatchFlow;
import org.evenmatch.runtime.LocalFlows;
import org.evenmatch.task.Flow;
import org.evenmatch.task.FlowContext;

/**
 * Times a job's stages on one thread, without a network or a disk, and prints the least processor
 * time of each in nanoseconds a record. Arguments: JOB WORKERS ROUNDS FILE...
 */
public final class StageBenchmark {
  private static final long TASK_MEMORY = 400 << 20;

  private final MemoryFiles files = new MemoryFiles();
  private final Map<String, Long> least = new LinkedHashMap<>();

  private StageBenchmark() {}

  public static void main(String[] args) throws IOException {
    StageBenchmark benchmark = new StageBenchmark();
    Snapshot snapshot = benchmark.load(List.of(args).subList(3, args.length));
    Flow job = new MatchFlow(Files.readString(Path.of(args[0])), snapshot);
    LocalFlows flows = new LocalFlows(Integer.parseInt(args[1]), TASK_MEMORY, benchmark.files);
    Set<String> loaded = Set.copyOf(benchmark.files.names());
    for (int round = Integer.parseInt(args[2]); round > 0; round--) {
      flows.run(flow -> job.run(benchmark.timed(flow)));
      List.copyOf(benchmark.files.names()).stream()
          .filter(name -> !loaded.contains(name))
          .forEach(benchmark.files::lose);
    }
    benchmark.least.forEach(
        (stage, ns) -> System.out.print(stage + " " + ns / snapshot.rows() + " "));
    System.out.println();
  }

  /** Each file is a source, named by what comes before its first hyphen or dot. */
  private Snapshot load(List<String> names) throws IOException {
    Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
    List<Batch> batches = new ArrayList<>();
    for (String name : names) {
      String source = Path.of(name).getFileName().toString().replaceAll("[-.].*", "");
      try (BatchWriter writer = new BatchWriter(files, scratch, 1);
          InputStream in = Files.newInputStream(Path.of(name))) {
        ReadOptions options = ReadOptions.fromParameters(Map.of("source", source)::get);
        RecordFiles.read(name, in, options, scratch, writer::accept);
        batches.add(writer.finish(source, false));
      }
    }
    return new Snapshot(batches);
  }

  /** Local stages run within the call that submits them. */
  private FlowContext timed(FlowContext flow) {
    return (FlowContext)
        Proxy.newProxyInstance(
            FlowContext.class.getClassLoader(),
            new Class<?>[] {FlowContext.class},
            (_, method, arguments) -> {
              long start = processorNanos();
              Object result = method.invoke(flow, arguments);
              if (method.getName().startsWith("submit")) {
                least.merge((String) arguments[0], processorNanos() - start, Math::min);
              }
              return result;
            });
  }

  private static long processorNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
