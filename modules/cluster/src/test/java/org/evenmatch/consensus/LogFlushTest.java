package org.evenmatch.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class LogFlushTest {
  /** Entry 4 is synced at first, and one more from the third look on. */
  @ParameterizedTest
  @CsvSource({"5, 1", "9, 3"})
  void itWaitsUntilALogWithUnsyncedEntriesSyncsOne(long next, int expectedLooks) {
    AtomicInteger looks = new AtomicInteger();
    RaftLog log =
        (RaftLog)
            Proxy.newProxyInstance(
                RaftLog.class.getClassLoader(),
                new Class<?>[] {RaftLog.class},
                (_, method, _) ->
                    method.getName().equals("getNextIndex") ? next : looks.get() < 3 ? 4L : 5L);

    LogFlush.await(log, () -> looks.incrementAndGet() > 0);

    assertThat(looks).hasValue(expectedLooks);
  }
}
