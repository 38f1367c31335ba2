package org.evenmatch.metadata;

/**
 * Removes a data set, and answers whether it existed. A repeat of the key changes nothing, however
 * late a cut-off node sends it, so it spares what has been loaded since.
 */
public record DropDatasetOnce(String dataset, String key) implements KeyedCommand<Boolean> {
  @Override
  public Boolean apply(ClusterState state) {
    Boolean earlier = state.datasets().drops().get(request());
    if (earlier != null) {
      return earlier;
    }
    boolean exists = state.datasets().contains(dataset);
    state.datasets().drops().put(request(), exists);
    return exists && new DropDataset(dataset, Long.MAX_VALUE).apply(state);
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }

  @Override
  public boolean repeats(ClusterState state) {
    return state.datasets().drops().get(request()) != null;
  }

  @Override
  public void checkKey(ClusterState state) {
    state.datasets().drops().forgotten().check(request());
  }

  private String request() {
    return dataset + "/" + key;
  }
}
