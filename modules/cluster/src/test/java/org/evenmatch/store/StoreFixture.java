package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.evenmatch.base.DiskSpace;
import org.evenmatch.base.Failure;
import org.evenmatch.files.FileNames;
import org.evenmatch.files.FileRef;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.membership.Threads;
import org.evenmatch.metadata.FileTable;
import org.evenmatch.metadata.Member;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;

/** Stores on real folders, joined by an in-process network and a fake cluster. */
final class StoreFixture implements AutoCloseable {
  final FakeCluster cluster = new FakeCluster(2);
  final LoopbackRpc.Network network = new LoopbackRpc.Network();

  /** Every call as {@code caller callee operation}. */
  final List<String> calls = new CopyOnWriteArrayList<>();

  /** Calls to these addresses hang until their time is up. */
  final Set<String> paused = ConcurrentHashMap.newKeySet();

  /** Calls to these addresses hang until the fixture is closed. */
  final Set<String> hung = ConcurrentHashMap.newKeySet();

  /** Syncs fail on these nodes, as on a full disk. */
  final Set<String> full = ConcurrentHashMap.newKeySet();

  /** These nodes have only their reserve left. */
  final Set<String> atReserve = ConcurrentHashMap.newKeySet();

  /** What happens before each sync on a node. */
  final Map<String, Runnable> beforeSync = new ConcurrentHashMap<>();

  /** The zones that nodes get when they next start, by name. */
  final Map<String, String> zones = new HashMap<>();

  /** The nanoseconds by which disks without background work judge their read errors. */
  final AtomicLong clock = new AtomicLong();

  private final Path root;
  private final boolean background;
  private final Duration shortestHedge;
  private final Map<String, FileStore> stores = new TreeMap<>();
  private final Map<String, Cluster> views = new TreeMap<>();
  private final Map<String, Rpc> rpcs = new TreeMap<>();
  private final Map<Object, byte[]> syncedBytes = new ConcurrentHashMap<>();
  private final Map<Path, Map<Path, Object>> syncedEntries = new ConcurrentHashMap<>();

  /**
   * Starts nodes n0, n1 and so on. Without {@code background}, the test does all the maintenance.
   */
  StoreFixture(Path root, int nodes, boolean background) {
    // An early hedge would leave a further copy whenever the machine is busy.
    this(root, nodes, background, HedgeDelay.LONGEST);
  }

  StoreFixture(Path root, int nodes, boolean background, Duration shortestHedge) {
    this.shortestHedge = shortestHedge;
    this.root = root;
    this.background = background;
    for (int i = 0; i < nodes; i++) {
      start("n" + i);
    }
    open("job");
  }

  /** Starts or restarts a node. An id such as {@code n1-2} is node n1 with a wiped disk. */
  FileStore start(String id) {
    String name = id.split("-", -1)[0];
    Optional.ofNullable(stores.remove(id)).ifPresent(FileStore::close);
    Rpc rpc = watched(id, network.node(name));
    Cluster view =
        cluster.add(new Member(id, name, name, zones.getOrDefault(name, ""), 1, 1L << 30), rpc);
    views.put(id, view);
    rpcs.put(id, rpc);
    FileStore store =
        background
            ? new FileStore(root.resolve(id), view, rpc)
            : new FileStore(
                new ReplicaDisk(root.resolve(id), (file, path) -> sync(id, file, path), clock::get),
                view,
                rpc,
                shortestHedge);
    stores.put(id, store);
    return store;
  }

  Rpc rpc(String id) {
    return rpcs.get(id);
  }

  Cluster view(String id) {
    return views.get(id);
  }

  FileStore store(String id) {
    return stores.get(id);
  }

  List<Cluster.Peer> peers() {
    return views.get("n0").peers();
  }

  void kill(String id) {
    network.cutOff(id);
    cluster.setUp(id, false);
    stores.remove(id).close();
  }

  void open(String owner) {
    change(table -> table.open(owner));
  }

  void change(Consumer<FileTable> change) {
    cluster.read(
        state -> {
          change.accept(state.files());
          return true;
        });
  }

  FileRef save(String node, byte[] content) {
    return store(node).sink("job").save(content, content.length);
  }

  FileRef adopt(FileRef file) {
    change(table -> table.adopt(FileNames.owner(file.name()), List.of(file)));
    return file;
  }

