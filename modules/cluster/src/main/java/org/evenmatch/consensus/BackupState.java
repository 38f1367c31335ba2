package org.evenmatch.consensus;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import java.io.IOException;
import java.io.InputStream;
import java.util.Collection;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Failure;
import org.evenmatch.base.FrameParts;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Member;
import org.evenmatch.metadata.MemberTable;

/**
 * Reads a backup's state, if it fits this cluster. A full cluster is over its {@link StateLimit},
 * as it measures only now and then, and still takes commits and removals. So a state that nodes no
 * larger than these have held may be that much larger.
 */
public final class BackupState {
  static final int OVERSHOOT = 2;

  @JsonIgnoreProperties(ignoreUnknown = true)
  private record Origin(MemberTable members) {}

  private BackupState() {}

  /** Throws BAD_INPUT if it is too large, or no state. */
  public static ClusterState read(InputStream encoded, Collection<Member> members)
      throws IOException {
    long limit = StateLimit.bytesFor(members);
    FrameParts frame = FrameParts.read(encoded, limit);
    try (InputStream plain = frame.open()) {
      long bytes =
          frame.bytes() > limit ? Long.MAX_VALUE : IOUtils.skip(plain, OVERSHOOT * limit + 1);
      if (bytes <= limit
          || (bytes <= OVERSHOOT * limit
              && StateLimit.bytesFor(frame.decode(Origin.class).members().all()) <= limit)) {
        return frame.decode(ClusterState.class);
      }
    } catch (IOException | RuntimeException e) {
      throw new Failure(Failure.Kind.BAD_INPUT, "this is not the state of a backup", e);
    }
    throw Failure.badInput(
        "the backup's metadata is over this cluster's limit of %d MiB; give the nodes more --memory"
            .formatted(limit >> 20));
  }
}
