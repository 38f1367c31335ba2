package org.evenmatch.api;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import org.evenmatch.base.MemoryUse;

/** Keeps each source's credential to a part of what a node has, so that the others get the rest. */
final class SourceTurns {
  /** What the requests of one credential take turns at. */
  record Turns(Semaphore threads, Semaphore loads, Semaphore exports, Semaphore copies) {}

  private record Used(Turns turns, int requests) {}

  private static final int COPIES = 4;

  private final RequestMemory memory;
  private final Map<String, Used> byCertificate = new HashMap<>();

  SourceTurns(RequestMemory memory) {
    this.memory = memory;
  }

  /** Serves a request with its credential's turns. */
  void serve(String certificate, Consumer<Turns> request) {
    Turns turns = count(certificate, 1);
    try {
      request.accept(turns);
    } finally {
      count(certificate, -1);
    }
  }

  private synchronized Turns count(String certificate, int more) {
    Used used = byCertificate.remove(certificate);
    if (used == null) {
      Semaphore threads = new Semaphore(memory.threads() / 8, true);
      Semaphore copies = new Semaphore(COPIES, true);
      used = new Used(new Turns(threads, half(MemoryUse.LOAD), half(MemoryUse.EXPORT), copies), 0);
    }
    if (used.requests() + more > 0) {
      byCertificate.put(certificate, new Used(used.turns(), used.requests() + more));
    }
    return used.turns();
  }

  private Semaphore half(MemoryUse use) {
    return new Semaphore(Math.max(1, memory.budget().quota(use).atOnce() / 2), true);
  }
}
