package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.proto.RaftProtos;
import org.junit.jupiter.api.Test;

/** Ratis's own jar is on the class path too, and must not win. */
public final class RatisPatchTest {
  @Test
  void testsRunOnThePatchedClasses() throws Exception {
    assertPatchedClassesLieBesideOurs(getClass().getClassLoader());
  }

  @Test
  void aSenderNoticesASignalThatCameBeforeItsWait() throws InterruptedException {
    StickySignal signal = new StickySignal("sender");
    signal.signal();
    signal.signal();

    assertThat(signal.await(0, TimeUnit.SECONDS)).isTrue();
    assertThat(signal.await(0, TimeUnit.SECONDS)).isFalse();
  }

  /** Loads classes as {@code java -jar} does: from the jar, and then from its manifest's path. */
  public static void assertRunsPatched(Path jar) throws Exception {
    try (var loader =
        new URLClassLoader(new URL[] {jar.toUri().toURL()}, ClassLoader.getPlatformClassLoader())) {
      assertPatchedClassesLieBesideOurs(loader);
    }
  }

  public static void assertPatchedClassesLieBesideOurs(ClassLoader loader) throws Exception {
    URL ours = origin(loader, RaftReplica.class.getName());
    assertThat(patchedClasses())
        .contains("org.apache.ratis.server.impl.RaftServerImpl")
        .allSatisfy(name -> assertThat(origin(loader, name)).as(name).isEqualTo(ours));
  }

  private static List<String> patchedClasses() throws IOException {
    String version = RaftProtos.class.getPackage().getImplementationVersion();
    return Files.readAllLines(
            Path.of("modules/cluster/src/main/patches/ratis-" + version + ".patch"))
        .stream()
        .filter(line -> line.startsWith("+++ b/"))
        .map(line -> line.substring("+++ b/".length()).replace(".java", "").replace('/', '.'))
        .toList();
  }

  private static URL origin(ClassLoader loader, String name) throws ClassNotFoundException {
    return loader.loadClass(name).getProtectionDomain().getCodeSource().getLocation();
  }
}
