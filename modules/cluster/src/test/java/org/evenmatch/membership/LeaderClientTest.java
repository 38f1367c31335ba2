package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.InstanceOfAssertFactories.STRING;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.evenmatch.base.Failure;
import org.evenmatch.rpc.LoopbackRpc;
import org.evenmatch.rpc.Operation;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

final class LeaderClientTest {
  @Test
  @Timeout(30)
  void callEndsIfItsThreadDiesOfAnError(@TempDir Path dir) {
    Object rpc =
        Proxy.newProxyInstance(
            Rpc.class.getClassLoader(),
            new Class<?>[] {Rpc.class},
            (_, method, _) -> {
              if (method.getName().equals("call")) {
                throw new StackOverflowError("on purpose");
              }
              return true;
            });
    try (DataFolder folder = DataFolder.open(dir)) {
      LeaderClient link = new LeaderClient((Rpc) rpc, folder);
      LeaderRef leader = new LeaderRef(1, 1, "leader:1");
      LeaderClient.LeaderHint hint =
          new LeaderClient.LeaderHint(
              folder.hello(), leader, folder.ancestry().get(), "caller:1", Set.of());

      assertThatThrownBy(() -> link.callOnce(leader, LeaderClient.LOCATE, hint, Duration.ZERO))
          .hasMessageContaining("on purpose");
    }
  }

  /** How release 0.4.0 looks for its leader. */
  record EarlierHint(Hello hello, LeaderRef leader) {
    static final Operation<EarlierHint, EarlierHint> LOCATE =
        new Operation<>("cluster.locate", EarlierHint.class, EarlierHint.class);
  }

  @Test
  @Timeout(30)
  void nodesOfTwoReleasesLearnEachOthersVersions(@TempDir Path dir) {
    LoopbackRpc.Network network = new LoopbackRpc.Network();
    LeaderRef leader = new LeaderRef(1, 1, "old:1");
    EarlierHint earlier = new EarlierHint(new Hello("c", 4, 1), leader);
    Rpc old = network.node("old:1");
    old.serve(EarlierHint.LOCATE, _ -> earlier);
    try (DataFolder folder = DataFolder.open(dir)) {
      LeaderClient link = new LeaderClient(network.node("new:1"), folder);
      CompletableFuture<Failure> refusal = new CompletableFuture<>();

      link.ask("old:1", refusal::complete);

      assertThat(Threads.get(refusal))
          .hasMessageContainingAll("old:1 has format version 4", "has " + Hello.FORMAT);
      link.learn(leader);
      assertThat(old.call("new:1", EarlierHint.LOCATE, earlier, Duration.ZERO))
          .isEqualTo(new EarlierHint(folder.hello(), leader));
    }
  }

  @Test
  @Timeout(30)
  void aLeaderNamesTheVersionOfAMemberThatAnUpgradeMissed(@TempDir Path dir) {
    LoopbackRpc.Network network = new LoopbackRpc.Network();
    EarlierHint earlier = new EarlierHint(new Hello("c", 4, 1), LeaderRef.NONE);
    network.node("old:1").serve(EarlierHint.LOCATE, _ -> earlier);
    CompletableFuture<String> warning = new CompletableFuture<>();
    AppenderBase<ILoggingEvent> log =
        new AppenderBase<>() {
          @Override
          protected void append(ILoggingEvent event) {
            warning.complete(event.getLevel() + " " + event.getFormattedMessage());
          }
        };
    Logger logger = (Logger) LoggerFactory.getLogger(ReleaseCheck.class);
    log.start();
    logger.addAppender(log);
    try (DataFolder folder = DataFolder.open(dir)) {
      LeaderClient link = new LeaderClient(network.node("new:1"), folder);
      link.learn(new LeaderRef(2, 1, "new:1"));

      link.announce("old:1", () -> {});

      assertThat(warning)
          .succeedsWithin(Duration.ofSeconds(20), STRING)
          .contains("WARN", "old:1 has format version 4");
    } finally {
      logger.detachAppender(log);
    }
  }
}
