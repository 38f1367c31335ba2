package org.evenmatch.consensus;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.ratis.statemachine.SnapshotRetentionPolicy;
import org.apache.ratis.statemachine.impl.SimpleStateMachineStorage;
import org.apache.ratis.util.FileUtils;
import org.apache.ratis.util.MD5FileUtil;

/**
 * Deletes old snapshots by their names. Ratis reads all their digests first, and one damaged digest
 * would keep it from ever deleting a snapshot or a segment again.
 */
final class SnapshotFolder extends SimpleStateMachineStorage {
  @Override
  public void cleanupOldSnapshots(SnapshotRetentionPolicy policy) throws IOException {
    Path folder = getSnapshotFile(0, 0).getParentFile().toPath();
    StoredLog.snapshots(folder).stream()
        .skip(policy.getNumSnapshotsRetained())
        .map(Path::toFile)
        .forEach(
            old -> {
              FileUtils.deleteFileQuietly(MD5FileUtil.getDigestFileForFile(old));
              FileUtils.deleteFileQuietly(old);
            });
  }
}
