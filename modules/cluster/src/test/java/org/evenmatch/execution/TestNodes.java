package org.evenmatch.execution;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.dataset.write.BatchWriter;
import org.evenmatch.execution.coordinator.FlowFactory;
import org.evenmatch.execution.coordinator.RunClient;
import org.evenmatch.execution.worker.Worker;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSink;
import org.evenmatch.files.LeaderFiles;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.metadata.DatasetTable;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.RunInfo;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.legacy.CommitBatch;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.task.Flow;
import org.jspecify.annotations.Nullable;

/** Real workers and a real leader's duty in one process, over a fake cluster, network and store. */
public final class TestNodes implements AutoCloseable {
  public final FakeCluster cluster;
  public final MemoryFiles files;
  final LoopbackRpc.Network network = new LoopbackRpc.Network();
  public final RunClient runs;
  public final Map<String, Cluster> views = new HashMap<>();
  public volatile DiskSpace disk = new DiskSpace(1L << 40, 1L << 40);

  /** The owner under whose name a run's files are saved. */
  public volatile UnaryOperator<String> owner = run -> run;

  /** How long a small run goes without logging its steps. */
  public volatile Duration unlogged = Duration.ofDays(1);

  public volatile Runnable beforeRead = () -> {};

  /** Hears of each step by which a commit makes sure of copies, before the store takes it. */
  public volatile Consumer<String> beforeStep = _ -> {};

  /** Whether the holders of inherited files answer a commit, which then restores none. */
  public volatile boolean holdersAnswer;

  /** Whether they also verify those files, which the commit otherwise reads. */
  public volatile boolean holdersVerify;

  /** How many storage nodes have gone down, as the store sees it. */
  public final AtomicInteger losses = new AtomicInteger();

  /** The files whose copies a commit has made sure of. */
  public final Set<FileRef> restored = ConcurrentHashMap.newKeySet();

  public final Map<String, MemoryBudget> budgets = new HashMap<>();

  private final Map<String, ExecutionService> services = new HashMap<>();
  private final Map<String, Flow> flows = new ConcurrentHashMap<>();
  private final Path folder;
  private final long memory;
  private @Nullable RunClient first;

  /** Starts nodes named a, b, c and so on. Node a leads. */
  public TestNodes(Path folder, int count, int tolerate, long memory) {
    this(folder, count, tolerate, memory, new MemoryFiles());
  }

  TestNodes(Path folder, int count, int tolerate, long memory, MemoryFiles files) {
    this.files = files;
    this.folder = folder;
    this.memory = memory;
    this.cluster = new FakeCluster(tolerate);
    for (int i = 0; i < count; i++) {
      start(String.valueOf((char) ('a' + i)));
    }
    runs = Objects.requireNonNull(first);
    addDataset(cluster, files, folder);
  }

  /** Adds an empty data set named "data". */
  public static void addDataset(FakeCluster cluster, MemoryFiles files, Path folder) {
    DatasetTable.Upload upload = new DatasetTable.Upload("upload", "data", "key", "a");
    cluster.submit(new BeginUpload(upload, null, false));
    cluster.submit(
        new CommitBatch(
            upload,
            new BatchWriter(files.sink("upload"), folder, 1).finish(null, false),
            0,
            0,
            null));
  }

  /** Starts a node, or restarts it without its partitions. */
  public void start(String id) {
    start(id, memory);
  }

  public void start(String id, long heap) {
    Optional.ofNullable(services.get(id)).ifPresent(ExecutionService::close);
    Rpc rpc = network.node(id);
    Cluster view = cluster.add(new Member(id, id, id, "", 1, heap), rpc);
    views.put(id, view);
    budgets.put(id, Worker.budget(view.self().member()));
    FlowFactory factory = (run, _) -> flows.get(new String(run.input(), StandardCharsets.UTF_8));
    services.put(
        id,
        new ExecutionService(
            view,
            rpc,
            new Store(),
            folder.resolve(id),
            budgets.get(id),
            Map.of("test", factory, "child", factory),
            () -> unlogged));
    if (id.equals("c") || first == null) {
      first = new RunClient(view);
    }
  }

  public void kill(String id) {
    network.cutOff(id);
    services.get(id).close();
    cluster.setUp(id, false);
  }

  /** Cuts a node off, while it still counts as up. */
  public void silence(String id) {
    network.cutOff(id);
  }

  /** Returns the input of the runs that play this flow. */
  public String register(Flow flow) {
    String key = "flow" + flows.size();
    flows.put(key, flow);
    return key;
  }

  public String submit(Flow flow) {
    String key = register(flow);
    return runs.start(key, "test", "data", key.getBytes(StandardCharsets.UTF_8)).id();
  }

  public RunInfo await(String id) {
    return runs.await(id, Duration.ofSeconds(60));
  }

  public long partitionBytes() {
    return services.values().stream().mapToLong(s -> s.totals().partitionHeapBytes()).sum();
  }

  @Override
  public void close() {
    services.values().forEach(ExecutionService::close);
    cluster.close();
  }

  /** A store that reads every file that it is asked to restore. */
  private final class Store implements LeaderFiles {
    @Override
    public Drafts drafts(String run) {
      return new Drafts() {
        @Override
        public FileRef name(int size) {
          return files.name(owner.apply(run), size);
        }

        @Override
        public List<FileRef> save(Map<FileRef, byte[]> contents) {
          beforeStep.accept("save");
          contents.forEach((file, content) -> disk.require(content.length));
          contents.forEach(files::put);
          return List.copyOf(contents.keySet());
        }
      };
    }

    @Override
    public BooleanSupplier watchNodes() {
      int before = losses.get();
      return () -> losses.get() > before;
    }

    @Override
    public void callRoll(String run) {
      beforeStep.accept("roll");
    }

    @Override
    public List<FileRef> unverified(List<FileRef> inherited) {
      beforeStep.accept("verify");
      return holdersVerify ? List.of() : inherited;
    }

    @Override
    public List<FileRef> afterHealing(Supplier<List<FileRef>> search) {
      List<FileRef> left = search.get();
      beforeStep.accept("healed");
      return left;
    }

    /** It cannot tell, so all are, unless the test says otherwise. */
    @Override
    public List<FileRef> endangered(
        Collection<String> kept, List<String> pins, List<String> round) {
      beforeStep.accept("search");
      if (holdersAnswer) {
        return List.of();
      }
      return cluster.read(
          state ->
              Stream.concat(
                      state.files().withListed(List.copyOf(kept)).stream()
                          .flatMap(name -> state.files().find(name).stream()),
                      pins.stream()
                          .flatMap(
                              pin -> state.datasets().pinnedFiles(pin, state.files()).stream()))
                  .toList());
    }

    @Override
    public byte[] read(FileRef file, int offset, int length) {
      beforeRead.run();
      return files.read(file, offset, length);
    }

    @Override
    public FileSink sink(String run) {
      return (content, length) -> {
        disk.require(length);
        return files.sink(owner.apply(run)).save(content, length);
      };
    }

    @Override
    public FileSink spreadingSink(String run) {
      return sink(run);
    }

    @Override
    public List<FileRef> restore(List<FileRef> kept) {
      kept.forEach(files::read);
      restored.addAll(kept);
      return kept;
    }
  }
}
