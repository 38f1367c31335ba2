package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.membership.Threads;
import org.evenmatch.rpc.Rpc.Nothing;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class RelayTest {
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final Operation<String, Integer> HASH =
      new Operation<>("hash", String.class, Integer.class).viaRelays();

  /** A negative size breaks off after so many bytes. */
  private static final Operation<Integer, Nothing> BYTES =
      new Operation<>("bytes", Integer.class, Nothing.class).viaRelays();

  @TempDir static Path folder;
  private final List<TlsRpc> nodes = new ArrayList<>();
  private final AtomicInteger handled = new AtomicInteger();
  private final long start = System.nanoTime();
  private TlsRpc caller;
  private TlsRpc first;
  private TlsRpc second;
  private TlsRpc target;

  @BeforeAll
  static void issue() {
    Issuer.create(folder, List.of());
  }

  @BeforeEach
  void startNodes() {
    caller = node();
    first = node();
    second = node();
    target = node();
    caller.setRoutes(
        address ->
            address.equals(target.address())
                ? List.of(first.address(), second.address())
                : List.of());
  }

  @AfterEach
  void stopNodes() {
    nodes.forEach(TlsRpc::close);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 16 << 10, 256 << 10, (3 << 20) + 1})
  void carriesUploadsAndDownloadsWithoutAnotherPeer(int size) throws IOException {
    assertThat(hash("", size)).isEqualTo(Arrays.hashCode(bytes(size)));
    try (InputStream in = caller.download(target.address(), BYTES, size, LONG)) {
      assertThat(in.readAllBytes()).isEqualTo(bytes(size));
    }
    assertThat(peers()).containsExactly(1, 2, 0, 1);
    assertThat(caller.peersSince(System.nanoTime())).isZero();
  }

  @Test
  void anUploadThatNoRelayHoldsGoesDirect() {
    int size = Relay.MAX_UPLOAD_BYTES + 1;
    assertThat(hash("", size)).isEqualTo(Arrays.hashCode(bytes(size)));
    assertThat(peers()).containsExactly(1, 0, 0, 1);
  }

  @Test
  void aHandlersFailureKeepsItsKindAndIsNotRepeated() {
    assertThatThrownBy(() -> hash("refuse", 10))
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.NOT_FOUND))
        .hasMessage("refused");
    assertThat(handled).hasValue(1);
  }

  @Test
  void aSlowHandlerIsNotTakenForASilentRelay() {
    assertThat(hash("slowly", 10)).isEqualTo(Arrays.hashCode(bytes(10)));
    assertThat(handled).hasValue(1);
  }

  @Test
  void aSilentRelayIsPassedOverAndThenTriedLast() {
    first.handlers.add(Relay.OPERATION, (_, _, _) -> Threads.sleep(Duration.ofHours(1)));
    assertThat(hash("", 10)).isEqualTo(Arrays.hashCode(bytes(10)));
    assertThat(caller.relaysTo(target.address()))
        .containsExactly(second.address(), first.address());
  }

  @Test
  void aRelayWhoseOwnCallsHangIsPassedOverAndThenAvoided() throws IOException {
    try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
      String nowhere = "127.0.0.1:" + silent.getLocalPort();
      Relay relay = new Relay(first::direct);
      AtomicInteger orders = new AtomicInteger();
      first.handlers.add(
          Relay.OPERATION,
          (request, in, out) -> {
            orders.incrementAndGet();
            Relay.Order order = Wire.decode(request, Relay.Order.class);
            List<Relay.Request> lost = List.of(new Relay.Request(nowhere, new byte[0]));
            relay.handle(
                Wire.encode(new Relay.Order(order.operation(), lost, 0, order.idleMillis())),
                in,
                out);
          });
      caller.setRoutes(_ -> List.of(first.address()));
      Duration never = Duration.ofHours(1);
      for (int call = 0; call < 2; call++) {
        assertThat(caller.call(target.address(), HASH, "", never)).isEqualTo(1);
        assertThat(orders).as("the call and an echo").hasValue(2);
      }
    }
  }

  @Test
  void withoutAnyRelayACallGoesDirect() {
    first.close();
    second.close();
    assertThat(hash("", 10)).isEqualTo(Arrays.hashCode(bytes(10)));
  }

  @Test
  void aDeadDestinationIsNotHeldAgainstItsRelays() {
    target.close();
    assertThatThrownBy(() -> hash("", 10)).hasMessageContaining(target.address());
    assertThat(caller.relaysTo(target.address()))
        .containsExactly(first.address(), second.address());
  }

  @Test
  void answersThatFailOrAreLeftUnreadDoNotSpoilTheOthers() throws IOException {
    TlsRpc dead = node();
    dead.close();
    Random random = new Random(1);
    List<Rpc.Addressed<Integer>> requests = new ArrayList<>();
    for (int i = 0; i < 40; i++) {
      TlsRpc node = i % 10 == 1 ? dead : List.of(target, second, first).get(i % 3);
      int size = 1 + random.nextInt(i % 4 == 0 ? 600_000 : 20_000);
      requests.add(new Rpc.Addressed<>(node.address(), i % 10 == 2 ? -size : size));
    }
    Map<Integer, String> outcomes = new TreeMap<>();
    try (RelayedAnswers answers = caller.downloadAll(first.address(), BYTES, requests, LONG)) {
      while (outcomes.size() < requests.size()) {
        int i = answers.next();
        int wanted = i % 10 == 3 ? 1 : Integer.MAX_VALUE;
        try {
          byte[] whole = bytes(Math.abs(requests.get(i).request()));
          assertThat(answers.readNBytes(wanted))
              .isEqualTo(Arrays.copyOf(whole, Math.min(wanted, whole.length)));
          outcomes.put(i, "read");
        } catch (Failure e) {
          outcomes.put(i, answers.refused() ? "refused" : "unreached");
        }
      }
    }
    assertThat(outcomes.values())
        .containsExactlyElementsOf(
            IntStream.range(0, 40)
                .mapToObj(i -> i % 10 == 1 ? "unreached" : i % 10 == 2 ? "refused" : "read")
                .toList());
  }

  @Test
  void aReaderThatKnowsTheLengthKeepsItsConnection() throws IOException {
    for (int size : new int[] {10, 25_000, 256 << 10}) {
      try (InputStream in = caller.download(target.address(), BYTES, size, LONG)) {
        assertThat(in.readNBytes(size)).hasSize(size);
      }
    }
    assertThat(caller.keepOpen(first.address(), 1)).isFalse();
  }

  @Test
  void keepsConnectionsOpenAndClosesThem() {
    assertThat(caller.keepOpen(first.address(), 2)).isTrue();
    assertThat(caller.keepOpen(first.address(), 2)).isFalse();
    caller.keepOpen(first.address(), 0);
    assertThat(caller.keepOpen(first.address(), 1)).isTrue();
  }

  private int hash(String how, int size) {
    return caller.upload(target.address(), HASH, how, ByteBuffer.wrap(bytes(size)), LONG);
  }

  private List<Integer> peers() {
    return nodes.stream().map(node -> node.peersSince(start)).toList();
  }

  private TlsRpc node() {
    TlsRpc node = new TlsRpc(Credentials.load(folder, Role.NODE), "127.0.0.1", 0, "127.0.0.1");
    nodes.add(node);
    node.serveUpload(
        HASH,
        (how, body) -> {
          handled.incrementAndGet();
          if (how.equals("refuse")) {
            throw Failure.notFound("refused");
          }
          Threads.sleep(Duration.ofMillis(how.equals("slowly") ? 4000 : 0));
          return Arrays.hashCode(body.readAllBytes());
        });
    node.serveDownload(
        BYTES,
        (size, body) -> {
          body.write(bytes(Math.abs(size)));
          if (size < 0) {
            throw Failure.damaged("it broke");
          }
        });
    return node;
  }

  private static byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
