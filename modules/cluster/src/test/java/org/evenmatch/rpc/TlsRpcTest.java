package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.evenmatch.base.Failure;
import org.evenmatch.rpc.Rpc.Nothing;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TlsRpcTest {
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final Operation<String, String> ECHO =
      new Operation<>("echo", String.class, String.class);
  private static final Operation<String, String> HANG =
      new Operation<>("hang", String.class, String.class);
  private static final Operation<String, Integer> HASH =
      new Operation<>("hash", String.class, Integer.class);
  private static final Operation<Integer, Nothing> BYTES =
      new Operation<>("bytes", Integer.class, Nothing.class);
  private static final Operation<Integer, Nothing> BREAK =
      new Operation<>("break", Integer.class, Nothing.class);

  @TempDir static Path folder;
  private static TlsRpc server;
  private static TlsRpc other;

  @BeforeAll
  static void start() {
    Issuer.create(folder, List.of());
    server = node(folder);
    other = node(folder);
    server.serve(ECHO, TlsRpcTest::echo);
    server.serve(HANG, _ -> hang());
    server.serveUpload(
        HASH, (text, body) -> echo(text).length() + Arrays.hashCode(body.readAllBytes()));
    server.serveDownload(BYTES, (size, body) -> body.write(bytes(size)));
    server.serveDownload(
        BREAK,
        (size, body) -> {
          try (body) {
            body.write(bytes(size));
          }
          throw Failure.damaged("broke");
        });
    server.mount(
        new Handler.Abstract() {
          @Override
          public boolean handle(Request request, Response response, Callback callback) {
            Content.Sink.write(response, true, TlsRpc.role(request).toString(), callback);
            return true;
          }
        });
  }

  @AfterAll
  static void stop() {
    server.close();
    other.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void callsCarryAnswersAndFailures(boolean local) {
    Rpc rpc = local ? server : other;
    assertThat(rpc.call(server.address(), ECHO, "Zoë", LONG)).isEqualTo("Zoë");
    assertFails(Failure.Kind.NOT_FOUND, () -> rpc.call(server.address(), ECHO, "absent", LONG));
    assertThatThrownBy(() -> rpc.call(server.address(), ECHO, "absent", LONG)).hasMessage("no Zoë");
    assertFails(Failure.Kind.INTERNAL, () -> rpc.call(server.address(), ECHO, "bug", LONG));
    assertFails(Failure.Kind.NOT_NOW, () -> rpc.call(other.address(), ECHO, "unserved", LONG));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void bytesArriveWholeInBothDirections(boolean local) throws IOException {
    Rpc rpc = local ? server : other;
    for (int size : new int[] {0, 1, 16_384, 65_537, 5_000_001}) {
      ByteBuffer body = ByteBuffer.wrap(bytes(size));
      assertThat(rpc.upload(server.address(), HASH, "", body, LONG))
          .isEqualTo(Arrays.hashCode(bytes(size)));
      assertFails(
          Failure.Kind.NOT_FOUND, () -> rpc.upload(server.address(), HASH, "absent", body, LONG));
      try (InputStream in = rpc.download(server.address(), BYTES, size, LONG)) {
        assertThat(Arrays.equals(in.readAllBytes(), bytes(size))).isTrue();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aStreamThatBreaksOffNeverReadsAsEnded(boolean local) {
    Rpc rpc = local ? server : other;
    assertFails(Failure.Kind.DAMAGED, () -> rpc.download(server.address(), BREAK, 0, LONG));
    for (int size : new int[] {10, 65_536, 3_000_000}) {
      assertThatThrownBy(() -> rpc.download(server.address(), BREAK, size, LONG).readAllBytes())
          .isInstanceOf(Failure.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aTimeLimitOrAnInterruptEndsACall(boolean local) {
    Rpc rpc = local ? server : other;
    assertFails(
        Failure.Kind.NOT_NOW, () -> rpc.call(server.address(), HANG, "", Duration.ofMillis(50)));
    Thread.currentThread().interrupt();
    assertFails(Failure.Kind.NOT_NOW, () -> rpc.call(server.address(), HANG, "", LONG));
    assertThat(Thread.interrupted()).isTrue();
  }

  @Test
  void aPeerIsTroubledWhileACallHangsAndOnceAfterOneBreaks() throws InterruptedException {
    assertFails(
        Failure.Kind.NOT_NOW, () -> other.call(server.address(), HANG, "", Duration.ofMillis(50)));
    assertThat(other.takeTroubled()).contains(server.address());
    assertThat(other.takeTroubled()).doesNotContain(server.address());

    Thread caller =
        Thread.startVirtualThread(
            () ->
                assertFails(
                    Failure.Kind.NOT_NOW, () -> other.call(server.address(), HANG, "", LONG)));
    while (!other.takeTroubled().contains(server.address())) {
      Thread.sleep(50);
    }
    assertThat(caller.isAlive()).isTrue();
    caller.interrupt();
    caller.join();
  }

  @Test
  void longPollsDoNotHoldUpOtherCalls() throws InterruptedException {
    Operation<String, String> poll = new Operation<>("poll", String.class, String.class);
    CountDownLatch arrived = new CountDownLatch(300);
    server.serve(
        poll,
        _ -> {
          arrived.countDown();
          return hang();
        });
    try (ExecutorService callers = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int i = 0; i < 300; i++) {
        var _ = callers.submit(() -> other.call(server.address(), poll, "", LONG));
      }
      assertThat(arrived.await(1, TimeUnit.MINUTES)).isTrue();
      assertThat(other.call(server.address(), ECHO, "beat", LONG)).isEqualTo("beat");
      callers.shutdownNow();
    }
  }

  @Test
  void onlyNodesReachCallsBetweenNodes() throws IOException {
    Issuer.createForSource(folder, Credentials.load(folder, Role.CLIENT));
    for (Role role : Role.values()) {
      SSLContext context = Credentials.load(folder, role).clientContext();
      assertThat(open(context, "/v1/jobs").getInputStream()).hasContent(role.toString());
      try (TlsRpc caller =
          new TlsRpc(Credentials.load(folder, role), "127.0.0.1", 0, "127.0.0.1")) {
        if (role == Role.NODE) {
          assertThat(caller.call(server.address(), ECHO, "in", LONG)).isEqualTo("in");
        } else {
          assertFails(Failure.Kind.NOT_NOW, () -> caller.call(server.address(), ECHO, "in", LONG));
        }
      }
    }
  }

  @Test
  void strangersAreRefusedAtTheHandshake(@TempDir Path foreign) throws Exception {
    SSLContext anonymous = SSLContext.getInstance("TLS");
    TrustManager[] trust = {Credentials.load(folder, Role.CLIENT).trustNodes()};
    anonymous.init(null, trust, null);
    assertThatThrownBy(() -> open(anonymous, "/").getResponseCode())
        .isInstanceOf(IOException.class);

    Issuer.create(foreign, List.of());
    SSLContext stranger =
        Credentials.load(
                Credentials.authority(folder),
                Role.NODE.certificate(foreign),
                Role.NODE.key(foreign))
            .clientContext();
    assertThatThrownBy(() -> open(stranger, "/").getResponseCode()).isInstanceOf(IOException.class);

    try (TlsRpc impostor = node(foreign)) {
      impostor.serve(ECHO, text -> text);
      assertThatThrownBy(() -> other.call(impostor.address(), ECHO, "", LONG))
          .hasMessageContaining("from another cluster");
    }
  }

  @Test
  void sourcePassesTheHandshakeOnlyWithAClientsSignature(@TempDir Path own) throws Exception {
    Issuer.createForSource(own, Credentials.load(folder, Role.CLIENT));
    Credentials source = Credentials.load(own, Role.SOURCE);
    Credentials client = Credentials.load(folder, Role.CLIENT);
    Credentials reader = Credentials.load(folder, Role.READ_ONLY);
    assertThat(open(signedBy(own, client, client), "/").getInputStream()).hasContent("source");
    for (SSLContext forged :
        List.of(
            signedBy(own, source),
            signedBy(own, source, client),
            signedBy(own, source, source),
            signedBy(own, reader, reader))) {
      assertThatThrownBy(() -> open(forged, "/").getResponseCode()).isInstanceOf(IOException.class);
    }
  }

  /** Signs a folder's source certificate anew, and appends the certificates of others. */
  private static SSLContext signedBy(Path own, Credentials signer, Credentials... appended)
      throws Exception {
    var old = Credentials.load(own, Role.SOURCE).keyManager().getCertificateChain("")[0];
    var signature =
        new JcaContentSignerBuilder("SHA256withECDSA").build(signer.keyManager().getPrivateKey(""));
    try (var out = new JcaPEMWriter(Files.newBufferedWriter(Role.SOURCE.certificate(own)))) {
      out.writeObject(
          new JcaX509v3CertificateBuilder(
                  signer.keyManager().getCertificateChain("")[0],
                  old.getSerialNumber(),
                  old.getNotBefore(),
                  old.getNotAfter(),
                  old.getSubjectX500Principal(),
                  old.getPublicKey())
              .build(signature));
      for (Credentials other : appended) {
        for (var certificate : other.keyManager().getCertificateChain("")) {
          out.writeObject(certificate);
        }
      }
    }
    return Credentials.load(own, Role.SOURCE).clientContext();
  }

  @Test
  void aClientCannotPoseAsANode() {
    Credentials client = Credentials.load(folder, Role.CLIENT);
    try (TlsRpc impostor = new TlsRpc(client, "127.0.0.1", 0, "127.0.0.1")) {
      impostor.serve(ECHO, text -> text);
      assertFails(Failure.Kind.NOT_NOW, () -> other.call(impostor.address(), ECHO, "", LONG));
    }
  }

  @Test
  void anOversizedRequestIsRefusedUnread() throws IOException {
    try (Socket plain = new Socket(InetAddress.getLoopbackAddress(), port(server))) {
      plain.getOutputStream().write(Protocol.PREFACE);
      Socket secure =
          Credentials.load(folder, Role.NODE)
              .clientContext()
              .getSocketFactory()
              .createSocket(plain, "localhost", port(server), true);
      DataOutputStream out = new DataOutputStream(secure.getOutputStream());
      out.writeUTF(ECHO.name());
      out.writeInt(2_000_000_000);
      out.writeInt(0);
      DataInputStream in = new DataInputStream(secure.getInputStream());
      assertThat(in.readInt()).isEqualTo(Protocol.FAILED);
      assertThat(Protocol.readFailure(in)).hasMessageContaining("outside the limits");
    }
  }

  @Test
  void aStoppedPeerRefusesAndARestartedOneAnswersAtOnce() {
    TlsRpc first = node(folder);
    first.serve(ECHO, _ -> "first");
    assertThat(other.call(first.address(), ECHO, "", LONG)).isEqualTo("first");
    first.close();
    Credentials credentials = Credentials.load(folder, Role.NODE);
    try (TlsRpc second = new TlsRpc(credentials, "127.0.0.1", port(first), "127.0.0.1")) {
      second.serve(ECHO, _ -> "second");
      assertThat(other.call(first.address(), ECHO, "", LONG)).isEqualTo("second");
    }
    assertThatThrownBy(() -> other.call(first.address(), ECHO, "", LONG))
        .hasCauseInstanceOf(ConnectException.class);
  }

  @Test
  void anAbandonedDownloadLeavesNothingForTheNextCall() throws IOException {
    for (int taken : new int[] {0, 1, 299_999, 300_000}) {
      try (InputStream in = other.download(server.address(), BYTES, 300_000, LONG)) {
        assertThat(in.readNBytes(taken)).isEqualTo(Arrays.copyOf(bytes(300_000), taken));
      }
      assertThat(other.call(server.address(), ECHO, "next", LONG)).isEqualTo("next");
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {Protocol.PREFACE, WebServer.TLS_HANDSHAKE})
  void unfinishedHandshakesAreClosedAtABoundAndCallsGoOn(int first) throws IOException {
    try (TlsRpc node =
        new TlsRpc(
            Credentials.load(folder, Role.NODE),
            "127.0.0.1",
            0,
            "127.0.0.1",
            new Handshakes(4, LONG))) {
      node.serve(ECHO, TlsRpcTest::echo);
      node.mount(new Handler.Sequence());
      Strangers.assertFirstIsClosed(node.address(), 5, (byte) first);
      assertThat(other.call(node.address(), ECHO, "a", LONG)).isEqualTo(echo("a"));
    }
  }

  @Test
  void aHandlerThatRunsOutOfMemoryOnlyFailsItsCall() {
    Operation<String, String> greedy = new Operation<>("greedy", String.class, String.class);
    server.serve(
        greedy,
        _ -> {
          throw new OutOfMemoryError("Java heap space");
        });
    assertThatThrownBy(() -> other.call(server.address(), greedy, "", LONG))
        .hasMessageContaining("greedy failed: java.lang.OutOfMemoryError");
  }

  private static int port(TlsRpc node) {
    return URI.create("//" + node.address()).getPort();
  }

  private static TlsRpc node(Path credentials) {
    return new TlsRpc(Credentials.load(credentials, Role.NODE), "127.0.0.1", 0, "127.0.0.1");
  }

  private static HttpsURLConnection open(SSLContext context, String path) throws IOException {
    HttpsURLConnection connection =
        (HttpsURLConnection)
            URI.create("https://" + server.address() + path).toURL().openConnection();
    connection.setSSLSocketFactory(context.getSocketFactory());
    return connection;
  }

  private static void assertFails(Failure.Kind kind, ThrowingCallable call) {
    assertThatThrownBy(call)
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.kind()).as("%s", e).isEqualTo(kind));
  }

  private static String echo(String text) {
    return switch (text) {
      case "absent" -> throw Failure.notFound("no Zoë");
      case "bug" -> throw new IllegalStateException("planted by the test");
      default -> text;
    };
  }

  private static String hang() {
    try {
      Thread.sleep(LONG.multipliedBy(2));
      return "";
    } catch (InterruptedException e) {
      throw Failure.interrupted(e);
    }
  }

  private static byte[] bytes(int size) {
    byte[] bytes = new byte[size];
    new Random(size).nextBytes(bytes);
    return bytes;
  }
}
