package org.evenmatch.client;

import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateExpiredException;
import java.security.cert.CertificateNotYetValidException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLSocketFactory;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;

/**
 * Finds a node that answers. A paused node accepts connections and then says nothing, so instead of
 * waiting for it the next address joins the race after a moment.
 */
final class Dialer implements AutoCloseable {
  private static final Duration HEAD_START = Duration.ofMillis(600);

  /**
   * A user who names only the node on this machine wants the bytes to stay here. Its handshakes are
   * slow while it shares one core with the client.
   */
  private static final Duration LONG_HEAD_START = Duration.ofSeconds(5);

  private static final Duration HANDSHAKE = Duration.ofSeconds(15);

  /** The most addresses tried in one go; those that fail move to the back for the next. */
  private static final int RACERS = 12;

  /** More nodes than this in trouble point to the cluster as a whole, as in an election. */
  private static final int FEW = 2;

  private record Dialed(NodeConnection connection, @Nullable IOException fault) {}

  private final SSLSocketFactory tls;
  private final List<String> addresses;
  private final Set<String> given;
  private final AddressCache learned;
  private final Set<String> suspects = new HashSet<>();
  private final List<NodeConnection> idle = new ArrayList<>();

  /** An address for each large upload that is under way. */
  private final List<String> uploading = new ArrayList<>();

  private volatile boolean connected;

  /** The id of the cluster that is meant: the given one, or else that of the first answer. */
  private volatile String cluster;

  Dialer(SSLSocketFactory tls, String cluster, AddressCache learned) {
    learned.given().forEach(NodeConnection::parse);
    this.tls = tls;
    addresses = new ArrayList<>(learned.given());
    Collections.shuffle(addresses);
    given = Set.copyOf(addresses);
    this.learned = learned;
    AddressCache.Learned earlier = learned.read();
    this.cluster = cluster.isEmpty() ? earlier.cluster() : cluster;
    if (this.cluster.equals(earlier.cluster())) {
      add(earlier.nodes());
    }
  }

  String cluster() {
    return cluster;
  }

  /** Sends a request that only the meant cluster takes, and learns from the answer. */
  ApiResponse exchange(NodeConnection connection, ApiCall call) throws IOException {
    ApiResponse response = connection.exchange(call, cluster);
    learn(connection.told());
    return response;
  }

  /** Notes more nodes, to try after those that are known. */
  private synchronized void learn(AddressCache.Learned told) {
    boolean first = cluster.isEmpty();
    if (told.cluster().isEmpty() || !(first || told.cluster().equals(cluster))) {
      return;
    }
    cluster = told.cluster();
    if (add(told.nodes()) || first) {
      learned.write(
          new AddressCache.Learned(
              cluster, told.nodes().stream().filter(node -> !given.contains(node)).toList()));
    }
  }

  private boolean add(List<String> nodes) {
    return addresses.addAll(nodes.stream().filter(node -> !addresses.contains(node)).toList());
  }

  boolean hasConnected() {
    return connected;
  }

  /** Whether another node is likely to do better than the one in use. */
  synchronized boolean hasBetter() {
    return suspects.size() < Math.min(FEW, addresses.size() - 1);
  }

  SSLSocketFactory tls() {
    return tls;
  }

  /** A connection to one of the preferred nodes if possible, or else to any. */
  NodeConnection connect(List<String> preferred, Duration limit)
      throws IOException, InterruptedException {
    List<String> order = order(preferred);
    NodeConnection kept = takeIdle(preferred.isEmpty() ? order : order.subList(0, 1));
    return kept != null ? kept : race(order.subList(0, Math.min(RACERS, order.size())), limit);
  }

  /**
   * The given node with the fewest large uploads. Bytes that are parsed where they arrive cross the
   * network once less.
   */
  synchronized String startUpload() {
    String node =
        addresses.stream()
            .filter(address -> given.contains(address) && !suspects.contains(address))
            .min(Comparator.comparingInt(address -> Collections.frequency(uploading, address)))
            .orElse(addresses.getFirst());
    uploading.add(node);
    return node;
  }

  synchronized void endUpload(String node) {
    uploading.remove(node);
  }

