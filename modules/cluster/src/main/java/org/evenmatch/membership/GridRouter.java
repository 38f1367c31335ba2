package org.evenmatch.membership;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Parallel;
import org.evenmatch.membership.Cluster.Peer;
import org.evenmatch.rpc.Rpc;

/**
 * Routes a node's calls along the {@link Grid}, and keeps its connections to its neighbours open.
 * Otherwise the first job of a night would have to open them.
 */
public final class GridRouter implements AutoCloseable {
  /** Longer than the pauses while a cluster starts, as each new member changes the grid. */
  private static final Duration ROUND = Duration.ofSeconds(2);

  private static final int ROUNDS_PER_CHECK = 5;
  private static final int AT_ONCE = 16;

  /** Opening connections at this pace takes about a seventh of a core. */
  private static final Duration GAP = Duration.ofMillis(25L * AT_ONCE);

  /** Small calls need connections beside those that carry an exchange. */
  private static final int CONNECTIONS_IN_A_GRID = 3;

  private record View(List<Peer> peers, Grid grid) {}

  private final String self;
  private final Rpc rpc;
  private final Supplier<List<Peer>> peers;
  private final Supplier<Collection<Peer>> others;
  private final Thread thread;
  private volatile View view;

  /** The boot at each address to which connections are kept. */
  private Map<String, String> kept = Map.of();

  private int members;
  private long rounds;

  /**
   * Starts to route and to connect.
   *
   * @param others the members outside the grid's lines that this node often calls directly
   */
  public GridRouter(
      String self, Rpc rpc, Supplier<List<Peer>> peers, Supplier<Collection<Peer>> others) {
    this.self = self;
    this.rpc = rpc;
    this.peers = peers;
    this.others = others;
    view = new View(List.of(), new Grid(self, List.of()));
    rpc.setRoutes(address -> grid().relaysTo(address));
    thread = Threads.repeat("neighbours", ROUND, this::round);
  }

  @SuppressWarnings("ReferenceEquality")
  private Grid grid() {
    List<Peer> now = peers.get();
    View last = view;
    if (last.peers != now) {
      last = new View(now, new Grid(self, now));
      view = last;
    }
    return last.grid;
  }

  private void round() {
    int before = members;
    members = peers.get().size();
    if (members != before) {
      return;
    }
    Grid grid = grid();
    Map<String, String> wanted = new HashMap<>();
    for (Collection<Peer> group : List.of(grid.neighbours(), others.get())) {
      group.forEach(peer -> wanted.put(peer.member().address(), peer.boot()));
    }
    if (wanted.equals(kept) && ++rounds % ROUNDS_PER_CHECK != 0) {
      return;
    }
    kept.forEach(
        (address, boot) -> {
          if (!boot.equals(wanted.get(address))) {
            rpc.keepOpen(address, 0);
          }
        });
    // A joining node has called the seeds, which would otherwise have every node as a peer.
    grid.distantVoters().stream()
        .map(voter -> voter.member().address())
        .filter(address -> !wanted.containsKey(address))
        .forEach(address -> rpc.keepOpen(address, 0));
    kept = wanted;
    List<String> addresses = new ArrayList<>(wanted.keySet());
    Collections.shuffle(addresses);
    int connections = Grid.isOneRow(members) ? 1 : CONNECTIONS_IN_A_GRID;
    Parallel.map(addresses, AT_ONCE, address -> keep(address, connections));
    // Neighbours have connections both ways, and one of them is enough.
    grid.neighbours().stream()
        .filter(peer -> peer.member().id().compareTo(self) < 0)
        .forEach(peer -> addresses.remove(peer.member().address()));
    addresses.forEach(rpc::keepAwake);
  }

  private boolean keep(String address, int connections) {
    try {
      if (peers.get().size() == members && rpc.keepOpen(address, connections)) {
        Threads.sleep(GAP);
      }
      return true;
    } catch (Failure e) {
      return false;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
