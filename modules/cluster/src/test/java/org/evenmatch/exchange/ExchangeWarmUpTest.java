package org.evenmatch.exchange;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.evenmatch.partition.PartitionStore;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ExchangeWarmUpTest {
  @Test
  void usesThePortAndLeavesNoTrace(@TempDir Path folder) {
    Issuer.create(folder, List.of());
    long start = System.nanoTime();
    try (TlsRpc rpc =
        new TlsRpc(Credentials.load(folder, Role.NODE), "127.0.0.1", 0, "elsewhere")) {
      PartitionStore store = new PartitionStore("a", folder.resolve("scratch"), 1 << 30);
      new ExchangeService("a", rpc, Optional::of, store);
      try (ExchangeWarmUp warmUp = new ExchangeWarmUp(rpc, store, () -> 300)) {
        warmUp.run(1);
        assertThat(rpc.keepOpen(rpc.alias(0), 1)).as("a connection had to be opened").isFalse();
      }
      assertThat(store.heapUsed()).isZero();
      assertThat(rpc.bytesSent()).isZero();
      assertThat(rpc.peersSince(start)).isZero();
    }
  }
}
