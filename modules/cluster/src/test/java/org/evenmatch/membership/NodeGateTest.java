package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import org.evenmatch.metadata.Ancestry;
import org.evenmatch.rpc.AdminCalls;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NodeGateTest {
  private static final Operation<String, String> ECHO =
      new Operation<>("test.echo", String.class, String.class);
  private static final Operation<String, Rpc.Nothing> FETCH =
      new Operation<>("test.fetch", String.class, Rpc.Nothing.class);
  private static final Operation<String, String> WHO =
      new Operation<>("test.who", String.class, String.class).underAnyAddress();
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String CLUSTER = "0123456789abcdef";

  @TempDir private Path dir;
  private Credentials keys;

  @BeforeEach
  void issueKeys() {
    Issuer.create(dir.resolve("keys"), Issuer.DEFAULT_HOSTS);
    keys = Credentials.load(dir.resolve("keys"), Role.NODE);
  }

  @Test
  void aNewIdCountsOnConnectionsThatAreOpen() {
    try (DataFolder first = DataFolder.open(dir.resolve("a"));
        DataFolder second = DataFolder.open(dir.resolve("b"));
        TlsRpc a = node(first);
        TlsRpc b = node(second)) {
      assertThat(a.call(b.address(), ECHO, "x", TIMEOUT)).isEqualTo("x");
      assertThat(b.call(a.address(), ECHO, "x", TIMEOUT)).isEqualTo("x");
      String recovered = ClusterIds.recovered(CLUSTER, Ancestry.forcedAfter(0, 1));

      second.enter(recovered);
      assertThatThrownBy(() -> a.call(b.address(), ECHO, "x", TIMEOUT))
          .hasMessageContaining(recovered + ", not to " + CLUSTER);
      assertThatThrownBy(() -> b.call(a.address(), ECHO, "x", TIMEOUT))
          .hasMessageContaining(CLUSTER + ", not to " + recovered);

      assertThatThrownBy(() -> a.upload(b.address(), ECHO, "x", ByteBuffer.allocate(9), TIMEOUT))
          .hasMessageContaining("belongs to cluster");
      assertThatThrownBy(() -> a.download(b.address(), FETCH, "x", TIMEOUT).readAllBytes())
          .hasMessageContaining("belongs to cluster");

      first.enter(recovered);
      assertThat(a.call(b.address(), ECHO, "x", TIMEOUT)).isEqualTo("x");
    }
  }

  @Test
  void aCallerOfAnotherReleaseLearnsBothVersions() {
    try (DataFolder folder = DataFolder.open(dir.resolve("a"));
        TlsRpc node = node(folder)) {
      AdminCalls other = new AdminCalls(keys, new Hello("", 99, Hello.SCORING).text());

      assertThatThrownBy(() -> other.call(node.address(), ECHO, "x", TIMEOUT))
          .hasMessageContainingAll("format version " + Hello.FORMAT, "its caller has 99");
    }
  }

  @Test
  void aCallThatReachesAnotherNodeIsRefusedAndTheNextConnectsAnew() throws IOException {
    try (DataFolder folder = DataFolder.open(dir.resolve("a"));
        TlsRpc caller = node(folder);
        TlsRpc meant = node(folder);
        TlsRpc other = node(folder);
        Name name = new Name(other)) {
      meant.guard(new NodeGate(folder, name.address()));
      meant.serve(ECHO, _ -> "meant");

      assertThatThrownBy(() -> caller.call(name.address(), ECHO, "other", TIMEOUT))
          .hasMessageContaining("advertises another address");
      assertThatThrownBy(
              () ->
                  new AdminCalls(keys, Hello.of("").text()).call(name.address(), ECHO, "", TIMEOUT))
          .hasMessageContaining("advertises another address");

      name.leadsTo = meant;
      assertThat(caller.call(name.address(), ECHO, "other", TIMEOUT)).isEqualTo("meant");
    }
  }

  @Test
  void aSeedMayBeAnAliasButDoesNotStayWithTheNodeThatAnsweredFirst() throws IOException {
    try (DataFolder folder = DataFolder.open(dir.resolve("a"));
        TlsRpc caller = node(folder);
        TlsRpc first = node(folder);
        TlsRpc second = node(folder);
        Name seed = new Name(first)) {
      first.serve(WHO, _ -> "first");
      second.serve(WHO, _ -> "second");
      assertThat(caller.call(seed.address(), WHO, "", TIMEOUT)).isEqualTo("first");

      seed.leadsTo = second;
      long start = System.nanoTime();
      while (!caller.call(seed.address(), WHO, "", TIMEOUT).equals("second")) {
        assertThat(Threads.since(start)).isLessThan(TIMEOUT.multipliedBy(2));
        Threads.sleep(Duration.ofMillis(100));
      }
    }
  }

  @Test
  void aNodeDoesNotAnswerItselfAtAPortThatItOnlyListensOn() {
    try (DataFolder folder = DataFolder.open(dir.resolve("a"));
        TlsRpc mapped = node(folder)) {
      mapped.guard(new NodeGate(folder, "127.0.0.1:1"));

      assertThatThrownBy(() -> mapped.call(mapped.address(), ECHO, "x", TIMEOUT))
          .hasMessageContaining("advertises another address");
    }
  }

  /** Like a host name, it decides where new connections lead, and leaves open ones as they are. */
  private static final class Name implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

    private final ServerSocket port = new ServerSocket(0, 0, LOOPBACK);
    private volatile TlsRpc leadsTo;

    Name(TlsRpc node) throws IOException {
      leadsTo = node;
      Thread.startVirtualThread(this::forward);
    }

    String address() {
      return "127.0.0.1:" + port.getLocalPort();
    }

    private void forward() {
      try {
        while (true) {
          Socket from = port.accept();
          Socket to = new Socket(LOOPBACK, Address.parse(leadsTo.address()).port());
          Thread.startVirtualThread(() -> copy(from, to));
          Thread.startVirtualThread(() -> copy(to, from));
        }
      } catch (IOException _) {
        // The test has ended.
      }
    }

    private static void copy(Socket from, Socket to) {
      try (from;
          to) {
        from.getInputStream().transferTo(to.getOutputStream());
      } catch (IOException _) {
        // The other direction has closed both.
      }
    }

    @Override
    public void close() throws IOException {
      port.close();
    }
  }

  private TlsRpc node(DataFolder folder) {
    folder.adopt(Hello.of(CLUSTER), "the test");
    TlsRpc rpc = new TlsRpc(keys, "127.0.0.1", 0, "127.0.0.1");
    rpc.guard(new NodeGate(folder, rpc.address()));
    rpc.serve(ECHO, text -> text);
    rpc.serveDownload(FETCH, (_, out) -> out.write(1));
    return rpc;
  }
}
