package org.evenmatch.api;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.WaitingLine;

/** Keeps each source to a part of what a node has, so that the others get the rest. */
final class SourceTurns {
  /** What the requests of one source take turns at. */
  record Turns(
      WaitingLine threads,
      Semaphore loads,
      Semaphore exports,
      Semaphore searches,
      Semaphore copies) {}

  private record Used(Turns turns, int requests) {}

  private static final int COPIES = 4;

  private final RequestMemory memory;
  private final Map<String, Used> bySource = new HashMap<>();

  SourceTurns(RequestMemory memory) {
    this.memory = memory;
  }

  /** Serves a request with its source's turns. */
  void serve(String source, Consumer<Turns> request) {
    Turns turns = count(source, 1);
    try {
      request.accept(turns);
    } finally {
      count(source, -1);
    }
  }

  private synchronized Turns count(String source, int more) {
    Used used = bySource.remove(source);
    if (used == null) {
      WaitingLine threads = new WaitingLine(memory.threads() / 8);
      Semaphore copies = new Semaphore(COPIES, true);
      used =
          new Used(
              new Turns(
                  threads,
                  half(MemoryUse.LOAD),
                  half(MemoryUse.EXPORT),
                  half(MemoryUse.SEARCH),
                  copies),
              0);
    }
    if (used.requests() + more > 0) {
      bySource.put(source, new Used(used.turns(), used.requests() + more));
    }
    return used.turns();
  }

  private Semaphore half(MemoryUse use) {
    return RequestMemory.half(memory.budget(), use);
  }
}