  /** Keeps a connection whose answer was read to its end. */
  synchronized void keep(NodeConnection connection) {
    suspects.remove(connection.address());
    if (connection.isSending()) {
      connection.close();
    } else {
      idle.add(connection);
    }
  }

  /** Tries this address last from now on. */
  synchronized void avoid(String address) {
    suspects.add(address);
    if (addresses.remove(address)) {
      addresses.add(address);
    }
    for (NodeConnection connection = takeIdle(List.of(address));
        connection != null;
        connection = takeIdle(List.of(address))) {
      connection.close();
    }
  }

  private synchronized List<String> order(List<String> preferred) {
    Set<String> order = new LinkedHashSet<>(preferred);
    order.removeAll(suspects);
    order.addAll(addresses);
    order.addAll(preferred);
    return List.copyOf(order);
  }

  private synchronized @Nullable NodeConnection takeIdle(List<String> wanted) {
    for (int i = 0; i < idle.size(); i++) {
      if (wanted.contains(idle.get(i).address())) {
        return idle.remove(i);
      }
    }
    return null;
  }

  /**
   * Whether the next address was only learned, while the latest is a given one that may yet answer.
   */
  private synchronized boolean turnsToLearned(List<String> order, int next, List<Dialed> failed) {
    String latest = order.get(next - 1);
    return next < order.size()
        && !given.contains(order.get(next))
        && given.contains(latest)
        && !suspects.contains(latest)
        && failed.isEmpty();
  }

  private NodeConnection race(List<String> order, Duration limit)
      throws IOException, InterruptedException {
    long deadline = AwakeClock.nanoTime() + limit.toNanos();
    BlockingQueue<Dialed> results = new LinkedBlockingQueue<>();
    List<NodeConnection> started = new ArrayList<>();
    List<Dialed> failed = new ArrayList<>();
    try {
      while (failed.size() < order.size()) {
        long left = deadline - AwakeClock.nanoTime();
        if (left <= 0) {
          throw new IOException("no node answers (none was reached in time)");
        }
        if (started.size() < order.size()) {
          NodeConnection connection = new NodeConnection(order.get(started.size()));
          started.add(connection);
          Thread.ofPlatform().daemon().start(() -> results.add(dial(connection)));
        }
        long headStart =
            turnsToLearned(order, started.size(), failed)
                ? Math.min(LONG_HEAD_START.toNanos(), limit.toNanos() / 2)
                : HEAD_START.toNanos();
        Dialed result = results.poll(Math.min(headStart, left), TimeUnit.NANOSECONDS);
        if (result != null && result.fault() == null) {
          connected = true;
          started.remove(result.connection());
          return result.connection();
        } else if (result != null) {
          failed.add(result);
        }
      }
    } finally {
      for (NodeConnection loser : started) {
        loser.close();
        avoid(loser.address());
      }
    }
    if (failed.stream().allMatch(result -> isForeign(result.fault()))) {
      for (Dialed result : failed) {
        for (Throwable cause = result.fault(); cause != null; cause = cause.getCause()) {
          if (cause instanceof CertificateExpiredException
              || cause instanceof CertificateNotYetValidException) {
            throw Failure.badInput(
                "the node at "
                    + result.connection().address()
                    + " cannot be trusted: "
                    + cause.getMessage());
          }
        }
      }
      throw Failure.badInput(
          "the node at "
              + order.getFirst()
              + " is not of the cluster that these credentials are for");
    }
    Dialed first = failed.getFirst();
    String cause = first.connection().explain(Objects.requireNonNull(first.fault()));
    throw new IOException("no node answers (" + cause + ")");
  }

  private Dialed dial(NodeConnection connection) {
    try {
      connection.open(tls, HANDSHAKE);
      connection.limitReads(Duration.ZERO);
      return new Dialed(connection, null);
    } catch (IOException e) {
      return new Dialed(connection, e);
    } catch (RuntimeException e) {
      return new Dialed(connection, new IOException(e));
    }
  }

  private static boolean isForeign(@Nullable Throwable fault) {
    return fault != null && (fault instanceof CertificateException || isForeign(fault.getCause()));
  }

  @Override
  public synchronized void close() {
    idle.forEach(NodeConnection::close);
    idle.clear();
  }
}
