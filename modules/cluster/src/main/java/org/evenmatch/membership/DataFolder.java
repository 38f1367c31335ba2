package org.evenmatch.membership;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FileLookups;
import org.evenmatch.base.FormatVersion;
import org.evenmatch.base.SyncedFiles;
import org.evenmatch.files.FileNames;
import org.evenmatch.metadata.Member;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's locked data folder, which knows its node, its cluster and its versions.
 *
 * <p>The file {@code identity} has the lines {@code format=}, {@code scoring=}, {@code cluster=}
 * and {@code node=}. The cluster's id is empty until the node first joins. A restore adds the line
 * {@code restored=}, with the former id and the generation of the folder's newest log. Logs up to
 * that generation may start on other addresses. A compute node's file has the line {@code
 * role=compute}. From format 8 on, it is a {@link StateFile}.
 */
public final class DataFolder implements AutoCloseable {
  /**
   * The folder's latest restore.
   *
   * @param from the cluster that it belonged to before, or empty if it was never restored
   * @param generation that of its newest log then. No later log's voters may change addresses.
   */
  public record Restored(String from, long generation) {
    static final Restored NEVER = new Restored("", 0);
  }

  private static final Logger LOG = LoggerFactory.getLogger(DataFolder.class);
  private static final Pattern IDENTITY =
      Pattern.compile(
          "format=(\\d{1,9})\nscoring=(\\d{1,9})\ncluster=(\\p{XDigit}*)\nnode=(\\p{XDigit}+)\n"
              + "(?:restored=(\\p{XDigit}+) (\\d{1,18})\n)?(role=compute\n)?");

  /** The first format whose {@code identity} has a checksum. */
  private static final int CHECKED = 8;

  /** Java has no types for these. */
  private static final List<String> WRONG_PATHS =
      List.of(
          "Not a directory",
          "Is a directory",
          "File name too long",
          "Too many levels of symbolic links",
          "Operation not permitted");

  private final Path path;
  private final FileChannel lock;

  /** No other file gets this key while the lock is open. */
  private final Object lockKey;

  private final KnownAncestry ancestry;
  private final Set<Path> parts = ConcurrentHashMap.newKeySet();
  private final DiskMonitor disk = new DiskMonitor(this::probe, Duration.ofSeconds(1));
  private final AtomicReference<Runnable> onRaise = new AtomicReference<>(() -> {});
  private volatile String cluster = "";
  private volatile String node = Ids.next();
  private volatile Restored restored = Restored.NEVER;
  private volatile String movedFrom = "";
  private volatile boolean stores = true;
  private volatile int format = FormatVersion.OLDEST;

  private DataFolder(Path path, FileChannel lock) throws IOException {
    this.path = path;
    this.lock = lock;
    lockKey = lockKey();
    ancestry = new KnownAncestry(path.resolve("ancestry"));
  }

  /**
   * Opens the folder, creating it if needed. Only one process can have it open. The release that
   * last used it can still open it, until {@link #raiseFormat}.
   */
  public static DataFolder open(Path path) {
    try {
      SyncedFiles.createPrivateFolder(path);
      FileChannel lock =
          FileChannel.open(
              path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      DataFolder folder = new DataFolder(path, lock);
      try {
        folder.load();
        return folder;
      } catch (IOException | RuntimeException e) {
        folder.close();
        throw e;
      }
    } catch (IOException e) {
      throw unusable(path, e);
    }
  }

  /** A supervisor starts the node again after any exit but that for bad input. */
  private static Failure unusable(Path path, IOException e) {
    boolean wrongPath =
        e instanceof AccessDeniedException
            || e instanceof NoSuchFileException
            || (e instanceof FileAlreadyExistsException other && isNoFolder(other.getFile()))
            || WRONG_PATHS.stream().anyMatch(e.toString()::contains);
    return new Failure(
        wrongPath ? Failure.Kind.BAD_INPUT : Failure.Kind.NOT_NOW,
        "cannot use the data folder " + path + ": " + e,
        e);
  }

  private static boolean isNoFolder(String file) {
    try {
      return !FileLookups.isFolder(Path.of(file));
    } catch (IOException _) {
      return false;
    }
  }

  /** Whether a node has ever used the folder. */
  public static boolean exists(Path path) {
    try {
      return FileLookups.isFolder(path) && FileLookups.exists(path.resolve("identity"));
    } catch (IOException e) {
      throw unusable(path, e);
    }
  }

  /** Whether another process has the folder open. A node that opens it just now may be refused. */
  public static boolean isInUse(Path path) {
    try (FileChannel lock = FileChannel.open(path.resolve("lock"), StandardOpenOption.READ)) {
      return lock.tryLock(0, Long.MAX_VALUE, true) == null;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw unusable(path, e);
    }
  }

  /** A service's folder inside. It is private, as an operator may have left the outer one open. */
  public Path part(String name) {
    Path part = path.resolve(name);
    try {
      requirePresent();
      SyncedFiles.createPrivateFolder(part);
      Files.setPosixFilePermissions(part, PosixFilePermissions.fromString("rwx------"));
    } catch (IOException e) {
      LOG.warn("cannot make {} private: {}", part, e.toString());
    }
    parts.add(part);
    return part;
  }

  /** The names of the stored files, also while the node has not joined. */
  public List<String> storedFiles() {
    try {
      requirePresent();
      return FileLookups.names(path.resolve("store/files")).stream()
          .filter(FileNames::isValid)
          .toList();
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, "cannot list the files in " + path + ": " + e, e);
    }
  }

