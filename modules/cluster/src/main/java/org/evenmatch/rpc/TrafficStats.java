package org.evenmatch.rpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** How much a node has sent, and when it last had a call to or from each other node. */
final class TrafficStats {
  /** Ends the host and port in an address at which a node calls itself. */
  static final char ALIAS = '#';

  private final AtomicLong sent = new AtomicLong();
  private final Map<String, Long> lastCall = new ConcurrentHashMap<>();

  /**
   * Notes a call with a peer, and the bytes sent in it. Callers that are no nodes have no address.
   */
  void count(String address, long bytes) {
    if (!address.isEmpty() && address.indexOf(ALIAS) < 0) {
      sent.addAndGet(bytes);
      lastCall.put(address, System.nanoTime());
    }
  }

  long bytesSent() {
    return sent.get();
  }

  int peersSince(long nanoTime) {
    return (int) lastCall.values().stream().filter(last -> last - nanoTime >= 0).count();
  }
}
