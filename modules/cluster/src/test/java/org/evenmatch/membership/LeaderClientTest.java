package org.evenmatch.membership;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import org.evenmatch.rpc.Rpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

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
          new LeaderClient.LeaderHint(folder.hello(), leader, folder.ancestry().get(), "caller:1");

      assertThatThrownBy(() -> link.callOnce(leader, LeaderClient.LOCATE, hint, Duration.ZERO))
          .hasMessageContaining("on purpose");
    }
  }
}
