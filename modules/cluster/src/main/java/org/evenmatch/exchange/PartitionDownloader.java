package org.evenmatch.exchange;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.evenmatch.partition.PartitionSet;
import org.evenmatch.partition.PartitionTransfer;
import org.evenmatch.partition.PartitionsLost;
import org.evenmatch.rpc.RelayedAnswers;
import org.evenmatch.rpc.Rpc;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the answers to a reader's requests. A relay has one download at a time, for some of them.
 * What a download fails to bring goes by its next way, and what it brings late goes by both.
 */
final class PartitionDownloader {
  private static final Logger LOG = LoggerFactory.getLogger(PartitionDownloader.class);

  /** Long, as a busy core is slow to answer. The scheduler ends fetches from dead nodes sooner. */
  private static final Duration IDLE = Duration.ofSeconds(20);

  private static final int DIRECT_AT_ONCE = 8;

  /**
   * The bytes that a reader has on their way where there are relays. More would only wait in the
   * nodes' queues, and every small call would wait behind them.
   */
  private static final long WINDOW_BYTES = 4 << 20;

  /** So many relays share the window. */
  private static final int WINDOW_PARTS = 8;

  /** So many downloads may be open however large their answers are. */
  private static final int LEAST_AT_ONCE = 3;

  /** Stands for an answer's size until one has come. */
  private static final long GUESSED_BYTES = 256 << 10;

  private static final long CHECK_MILLIS = 250;

  /** No download is late before this time, and all are when no byte has come for so long. */
  private static final long TIMEOUT_NANOS = Duration.ofMillis(1500).toNanos();

  /** A relay is late when it takes so many times as long as the others did. */
  private static final int LAG_FACTOR = 3;

  private static final int MANY_SOURCES = 32;
  private static final int FEW_SOURCES = 3;

  /**
   * A source is late this long after all others, or after a third of their time if that is more.
   */
  private static final long LATE_SOURCE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final int LATE_SOURCE_SHARE = 3;

  /** A call to a node for its own answer, or to a relay for some others'. */
  private final class Download {
    final String address;
    final List<FetchRequest> requests;
    final long madeAt = System.nanoTime();
    boolean late;

    Download(String address, List<FetchRequest> requests) {
      this.address = address;
      this.requests = requests;
    }

    boolean isDirect() {
      return address.equals(requests.getFirst().address);
    }

    boolean sharesRelayWith(Download other) {
      return address.equals(other.address) && !isDirect() && !other.isDirect();
    }

    List<FetchRequest> unanswered() {
      return requests.stream().filter(request -> !request.isAnswered()).toList();
    }

    Download run() {
      try {
        if (isDirect()) {
          FetchRequest request = requests.getFirst();
          try (InputStream body =
              rpc.download(address, ExchangeService.FETCH, request.transfer, IDLE)) {
            read(request, body);
          }
        } else {
          throughRelay();
        }
      } catch (IOException | Failure e) {
        unanswered().forEach(request -> request.failed(e, false));
      }
      return this;
    }

    private void throughRelay() {
      List<Rpc.Addressed<PartitionTransfer>> transfers =
          requests.stream().map(each -> new Rpc.Addressed<>(each.address, each.transfer)).toList();
      try (RelayedAnswers answers =
          rpc.downloadAll(address, ExchangeService.FETCH, transfers, IDLE)) {
        for (int left = requests.size(); left > 0; left--) {
          FetchRequest request = requests.get(answers.next());
          try {
            if (!request.isAnswered()) {
              read(request, answers);
            }
          } catch (IOException | Failure e) {
            request.failed(e, answers.refused());
          }
        }
      }
    }
  }

  private final Rpc rpc;
  private final PartitionSet into;
  private final Queue<Download> unsent = new ArrayDeque<>();
  private final Map<Download, Future<Download>> open = new HashMap<>();

  /** The addresses that have answered, and so can serve as relays around a silent link. */
  private final ArrayDeque<String> sound = new ArrayDeque<>();

  private final AtomicLong answered = new AtomicLong();
  private final AtomicLong answeredBytes = new AtomicLong();
  private final long begunAt = System.nanoTime();
  private volatile long answeredAt = begunAt;
  private volatile boolean heard;
  private long heardAt = System.nanoTime();
  private long relayedNanos;
  private long relayedDownloads;
  private boolean relayed;

  PartitionDownloader(Rpc rpc, PartitionSet into) {
    this.rpc = rpc;
    this.into = into;
  }

