package org.apache.ratis.server.raftlog.segmented;

import java.lang.reflect.Field;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.util.DataBlockingQueue;

/** Holds up a log, as a slow disk does. Its tasks and segments are private to this package. */
public final class SlowDisk {
  private SlowDisk() {}

  /** Nothing that the log is given from now on reaches the disk before {@code end}. */
  public static void stall(RaftLog log, CompletableFuture<?> end) {
    @SuppressWarnings("unchecked")
    var tasks =
        (DataBlockingQueue<SegmentedRaftLog.Task>) field(field(log, "fileLogWorker"), "queue");
    tasks.offer(
        new SegmentedRaftLog.Task() {
          @Override
          void execute() {
            end.join();
          }

          @Override
          long getEndIndex() {
            return 0;
          }
        });
  }

  /** Makes the log read this entry from the disk. That waits for the lock that is returned. */
  public static Object evict(RaftLog log, long index) {
    LogSegment segment = ((SegmentedRaftLog) log).getRaftLogCache().getSegment(index);
    segment.evictCache();
    return segment;
  }

  private static Object field(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Ratis has changed", e);
    }
  }
}
