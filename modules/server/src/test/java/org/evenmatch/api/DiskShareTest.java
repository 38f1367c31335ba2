package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.Proxy;
import java.util.List;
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
    InputStream bounded = new DiskShare(body, Long.MAX_VALUE / 2, cluster(withFree(GIB)));
    assertThatThrownBy(() -> bounded.readNBytes(1 << 20))
        .hasMessageContaining("this library would hold");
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
