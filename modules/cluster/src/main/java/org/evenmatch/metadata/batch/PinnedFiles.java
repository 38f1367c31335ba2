package org.evenmatch.metadata.batch;

import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/**
 * The files of the snapshot that is pinned under an id, with their holders; none if there is none.
 */
public record PinnedFiles(String id) implements Query<PinnedFiles.Answer> {
  public record Answer(List<FileRef> files) {}

  @Override
  public Answer read(ClusterState state) {
    return new Answer(state.datasets().pinnedFiles(id, state.files()));
  }

  @Override
  public Class<Answer> answerType() {
    return Answer.class;
  }
}
