package org.evenmatch.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Wire;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class GatewayTest {
  private static final Duration LONG = Duration.ofSeconds(60);
  private static final Operation<String, String> ECHO =
      new Operation<>("echo", String.class, String.class);

  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final CompletableFuture<String> arrived = new CompletableFuture<>();
  private final CompletableFuture<String> release = new CompletableFuture<>();
  private Credentials credentials;
  private TlsRpc caller;
  private TlsRpc gateway;
  private TlsRpc server;

  @BeforeEach
  void start(@TempDir Path folder) {
    Issuer.create(folder, List.of());
    credentials = Credentials.load(folder, Role.NODE);
    caller = node(0);
    gateway = node(0);
    server = node(0);
  }

  @AfterEach
  void stop() {
    release.complete("");
    List.of(caller, gateway, server).forEach(TlsRpc::close);
    threads.shutdownNow();
  }

  @Test
  void eachCallerGetsItsOwnAnswerWhileAnotherIsHeld() throws Exception {
    Future<String> held = threads.submit(() -> echo("hold"));
    arrived.get();
    List<String> texts =
        IntStream.range(0, 100).mapToObj(i -> ("Zoë " + i).repeat(i < 3 ? 500_000 : 1)).toList();
    List<Future<String>> answers =
        texts.stream().map(text -> threads.submit(() -> echo(text))).toList();
    for (int i = 0; i < texts.size(); i++) {
      assertThat(answers.get(i).get().equals(texts.get(i))).isTrue();
    }
    assertThat(held).isNotDone();
    release.complete("late");
    assertThat(held.get()).isEqualTo("late");
  }

  @Test
  void asynchronousAnswersAndFailuresReachTheirCallers() throws Exception {
    Operation<String, String> later = new Operation<>("later", String.class, String.class);
    CountDownLatch all = new CountDownLatch(100);
    server.serveAsync(
        later,
        text -> {
          all.countDown();
          return release.thenApply(word -> text.equals("0") ? refuse() : word + text);
        });
    List<Future<String>> answers =
        IntStream.range(0, 100).mapToObj(i -> threads.submit(() -> call(later, "" + i))).toList();
    all.await();
    release.complete("late ");
    for (int i = 1; i < answers.size(); i++) {
      assertThat(answers.get(i).get()).isEqualTo("late " + i);
    }
    assertThatThrownBy(answers.getFirst()::get).cause().hasMessage("no Zoë");
    assertThat(caller.call(server.address(), later, "direct", LONG)).isEqualTo("late direct");
  }

  @Test
  void aCacheableQuestionIsAskedOnceUnlessItFails() {
    Operation<String, String> counted =
        new Operation<>("counted", String.class, String.class).cachedByGateways();
    AtomicInteger calls = new AtomicInteger();
    server.serve(counted, text -> calls.incrementAndGet() == 1 ? refuse() : text + calls);
    assertThatThrownBy(() -> call(counted, "a")).hasMessage("no Zoë");
    assertThat(Stream.of("a", "b", "a").map(text -> call(counted, text)))
        .containsExactly("a2", "b3", "a2");
  }

  @Test
  void failuresKeepTheirKindAndWords() {
    assertThatThrownBy(() -> echo("absent"))
        .hasMessage("no Zoë")
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.NOT_FOUND));
  }

  @Test
  void openCallsFailWhenTheServerDiesAndLaterOnesReachItsSuccessor() throws Exception {
    Future<String> held = threads.submit(() -> echo("hold"));
    arrived.get();
    server.close();
    server = node(Integer.parseInt(server.address().substring("127.0.0.1:".length())));
    assertThatThrownBy(held::get)
        .cause()
        .isInstanceOfSatisfying(
            Failure.class, e -> assertThat(e.kind()).isEqualTo(Failure.Kind.NOT_NOW));
    assertThat(echo("again")).isEqualTo("again");
  }

  @Test
  void repeatedBundleIsRefusedAsItsFirstReplyWasLost() {
    List<Bundle.Call> calls = List.of(new Bundle.Call(1, ECHO.name(), Wire.encode("a")));
    caller.call(server.address(), Bundle.DELIVER, Bundle.pack(new Bundle(7, 0, calls)), LONG);
    byte[] second = Bundle.pack(new Bundle(7, 1, List.of()));
    caller.call(server.address(), Bundle.DELIVER, second, LONG);
    assertThatThrownBy(() -> caller.call(server.address(), Bundle.DELIVER, second, LONG))
        .hasMessageContaining("lost");
  }

  private String echo(String text) {
    return call(ECHO, text);
  }

  private String call(Operation<String, String> operation, String text) {
    return Gateway.call(caller, gateway.address(), server.address(), operation, text, LONG);
  }

  private static String refuse() {
    throw Failure.notFound("no Zoë");
  }

  private TlsRpc node(int port) {
    TlsRpc node = new TlsRpc(credentials, "127.0.0.1", port, "127.0.0.1");
    node.serve(
        ECHO,
        text ->
            switch (text) {
              case "absent" -> refuse();
              case "hold" -> {
                arrived.complete("");
                yield release.join();
              }
              default -> text;
            });
    return node;
  }
}
