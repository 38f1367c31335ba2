package org.evenmatch.metadata;

/** Refuses a {@link KeyedCommand} whose key served another request, or one that is forgotten. */
public record UnlessKeyUsed<R>(Command<R> change) implements KeyedCommand<R> {
  @Override
  public R apply(ClusterState state) {
    if (!repeats(state)) {
      checkKey(state);
    }
    return change.apply(state);
  }

  @Override
  public boolean repeats(ClusterState state) {
    return ((KeyedCommand<R>) change).repeats(state);
  }

  @Override
  public void checkKey(ClusterState state) {
    ((KeyedCommand<R>) change).checkKey(state);
  }

  @Override
  public boolean grows() {
    return change.grows();
  }

  @Override
  public Class<R> answerType() {
    return change.answerType();
  }
}
