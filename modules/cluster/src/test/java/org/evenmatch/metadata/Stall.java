package org.evenmatch.metadata;

import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** A command that takes as long as a test wants, each time that it is applied in this process. */
public record Stall(String id) implements Command<Boolean> {
  private static final Map<String, Runnable> WORK = new ConcurrentHashMap<>();

  public static Stall doing(Runnable work) {
    Stall stall = new Stall(UUID.randomUUID().toString());
    WORK.put(stall.id, work);
    return stall;
  }

  @Override
  public Boolean apply(ClusterState state) {
    WORK.get(id).run();
    return true;
  }

  @Override
  public Class<Boolean> answerType() {
    return Boolean.class;
  }
}
