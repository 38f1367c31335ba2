package org.evenmatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.evenmatch.membership.DataFolder;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.membership.Hello;
import org.evenmatch.membership.NodeGate;
import org.evenmatch.rpc.Rpc;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restored copy has its original's credentials, node ids and file names. */
final class RestoredCopyTest {
  private static final String ORIGINAL = "0123456789abcdef";
  private static final String COPY = "fedcba9876543210";
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final byte[] CONTENT = {1, 2, 3};

  @TempDir private Path dir;

  @Test
  void aNodeNeitherStoresNorReadsNorVouchesForARestoredCopyOfItsCluster() throws IOException {
    Issuer.create(dir.resolve("keys"), Issuer.DEFAULT_HOSTS);
    FakeCluster cluster = new FakeCluster(0);
    try (DataFolder own = DataFolder.open(dir.resolve("own"));
        DataFolder other = DataFolder.open(dir.resolve("other"));
        TlsRpc node = guarded(own);
        TlsRpc caller = guarded(other);
        FileStore store =
            new FileStore(dir.resolve("store"), cluster.add("n1", node.address(), node), node)) {
      cluster.read(
          state -> {
            state.files().open("job");
            return true;
          });
      String file = store.sink("job").save(CONTENT, CONTENT.length).name();
      String at = node.address();
      List<ThrowingCallable> calls =
          List.of(
              () ->
                  caller.call(
                      at,
                      StoreOperations.INSPECT,
                      new StoreOperations.Inspect("n1", List.of(file), false),
                      LIMIT),
              () ->
                  caller.call(
                      at,
                      StoreOperations.FETCH,
                      new StoreOperations.Fetch("n1", List.of(), false),
                      LIMIT),
              () ->
                  caller.upload(
                      at,
                      StoreOperations.PUT,
                      new StoreOperations.Put("n1", "job.a", 0, new byte[0]),
                      ByteBuffer.allocate(0),
                      LIMIT),
              () -> read(caller, at, file));
      assertThat(read(caller, at, file)).isEqualTo(CONTENT);

      other.restore(COPY, ORIGINAL, 0);

      for (ThrowingCallable call : calls) {
        assertThatThrownBy(call).hasMessageContaining(ORIGINAL + ", not to " + COPY);
      }
      assertThat(dir.resolve("store/files").toFile().list()).containsExactly(file);
    }
  }

  private static byte[] read(Rpc caller, String address, String file) throws IOException {
    StoreOperations.Range range = new StoreOperations.Range("n1", file, 0, CONTENT.length);
    try (InputStream in = caller.download(address, StoreOperations.READ, range, LIMIT)) {
      return in.readAllBytes();
    }
  }

  private TlsRpc guarded(DataFolder folder) {
    folder.adopt(Hello.of(ORIGINAL), "the test");
    TlsRpc rpc =
        new TlsRpc(Credentials.load(dir.resolve("keys"), Role.NODE), "127.0.0.1", 0, "127.0.0.1");
    rpc.guard(new NodeGate(folder, rpc.address()));
    return rpc;
  }
}
