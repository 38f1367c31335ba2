package org.evenmatch.metadata.file;

import java.util.List;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Command;
import org.jspecify.annotations.Nullable;

/** Notes that these nodes have a copy of the state after so many compactions and releases. */
public record MarkCheckpoint(long compactions, List<String> holders, @Nullable Long releases)
    implements Command<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    state.files().retention().markCheckpoint(compactions, holders);
    if (releases != null) {
      state.files().held().freeUpTo(releases);
    }
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
