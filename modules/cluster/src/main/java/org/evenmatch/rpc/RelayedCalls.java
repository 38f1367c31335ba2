package org.evenmatch.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.base.Wire;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Calls to nodes that are no neighbours. Each tries its relays in turn, and then goes direct. */
final class RelayedCalls implements Calls {
  private static final Logger LOG = LoggerFactory.getLogger(RelayedCalls.class);

  /** Is answered with its request. */
  static final String ECHO = "rpc.echo";

  private static final int ECHO_BYTES = 10_000;
  private static final int WAITS_PER_ECHO = 3;
  private static final Duration ECHO_LIMIT = Duration.ofMillis(1500);

  /** A sound relay sends something six times in this time. */
  private static final Duration SILENCE = Duration.ofSeconds(3);

  /** A relay that has failed is avoided for so long. */
  private static final Duration DOUBT = Duration.ofSeconds(10);

  private final Function<String, Calls> direct;
  private final Map<String, Long> doubtedUntil = new ConcurrentHashMap<>();
  private volatile Function<String, List<String>> routes = _ -> List.of();

  RelayedCalls(Function<String, Calls> direct) {
    this.direct = direct;
  }

  void setRoutes(Function<String, List<String>> routes) {
    this.routes = routes;
  }

  List<String> relaysTo(String address) {
    List<String> relays = routes.apply(address);
    if (doubtedUntil.isEmpty()) {
      return relays;
    }
    long now = System.nanoTime();
    doubtedUntil.values().removeIf(until -> until - now < 0);
    Map<String, Long> doubted = Map.copyOf(doubtedUntil);
    return relays.stream().sorted(Comparator.comparing(doubted::containsKey)).toList();
  }

  @Override
  public byte[] call(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    try (InputStream answer = open(address, operation, request, body, idle)) {
      return answer.readAllBytes();
    } catch (IOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, address + " did not answer " + operation, e);
    }
  }

  @Override
  public InputStream open(
      String address, String operation, byte[] request, ByteBuffer body, Duration idle) {
    List<Relay.Request> one = List.of(new Relay.Request(address, request));
    long start = System.nanoTime();
    Duration left = idle;
    for (String relay : relaysTo(address)) {
      if (doubtedUntil.containsKey(relay) || body.remaining() > Relay.MAX_UPLOAD_BYTES) {
        break;
      }
      RelayedAnswers answer = null;
      try {
        answer = order(relay, operation, one, body.duplicate(), left);
        answer.next(waits -> waits % WAITS_PER_ECHO != 0 || reaches(relay, address));
        answer.awaitBytes();
        return answer;
      } catch (Failure e) {
        left = idle.minusNanos(System.nanoTime() - start);
        if (answer != null) {
          answer.close();
          if (answer.refused()) {
            throw e;
          }
          // The destination has had its time. The next call will go another way.
          if (!answer.relayFailed() && left.isNegative()) {
            doubt(relay);
            throw e;
          }
        }
        Waits.checkInterrupt();
        left = Collections.max(List.of(left, Collections.min(List.of(idle, SILENCE))));
      }
    }
    return direct.apply(address).open(address, operation, request, body, left);
  }

  /** Tells a slow handler from a dead link behind the relay, with a full packet each way. */
  private boolean reaches(String relay, String address) {
    List<Relay.Request> echo = List.of(new Relay.Request(address, new byte[ECHO_BYTES]));
    try (RelayedAnswers answer = order(relay, ECHO, echo, ByteBuffer.allocate(0), ECHO_LIMIT)) {
      answer.next();
      return answer.readAllBytes().length == ECHO_BYTES;
    } catch (IOException | Failure e) {
      return false;
    }
  }

  RelayedAnswers order(
      String relay,
      String operation,
      List<Relay.Request> requests,
      ByteBuffer body,
      Duration idle) {
    byte[] order =
        Wire.encode(new Relay.Order(operation, requests, body.remaining(), idle.toMillis()));
    Duration timeout = Collections.min(List.of(SILENCE, idle.plusSeconds(1)));
    try {
      return new RelayedAnswers(
          direct.apply(relay).open(relay, Relay.OPERATION, order, body, timeout),
          () -> doubt(relay));
    } catch (Failure e) {
      doubt(relay);
      throw e;
    }
  }

  private void doubt(String relay) {
    if (!Thread.currentThread().isInterrupted()) {
      if (doubtedUntil.put(relay, System.nanoTime() + DOUBT.toNanos()) == null) {
        LOG.info("a call through {} has failed, so that relay is avoided for now", relay);
      }
    }
  }
}