  /** Returns when all are answered. Nothing is still running when it returns or throws. */
  void run(List<FetchRequest> requests) {
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        CompletionService<Download> ended = new ExecutorCompletionService<>(threads);
        send(requests, FetchRequest::nextWay);
        relayed = !unsent.stream().allMatch(Download::isDirect);
        while (start(ended)) {
          Future<Download> done = ended.poll(CHECK_MILLIS, TimeUnit.MILLISECONDS);
          if (done != null && !done.isCancelled()) {
            end(Waits.result(done));
          }
          review();
          reportLateSource(requests);
        }
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      } finally {
        threads.shutdownNow();
      }
    }
  }

  private void send(List<FetchRequest> requests, Function<FetchRequest, String> way) {
    record Way(String address, boolean direct) {}
    Map<Way, List<FetchRequest>> byWay = new LinkedHashMap<>();
    for (FetchRequest request : requests) {
      String address = way.apply(request);
      request.downloads++;
      byWay
          .computeIfAbsent(
              new Way(address, address.equals(request.address)), _ -> new ArrayList<>())
          .add(request);
    }
    byWay.forEach(
        (key, group) -> {
          if (key.direct) {
            group.forEach(request -> unsent.add(new Download(key.address, List.of(request))));
          } else {
            unsent.add(new Download(key.address, group));
          }
        });
  }

  /** Starts as many downloads as may run, and returns whether any is open. */
  private boolean start(CompletionService<Download> ended) {
    long answers = answered.get();
    long each = answers == 0 ? GUESSED_BYTES : answeredBytes.get() / answers + 1;
    int most = (int) Math.max(1, WINDOW_BYTES / WINDOW_PARTS / each);
    List<Download> running = new ArrayList<>(open.keySet());
    running.removeIf(download -> download.late);
    List<Download> rests = new ArrayList<>();
    for (Iterator<Download> line = unsent.iterator(); line.hasNext() && hasRoom(running, each); ) {
      Download next = line.next();
      if (next.isDirect()
          ? running.stream().filter(Download::isDirect).count() < DIRECT_AT_ONCE
          : running.stream().noneMatch(other -> other.sharesRelayWith(next))) {
        line.remove();
        List<FetchRequest> wanted = next.unanswered();
        if (wanted.size() > most) {
          rests.add(new Download(next.address, wanted.subList(most, wanted.size())));
        }
        if (!wanted.isEmpty()) {
          Download part =
              new Download(next.address, wanted.subList(0, Math.min(most, wanted.size())));
          open.put(part, ended.submit(part::run));
          running.add(part);
        }
      }
    }
    unsent.addAll(rests);
    return !open.isEmpty();
  }

  private boolean hasRoom(List<Download> running, long answerBytes) {
    return relayed
        ? running.size() < LEAST_AT_ONCE
            || answerBytes * running.stream().mapToInt(d -> d.requests.size()).sum() < WINDOW_BYTES
        : running.size() < DIRECT_AT_ONCE;
  }

  /** Sends what still waits for a download's relay by its next way. */
  private void avoidRelayOf(Download download) {
    List<FetchRequest> waiting = new ArrayList<>();
    unsent.stream().filter(download::sharesRelayWith).forEach(d -> waiting.addAll(d.unanswered()));
    unsent.removeIf(download::sharesRelayWith);
    sendAgain(waiting);
  }

  private void sendAgain(List<FetchRequest> requests) {
    requests.forEach(request -> request.downloads--);
    send(
        requests.stream().filter(request -> request.downloads == 0).toList(),
        FetchRequest::nextWay);
  }

  private void end(Download download) {
    var _ = open.remove(download);
    List<FetchRequest> failed = download.unanswered();
    if (!failed.isEmpty()) {
      avoidRelayOf(download);
      sendAgain(failed);
      return;
    }
    sound.push(download.address);
    if (!download.isDirect()) {
      relayedNanos += System.nanoTime() - download.madeAt;
      relayedDownloads++;
    }
  }

  /** Ends the downloads that have lost a race, and starts one for each that is late. */
  private void review() {
    long now = System.nanoTime();
    if (heard) {
      heard = false;
      heardAt = now;
    }
    for (Download download : List.copyOf(open.keySet())) {
      if (download.requests.stream().anyMatch(request -> request.hedged)
          && download.unanswered().isEmpty()) {
        Objects.requireNonNull(open.remove(download)).cancel(true);
      } else if (!download.late && now - download.madeAt > TIMEOUT_NANOS) {
        boolean silent = now - heardAt > TIMEOUT_NANOS;
        if (silent || (!download.isDirect() && lags(download, now))) {
          avoidRelayOf(download);
          // One missing answer may be a slow source's, which a second request would slow down more.
          if (silent || download.unanswered().size() > 1) {
            hedge(download);
          }
        }
      }
    }
  }

  /**
   * Ends the fetch if only a few of many sources are missing, and have been for long, so that the
   * scheduler hears of it. The next fetch asks only those few, and so waits.
   */
  private void reportLateSource(List<FetchRequest> requests) {
    long last = answeredAt;
    long patience = Math.max(LATE_SOURCE_NANOS, (last - begunAt) / LATE_SOURCE_SHARE);
    if (requests.size() >= MANY_SOURCES && System.nanoTime() - last > patience) {
      List<FetchRequest> missing = requests.stream().filter(each -> !each.isAnswered()).toList();
      if (!missing.isEmpty() && missing.size() <= FEW_SOURCES) {
        throw new PartitionsLost(missing.getFirst().node);
      }
    }
  }

  private boolean lags(Download download, long now) {
    return relayedDownloads > 0
        && now - download.madeAt > LAG_FACTOR * relayedNanos / relayedDownloads;
  }

  private void hedge(Download download) {
    List<FetchRequest> late = download.unanswered().stream().filter(r -> !r.hedged).toList();
    if (late.isEmpty() || (download.isDirect() && sound.isEmpty())) {
      return;
    }
    LOG.info(
        "{} is late with {} answers, which are now also sought another way",
        download.address,
        late.size());
    download.late = true;
    late.forEach(request -> request.hedged = true);
    send(late, request -> download.isDirect() ? sound.pop() : request.nextWay());
  }

  private void read(FetchRequest request, InputStream body) throws IOException {
    long[] bytes = {0};
    InputStream watched =
        new ProxyInputStream(body) {
          @Override
          protected void afterRead(int count) {
            heard = true;
            bytes[0] += Math.max(0, count);
          }
        };
    request.answered(request.transfer.read(watched, into));
    answeredBytes.addAndGet(bytes[0]);
    answered.incrementAndGet();
    answeredAt = System.nanoTime();
  }
}
