package org.evenmatch.metadata.reference;

import org.evenmatch.metadata.ClusterState;
import org.evenmatch.metadata.Query;
import org.jspecify.annotations.Nullable;

/** The names of the dropped data sets whose publications remain, or of one such data set. */
public record DroppedButPublished(@Nullable String only) implements Query<String[]> {
  @Override
  public String[] read(ClusterState state) {
    if (only != null && state.datasets().contains(only)) {
      return new String[0];
    }
    return state
        .files()
        .named()
        .names(only == null ? CatalogueNames.PREFIX : CatalogueNames.files(only))
        .stream()
        .filter(name -> !name.equals(CatalogueNames.head(CatalogueNames.datasetOf(name))))
        .map(CatalogueNames::datasetOf)
        .distinct()
        .filter(dataset -> !state.datasets().contains(dataset))
        .toArray(String[]::new);
  }

  @Override
  public Class<String[]> answerType() {
    return String[].class;
  }
}
