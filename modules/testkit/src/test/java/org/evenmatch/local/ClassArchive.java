package org.evenmatch.local;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.rpc.FreePorts;

/**
 * The classes that commands and nodes load, as a class data sharing archive. It saves the tests'
 * short-lived processes a third of their time, and is made once for each build.
 */
final class ClassArchive {
  private static final Path FOLDER = Path.of("modules/testkit/target/archive").toAbsolutePath();

  private static final Map<Boolean, List<String>> IS_JAR =
      Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
          .collect(Collectors.partitioningBy(entry -> entry.endsWith(".jar")));
  private static final String JARS = String.join(File.pathSeparator, IS_JAR.get(true));

  /** An archive holds no folders, and its jars must come first. */
  static final String CLASS_PATH =
      JARS + File.pathSeparator + String.join(File.pathSeparator, IS_JAR.get(false));

  private ClassArchive() {}

  /**
   * The JVM's options, if the archive is ready. Making it pays only for many tests, so the first
   * fork leaves that to the others, and nobody waits for it.
   */
  static Optional<List<String>> options() {
    if (!IS_JAR.get(false).stream().allMatch(folder -> folder.contains("testkit"))) {
      return Optional.empty();
    }
    List<String> build =
        IS_JAR.get(true).stream().map(jar -> jar + new File(jar).lastModified()).toList();
    Path archive = FOLDER.resolve(Integer.toHexString(build.hashCode()) + ".jsa");
    if (Files.notExists(archive) && Integer.getInteger("evenmatch.fork", 1) > 1) {
      tryToMake(archive);
    }

    // The JVM would remark on standard output that the options differ from the archive's.
    return Optional.of(List.of("-XX:SharedArchiveFile=" + archive, "-Xlog:cds*=off,aot*=off"))
        .filter(_ -> Files.exists(archive));
  }

  private static synchronized void tryToMake(Path archive) {
    Path lockFile = FOLDER.resolveSibling("archive.lock");
    try (FileChannel channel =
            FileChannel.open(lockFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        FileLock lock = channel.tryLock()) {
      if (lock != null && Files.notExists(archive)) {
        TestCluster.system("rm", "-rf", FOLDER.toString());
        Path classes = Files.write(FOLDER.resolve("classes"), rehearse());
        Path draft = FOLDER.resolve("draft");
        TestCluster.system(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xshare:dump",
            "-Xlog:disable",
            "--enable-native-access=ALL-UNNAMED",
            "-XX:SharedClassListFile=" + classes,
            "-XX:SharedArchiveFile=" + draft,
            "--class-path=" + JARS);
        Files.move(draft, archive, StandardCopyOption.ATOMIC_MOVE);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs a job on a cluster, and lists what its processes have loaded. */
  private static Set<String> rehearse() throws IOException {
    Path lists = Files.createDirectories(FOLDER.resolve("lists"));
    Files.writeString(FOLDER.resolve("d.csv"), "id,title\na,Emma\nb,Emma\n");
    Files.writeString(FOLDER.resolve("job.yaml"), "{dataset: d, blocking: [[title]]}");
    try (TestCluster cluster = new TestCluster(FOLDER)) {
      cluster.shareCores(List.of("-XX:DumpLoadedClassList=" + lists.resolve("%p")));
      String port = "--base-port=" + FreePorts.find(6);
      cluster
          .cluster("start", "--nodes=1", "--tolerate=0", "--threads=1", "--memory=512m", port)
          .ok();
      cluster.run("load", "d", "d.csv").ok();
      cluster.run("entities", cluster.run("run", "job.yaml").ok().strip()).ok();
      cluster.status();
      cluster.cluster("stop").ok();
    }
    Set<String> classes = new LinkedHashSet<>();
    try (Stream<Path> files = Files.list(lists)) {
      for (Path list : files.toList()) {
        // With a signed library in the archive, every start would check its signature.
        Files.readAllLines(list).stream()
            .filter(line -> !line.matches("(#|@cp).*|.*(source:|bouncycastle).*"))
            .forEach(line -> classes.add(line.replaceFirst(" id: .*", "")));
      }
    }
    return classes;
  }
}
