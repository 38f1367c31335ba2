package org.evenmatch.metadata.reference;

import java.util.List;
import org.evenmatch.files.FileRef;
import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;

/** Those of some files, and of the files that they list, that no named reference keeps yet. */
public record FindUnreferenced(List<String> names) implements Query<FileRef[]> {
  @Override
  public FileRef[] read(ClusterState state) {
    return state.files().newToReferences(names).stream()
        .flatMap(name -> state.files().find(name).stream())
        .toArray(FileRef[]::new);
  }

  @Override
  public Class<FileRef[]> answerType() {
    return FileRef[].class;
  }
}
