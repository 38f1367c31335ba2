package org.evenmatch.exchange;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.evenmatch.partition.PartitionBlock;
import org.evenmatch.partition.PartitionTransfer;
import org.evenmatch.partition.PartitionsLost;
import org.jspecify.annotations.Nullable;

/** What a reader wants from one other node, and the ways by which it may still ask. */
final class FetchRequest {
  private static final int DIRECT_TRIES = 3;

  final String node;
  final String address;
  final PartitionTransfer transfer;

  /** The addresses to call: relays, and then the node's own. */
  final ArrayDeque<String> ways;

  /** How many downloads carry it now or wait to. */
  int downloads;

  /** Whether it has been sent by a second way because the first was late. */
  boolean hedged;

  private volatile @Nullable List<List<PartitionBlock>> answer;
  private volatile @Nullable Exception problem;
  private volatile boolean refused;

  FetchRequest(String node, String address, PartitionTransfer transfer, List<String> relays) {
    this.node = node;
    this.address = address;
    this.transfer = transfer;
    ways = new ArrayDeque<>(relays);
    ways.addAll(Collections.nCopies(DIRECT_TRIES, address));
  }

  /** Each task's blocks, once they have come. */
  Optional<List<List<PartitionBlock>>> answer() {
    return Optional.ofNullable(answer);
  }

  boolean isAnswered() {
    return answer != null;
  }

  void answered(List<List<PartitionBlock>> blocks) {
    answer = blocks;
  }

  /** Notes a failure. If the node itself has {@code refused}, no other way is tried. */
  void failed(Exception cause, boolean refused) {
    problem = cause;
    if (refused) {
      this.refused = true;
    }
  }

  /** The next address to call. It throws if the last failure is final. */
  String nextWay() {
    Exception cause = problem;
    if (cause != null && (refused || ways.isEmpty())) {
      throw new PartitionsLost(node, cause);
    }
    return ways.remove();
  }
}