  public DiskMonitor disk() {
    return disk;
  }

  /** Writes to the folder's disk, and to any other that an operator has put a part on. */
  private void probe() throws IOException {
    requirePresent();
    probe(path);
    ancestry.saveSeen();
    Object device = Files.getAttribute(path, "unix:dev");
    for (Path part : parts) {
      if (!Files.notExists(part) && !Files.getAttribute(part, "unix:dev").equals(device)) {
        probe(part);
      }
    }
  }

  /** Another folder may have taken the path of one that was moved or unmounted. */
  public void requirePresent() throws IOException {
    if (Files.notExists(file())) {
      throw new NoSuchFileException(file().toString());
    }
    if (!lockKey.equals(lockKey())) {
      throw new IOException("another folder has taken the place of " + path);
    }
  }

  private boolean isPresent() {
    try {
      requirePresent();
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  private Object lockKey() throws IOException {
    return Files.getAttribute(path.resolve("lock"), "fileKey");
  }

  /** In place, which needs no room and seldom waits for the file system's journal. */
  private static void probe(Path folder) throws IOException {
    try (FileChannel file = SyncedFiles.openPrivate(folder.resolve("probe"))) {
      file.write(ByteBuffer.allocate(1), 0);
      file.force(false);
    }
  }

  /** Earlier releases left these readable by all. */
  private void hideOlderFiles() {
    for (String name : List.of("checkpoint", "partial-checkpoint")) {
      try {
        Files.setPosixFilePermissions(path.resolve(name), SyncedFiles.PRIVATE_FILE);
      } catch (NoSuchFileException e) {
        // Most nodes have none.
      } catch (IOException e) {
        LOG.warn("cannot make {} private: {}", name, e.toString());
      }
    }
  }

  private void load() throws IOException {
    if (!takeLock()) {
      throw Failure.notNow("another node is using the data folder " + path);
    }
    hideOlderFiles();
    byte[] content;
    try {
      content = StateFile.read(file(), DataFolder::isUncheckedIdentity).orElse(null);
    } catch (StateFile.DamagedException _) {
      throw damaged();
    }
    if (content == null) {
      save(cluster, node, restored);
      return;
    }
    Matcher stored = parse(content);
    // A later format may have further lines.
    if (!stored.lookingAt()) {
      throw damaged();
    }
    format = Integer.parseInt(stored.group(1));
    new Hello("", Hello.reads(format) ? Hello.FORMAT : format, Integer.parseInt(stored.group(2)))
        .check("the data folder " + path, Hello.of(""), "this program");
    FormatVersion.reached(format);
    cluster = stored.group(3);
    node = stored.group(4);
    if (stored.group(5) != null) {
      restored = new Restored(stored.group(5), Long.parseLong(stored.group(6)));
    }
    stores = stored.group(7) == null;
    ancestry.load();
  }

  private static Matcher parse(byte[] identity) {
    return IDENTITY.matcher(new String(identity, StandardCharsets.ISO_8859_1));
  }

  /** A format that this release does not read is refused under its number. */
  private static boolean isUncheckedIdentity(byte[] bytes) {
    Matcher stored = parse(bytes);
    if (!stored.matches()) {
      return false;
    }
    int version = Integer.parseInt(stored.group(1));
    return version < CHECKED || !Hello.reads(version);
  }

  private Failure damaged() {
    return Failure.damaged(
        file() + " is damaged; empty the data folder, and the node will join anew");
  }

  /**
   * Notes a version that the cluster has reached. Releases that lack it refuse the folder from now
   * on, so this comes before anything of that version is written here.
   */
  public void raiseFormat(int version) {
    if (version > format) {
      saveFormat(version);
      onRaise.getAndSet(() -> {}).run();
    }
    FormatVersion.reached(version);
  }

  /** A full disk has no room for a new file, but one sector changes in place. */
  private synchronized void saveFormat(int version) {
    int raised = Math.max(format, version);
    try {
      save(raised, cluster, node, restored);
    } catch (Failure _) {
      try {
        requirePresent();
        // The file grows first, so that a loss of power leaves no new format without its check.
        StateFile.overwrite(file(), identity(format, cluster, node, restored));
        StateFile.overwrite(file(), identity(raised, cluster, node, restored));
      } catch (IOException e) {
        throw new Failure(Failure.Kind.NOT_NOW, "cannot write " + file() + ": " + e, e);
      }
      format = raised;
    }
  }

  /** Puts a write off while the folder has a format that this release cannot write. */
  void onceWritable(Runnable write) {
    if (format < FormatVersion.OLDEST) {
      onRaise.set(write);
    } else {
      write.run();
    }
  }

  private boolean takeLock() throws IOException {
    try {
      return lock.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }

  public Path path() {
    return path;
  }

  public Hello hello() {
    return hello(cluster);
  }

  /** Once the cluster has reached a version, this node works with no release that lacks it. */
  Hello hello(String inCluster) {
    return new Hello(inCluster, FormatVersion.current(), Hello.FORMAT, Hello.SCORING);
  }

  public KnownAncestry ancestry() {
    return ancestry;
  }

  /** Whether a generation is known to be no part of the history of this node's cluster. */
  public boolean disowns(long generation) {
    return generation < ClusterIds.since(cluster) || ancestry.disowns(generation);
  }

  int format() {
    return format;
  }

  public Restored restored() {
    return restored;
  }

  public String nodeId() {
    return node;
  }

  /** False for the folder of a compute node. */
  public boolean stores() {
    return stores;
  }

  /** Takes a role. A folder that a cluster may have put copies or a log in keeps its own. */
  public synchronized void assume(Member.Role role) {
    if (stores == (role == Member.Role.STORAGE)) {
      return;
    }
    if (stores && !cluster.isEmpty()) {
      throw Failure.badInput(
          ("%s is the data folder of a storage node, and may hold copies; start the node without"
                  + " `--role compute`, or take it out with `cluster remove` and empty the folder")
              .formatted(path));
    }
    stores = !stores;
    save(cluster, node, restored);
  }

  /** Refuses a node of another cluster or release. */
  public void check(Hello other, String otherName) {
    other.check(otherName, hello(), "the data folder " + path);
  }

  /** Binds the folder to the other node's cluster, unless it is bound to another. */
  public synchronized void adopt(Hello other, String otherName) {
    check(other, otherName);
    if (cluster.isEmpty() && !other.cluster().isEmpty()) {
      save(other.cluster(), node, restored);
    }
  }

  /** Passes to a cluster that a recovery has made from this folder's. */
  public synchronized void enter(String recovered) {
    if (!cluster.isEmpty() && !ClusterIds.replaces(recovered, cluster)) {
      throw Failure.badInput("cluster %s was not recovered from %s".formatted(recovered, cluster));
    }
    save(recovered, node, restored);
  }

  /** Passes to a restored cluster. See {@link Restored} for the other arguments. */
  public synchronized void restore(String newCluster, String from, long generation) {
    save(newCluster, node, new Restored(from, generation));
  }

  /** Takes a new node id, because the old one was given up or left behind. */
  synchronized void renew() {
    save(cluster, Ids.next(), restored);
    movedFrom = "";
  }

  /** The node's id before its folder was copied here, or nothing. */
  String movedFrom() {
    return movedFrom;
  }

  void movedFrom(String former) {
    movedFrom = former;
  }

  /** The usable space, or 0 if the disk does not answer. */
  long freeBytes() {
    return path.toFile().getUsableSpace();
  }

  private void save(String newCluster, String newNode, Restored origin) {
    save(format, newCluster, newNode, origin);
  }

  private byte[] identity(int version, String newCluster, String newNode, Restored origin) {
    String text =
        String.join(
            "\n",
            "format=" + version,
            "scoring=" + Hello.SCORING,
            "cluster=" + newCluster,
            "node=" + newNode + "\n");
    if (!origin.equals(Restored.NEVER)) {
      text += "restored=" + origin.from() + " " + origin.generation() + "\n";
    }
    if (!stores) {
      text += "role=compute\n";
    }
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  private void save(int version, String newCluster, String newNode, Restored origin) {
    byte[] content = identity(version, newCluster, newNode, origin);
    try {
      if (version < CHECKED) {
        // Its own release may open it again, and changes the first line in place.
        SyncedFiles.write(file(), content);
      } else {
        StateFile.write(file(), content);
      }
      SyncedFiles.sync(path.resolve(".."));
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, "cannot write " + file() + ": " + e, e);
    }
    format = version;
    cluster = newCluster;
    node = newNode;
    restored = origin;
  }

  private Path file() {
    return path.resolve("identity");
  }

  @Override
  public void close() {
    if (disk.fault() == null && isPresent()) {
      ancestry.saveSeen();
    }
    try {
      lock.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
