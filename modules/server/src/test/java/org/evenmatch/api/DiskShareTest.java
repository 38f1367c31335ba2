package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.commons.io.input.NullInputStream;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Member;
import org.junit.jupiter.api.Test;

class DiskShareTest {
  private static final long GIB = 1 << 30;

  @Test
  void aLibraryHoldsNoMoreThanIsLeftForAll() throws IOException {
    List<Cluster.Peer> nodes = withFree(2 * GIB, 4 * GIB, 6 * GIB);
    DiskShare.requireRoom(4 * GIB, nodes, 3);
    assertThatThrownBy(() -> DiskShare.requireRoom(4 * GIB + 1, nodes, 3))
        .hasMessageContaining("more than the 4096 MiB");
  }

  @Test
  void aNodeWithoutAFigureCountsLikeTheOthers() throws IOException {
    DiskShare.requireRoom(GIB, withFree(0, 0, 0), 3);
    DiskShare.requireRoom(GIB, withFree(GIB, 0, 0), 3);
    assertThatThrownBy(() -> DiskShare.requireRoom(2 * GIB, withFree(GIB, 0, 0), 3))
        .isInstanceOf(IOException.class);
  }

  @Test
  void anUploadBreaksOffBeforeItsEnd() {
    InputStream body = new NullInputStream(GIB);
    DiskShare bounded = new DiskShare(body, cluster(withFree(GIB)));
    bounded.addStored(Map.of("books", GIB), "maps");
    assertThatThrownBy(() -> bounded.readNBytes(1 << 20))
        .hasMessageContaining("this library would hold");
  }

  @Test
  void whatADumpReplacesDoesNotCount() throws IOException {
    DiskShare dump = new DiskShare(new NullInputStream(GIB), cluster(withFree(GIB)));
    dump.addStored(Map.of("books", 2 * GIB), "books");
    assertThat(dump.readNBytes(1 << 20)).hasSize(1 << 20);
  }

  private static Cluster cluster(List<Cluster.Peer> nodes) {
    return (Cluster)
        Proxy.newProxyInstance(
            Cluster.class.getClassLoader(),
            new Class<?>[] {Cluster.class},
            (_, method, _) -> method.getName().equals("storage") ? nodes : (Object) 0);
  }

  private static List<Cluster.Peer> withFree(long... bytes) {
    Member member = new Member("id", "name", "127.0.0.1:1", "", 1, GIB);
    return LongStream.of(bytes)
        .mapToObj(free -> new Cluster.Peer(member, "boot", true, false, false, free))
        .toList();
  }
}