  List<String> holders(FileRef file) {
    return cluster.read(state -> state.files().holders(file.name()));
  }

  /** The running nodes whose disks have an intact copy. */
  List<String> goodCopies(FileRef file) {
    return stores.keySet().stream().filter(node -> isIntact(node, file)).toList();
  }

  /** A running node that the file's hints do not name. */
  String outsider(FileRef file) {
    return stores.keySet().stream()
        .filter(node -> !file.holders().contains(node))
        .findFirst()
        .get();
  }

  Path path(String node, FileRef file) {
    return root.resolve(node).resolve("files").resolve(file.name());
  }

  void flip(String node, FileRef file, int position) throws IOException {
    byte[] stored = Files.readAllBytes(path(node, file));
    stored[position] ^= 1;
    Files.write(path(node, file), stored);
  }

  void auditAll() {
    stores.values().forEach(store -> store.replicas().audit());
  }

  /** Puts every folder of copies back to what was synced, and restarts the nodes. */
  void losePower() throws IOException {
    for (String node : List.copyOf(stores.keySet())) {
      Path folder = root.resolve(node).resolve("files");
      for (Path file : entries(folder).keySet()) {
        Files.delete(file);
      }
      for (var entry : syncedEntries.getOrDefault(folder, Map.of()).entrySet()) {
        Files.write(entry.getKey(), syncedBytes.getOrDefault(entry.getValue(), new byte[0]));
      }
      start(node);
    }
  }

  static byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }

  static void eventually(String what, BooleanSupplier condition) {
    for (int i = 0; i < 6000 && !condition.getAsBoolean(); i++) {
      Threads.sleep(Duration.ofMillis(20));
    }
    assertThat(condition.getAsBoolean()).as(what).isTrue();
  }

  @Override
  public void close() {
    hung.clear();
    cluster.close();
    stores.values().forEach(FileStore::close);
  }

  private boolean isIntact(String node, FileRef file) {
    try {
      byte[] stored = Files.readAllBytes(path(node, file));
      FileFormat format = new FileFormat(file.name(), file.size());
      if (stored.length != format.storedBytes()) {
        return false;
      }
      int content = (int) format.contentPosition(0);
      byte[] checksums = format.checksums(Arrays.copyOfRange(stored, content, stored.length));
      return format.header().equals(ByteBuffer.wrap(stored, 0, FileFormat.HEADER_BYTES))
          && Arrays.equals(checksums, Arrays.copyOfRange(stored, FileFormat.HEADER_BYTES, content));
    } catch (IOException e) {
      return false;
    }
  }

  private void sync(String node, FileChannel file, Path path) throws IOException {
    beforeSync.getOrDefault(node, () -> {}).run();
    if (Files.isDirectory(path)) {
      syncedEntries.put(path, path.endsWith("files") ? entries(path) : Map.of());
    } else if (atReserve.contains(node)) {
      new DiskSpace(2000, 100).require(file.size());
    } else if (full.contains(node)) {
      file.truncate(1);
      throw new IOException("No space left on device");
    } else {
      syncedBytes.put(inode(path), Files.readAllBytes(path));
    }
  }

  private static Map<Path, Object> entries(Path folder) throws IOException {
    Map<Path, Object> entries = new HashMap<>();
    try (Stream<Path> files = Files.list(folder)) {
      for (Path file : files.toList()) {
        entries.put(file, inode(file));
      }
    }
    return entries;
  }

  private static Object inode(Path file) throws IOException {
    return Files.readAttributes(file, BasicFileAttributes.class).fileKey();
  }

  private Rpc watched(String caller, Rpc rpc) {
    return (Rpc)
        Proxy.newProxyInstance(
            Rpc.class.getClassLoader(),
            new Class<?>[] {Rpc.class},
            (_, method, args) -> {
              if (args != null && args.length > 2 && args[0] instanceof String address) {
                calls.add(caller + " " + address + " " + ((Operation<?, ?>) args[1]).name());
                while (hung.contains(address)) {
                  Threads.sleep(Duration.ofMillis(50));
                }
                if (paused.contains(address)) {
                  Threads.sleep((Duration) args[args.length - 1]);
                  throw Failure.notNow("timed out");
                }
              }
              try {
                return method.invoke(rpc, args);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }
}
