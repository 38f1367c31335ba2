package org.evenmatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpHeaderValue;
import org.eclipse.jetty.http.HttpMethod;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.http.HttpVersion;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.URIUtil;
import org.eclipse.jetty.util.thread.Scheduler;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.base.WaitingLine;
import org.evenmatch.base.Waits;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.ClusterIds;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.runtime.TaskMemory;
import org.evenmatch.security.Role;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Finds a request's route, checks the caller's right to it and writes its answer or failure. */
final class ApiHandler extends JsonHandler {
  private static final Logger LOG = LoggerFactory.getLogger(ApiHandler.class);

  private static final Duration LINGER = Duration.ofSeconds(2);
  private static final String CLUSTER = "Evenmatch-Cluster";
  private static final Pattern UNFIT_FOR_HEADER = Pattern.compile("[^ -~]|[%+]");

  /** So a warning fits among the headers even if each character is escaped. */
  private static final int MOST_WARNING_CHARS = 500;

  /** Hears of every answered request. */
  interface Observer {
    void served(String route, int status, long nanos);
  }

  private interface Serving {
    /** Serves the request, or only answers it with {@code refusal}. */
    void run(SourceTurns.@Nullable Turns source, List<Semaphore> turns, @Nullable Failure refusal);
  }

  private record Match(Route route, Map<String, String> variables) {}

  private record Template(
      Route route, Function<List<String>, Optional<Map<String, String>>> matcher) {}

  private final Supplier<String> cluster;
  private final List<Template> templates;
  private final RequestMemory memory;
  private final Observer observer;
  private final Supplier<List<String>> otherNodes;
  private final Supplier<Cluster> members;

  // Parsing and exporting compute for long, which would starve other virtual threads.
  private final ExecutorService threads =
      Executors.newCachedThreadPool(Thread.ofPlatform().name("api-", 0).daemon().factory());
  private final ExecutorService lightThreads = Executors.newVirtualThreadPerTaskExecutor();
  private final WaitingLine freeThreads;
  private final WaitingLine searchThreads;

  /** All sources' dumps may come at once. They wait without a limit, and leave threads free. */
  private final WaitingLine dumpThreads;

  private final SourceTurns sourceTurns;
  private final LongAdder requests = new LongAdder();

  /** Every answer to a known caller names the cluster, and {@code otherNodes} to turn to. */
  ApiHandler(
      Supplier<String> cluster,
      List<Route> routes,
      RequestMemory memory,
      Observer observer,
      Supplier<List<String>> otherNodes,
      Supplier<Cluster> members) {
    this.members = members;
    this.memory = memory;
    this.freeThreads = new WaitingLine(memory.threads());
    this.searchThreads = new WaitingLine(memory.threads() / 4);
    this.dumpThreads = new WaitingLine(memory.threads() / 2);
    this.sourceTurns = new SourceTurns(memory);
    this.cluster = cluster;
    this.otherNodes = otherNodes;
    this.templates = routes.stream().map(route -> new Template(route, route.matcher())).toList();
    this.observer = observer;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    requests.increment();
    Optional<Match> match = routeOf(request);
    Serving serving =
        (source, turns, refusal) -> {
          try {
            serve(
                request,
                response,
                match,
                new RunningRequest(request, memory, source, turns),
                refusal);
            callback.succeeded();
          } catch (IOException | RuntimeException | Error e) {
            abort(request, callback, e);
          }
        };
    try {
      Route.Kind kind = match.map(found -> found.route().kind()).orElse(Route.Kind.LIGHT);
      if (kind != Route.Kind.LIGHT) {
        List<WaitingLine> lines = linesOf(kind, request);
        lightThreads.execute(() -> inTurn(serving, lines, request, callback));
      } else if (Thread.currentThread().isVirtual() && !lightThreads.isShutdown()) {
        serving.run(null, List.of(), null);
      } else {
        lightThreads.execute(() -> serving.run(null, List.of(), null));
      }
    } catch (RejectedExecutionException _) {
      Response.writeError(
          request, response, callback, HttpStatus.SERVICE_UNAVAILABLE_503, "the node is stopping");
    }
    return true;
  }

  private Optional<Match> routeOf(Request request) {
    try {
      return Optional.of(find(request));
    } catch (RuntimeException _) {
      // It will be refused, once its caller is known.
      return Optional.empty();
    }
  }

  private List<WaitingLine> linesOf(Route.Kind kind, Request request) {
    if (kind == Route.Kind.SEARCH) {
      return List.of(searchThreads);
    }
    String query = "&" + request.getHttpURI().getQuery() + "&";
    return query.contains("&replace=true&")
        ? List.of(dumpThreads, freeThreads)
        : List.of(freeThreads);
  }

  /** Waits until fewer than the most requests have a thread of the system. */
  private void inTurn(
      Serving serving, List<WaitingLine> lines, Request request, Callback callback) {
    try {
      String source;
      try {
        source = SourceCaller.party(request, members);
      } catch (Failure unknown) {
        serving.run(null, List.of(), unknown);
        return;
      }
      if (source == null) {
        inTurn(serving, null, lines);
      } else {
        // Its certificate is looked up again after the wait, as it may be revoked by then.
        sourceTurns.serve(source, own -> inTurn(serving, own, lines));
      }
    } catch (RuntimeException | Error e) {
      LOG.atLevel(
              e instanceof Failure || e instanceof RejectedExecutionException
                  ? Level.DEBUG
                  : Level.ERROR)
          .setCause(e)
          .log("a request did not get its turn");
      abort(request, callback, e);
    }
  }

  private void inTurn(
      Serving serving, SourceTurns.@Nullable Turns source, List<WaitingLine> shared) {
    List<WaitingLine> lines = new ArrayList<>(shared);
    if (source != null) {
      lines.addFirst(source.threads());
    }
    int taken = 0;
    try {
      for (; taken < lines.size(); taken++) {
        if (lines.contains(dumpThreads)) {
          Waits.acquire(lines.get(taken), 1);
        } else if (!lines.get(taken).enter()) {
          break;
        }
      }
      if (taken == lines.size()) {
        Waits.result(threads.submit(() -> serving.run(source, List.copyOf(lines), null), true));
        return;
      }
    } finally {
      while (taken > 0) {
        lines.get(--taken).release();
      }
    }
    serving.run(
        null,
        List.of(),
        Failure.notNow("this node has more requests waiting than it can answer in time"));
  }

  /** Cutting the connection is the only way to take back a status that has been sent. */
  private static void abort(Request request, Callback callback, Throwable cause) {
    endPoint(request).close(cause);
    callback.failed(new Request.Handler.AbortException(cause));
  }

  private void serve(
      Request request,
      Response response,
      Optional<Match> found,
      RunningRequest running,
      @Nullable Failure refusal)
      throws IOException {
    long start = System.nanoTime();
    String template = "unknown";
    InputStream rawBody = Content.Source.asInputStream(request);
    InputStream body = running.inTransfers(rawBody);
    HttpFields.Mutable headers = response.getHeaders();
    headers.put("X-Content-Type-Options", "nosniff").put(HttpHeader.CACHE_CONTROL, "no-store");
    try (running) {
      String own = cluster.get();
      if (TlsRpc.role(request) == Role.SOURCE) {
        // Only the cluster that a source means can tell whether its credential is registered.
        requireMeant(request, own);
      }
      if (refusal != null) {
        throw refusal;
      }
      SourceCaller source = SourceCaller.of(request, members);
      headers.put(CLUSTER, own);
      List<String> others = otherNodes.get();
      if (!others.isEmpty()) {
        headers.put("Evenmatch-Nodes", String.join(", ", others));
      }
      requireMeant(request, own);
      Match match = found.orElseGet(() -> find(request));
      template = match.route().template();
      match.route().rights().require(TlsRpc.role(request));
      ApiRequest apiRequest =
          source == null
              ? new ApiRequest(request, body, running, match.route(), match.variables(), null)
              : source.admit(request, body, running, match.route(), match.variables());
      apiRequest.onWarning(text -> warn(response, text));
      if (!match.route().changes()) {
        running.endWithCaller();
      }
      if (match.route().startsWithShare()) {
        running.takeShare(MemoryUse.LOOK_UP);
      }
      Object answer = running.reserving(() -> match.route().endpoint().answer(apiRequest));
      if (match.route().changes()) {
        // Its reader may have stopped at the end of the last file.
        body.transferTo(OutputStream.nullOutputStream());
      }
      if (answer instanceof Download download) {
        stream(download, request, response, running);
      } else {
        send(
            answer,
            response,
            running.inTransfers(Response.asBufferedOutputStream(request, response)));
      }
    } catch (IOException | RuntimeException | Error e) {
      Failure endedBy = running.endedBy();
      HttpFailure failure = failure(request, endedBy == null || TaskMemory.ranOut(e) ? e : endedBy);
      if (response.isCommitted()) {
        LOG.info("{} broke off: {}", template, failure.failure().getMessage());
        throw e;
      }
      response.setStatus(failure.status());
      headers.add(failure.headers());
      send(failure.body(), request, response);
    } finally {
      observer.served(template, response.getStatus(), System.nanoTime() - start);
    }
    linger(request, rawBody);
  }

  private static void warn(Response response, String text) {
    // A search that starts again has warned already.
    if (!response.isCommitted()) {
      String escaped =
          UNFIT_FOR_HEADER
              .matcher(text.substring(0, Math.min(text.length(), MOST_WARNING_CHARS)))
              .replaceAll(sign -> URLEncoder.encode(sign.group(), StandardCharsets.UTF_8));
      response.getHeaders().put("Evenmatch-Warning", escaped);
    }
  }

  /** Credentials do not tell, as several clusters can share them. */
  private static void requireMeant(Request request, String cluster) {
    String meant = request.getHeaders().get(CLUSTER);
    if (meant != null && ClusterIds.replaces(cluster, meant)) {
      throw new HttpFailure(
          421,
          Failure.badInput(
              ("cluster %s has been recovered as cluster %s; take the connection file that the"
                      + " recovery wrote, and check what has been kept")
                  .formatted(meant, cluster)));
    }
    if (meant != null && !meant.equals(cluster)) {
      throw new HttpFailure(
          421,
          Failure.notNow(
              ("this node belongs to cluster %s, not to %s; to use it, take its own"
                      + " connection file, without an older .nodes file beside it")
                  .formatted(cluster, meant)));
    }
  }

  private Match find(Request request) {
    String path = request.getHttpURI().getPath();
    // Jetty would cut a segment at a semicolon, and so take "books;old" for "books".
    List<String> segments =
        Arrays.stream(path.replace(";", "%3B").split("/", -1)).map(URIUtil::decodePath).toList();
    Set<String> allowed = new TreeSet<>();
    for (Template template : templates) {
      Route route = template.route();
      Optional<Map<String, String>> variables = template.matcher().apply(segments);
      if (variables.isPresent()) {
        if (route.methods().contains(request.getMethod())) {
          return new Match(route, variables.get());
        }
        allowed.addAll(route.methods());
      }
    }
    throw allowed.isEmpty()
        ? HttpFailure.of(Failure.notFound("there is nothing at " + path))
        : HttpFailure.methodNotAllowed(path + " does not take " + request.getMethod(), allowed);
  }

  private static HttpFailure failure(Request request, Throwable problem) {
    // Libraries that write a stream may wrap what it throws.
    for (Throwable cause = problem; cause != null; cause = cause.getCause()) {
      if (cause instanceof HttpFailure httpFailure) {
        return httpFailure;
      } else if (cause instanceof Failure failure) {
        return HttpFailure.of(failure);
      } else if (cause instanceof OutOfMemoryError) {
        LOG.error("{} ran out of memory", request.getHttpURI().getPath(), problem);
        return HttpFailure.of(Failure.notNow(RunningRequest.HEAP_FULL));
      }
    }
    if (problem instanceof IOException || problem instanceof UncheckedIOException) {
      return HttpFailure.of(Failure.notNow("the request broke off: " + problem));
    }
    LOG.error("{} {} failed", request.getMethod(), request.getHttpURI().getPath(), problem);
    return HttpFailure.of(new Failure(Failure.Kind.INTERNAL, "internal error: " + problem));
  }

  private static void stream(
      Download download, Request request, Response response, RunningRequest running)
      throws IOException {
    // Only chunks show a client that a body broke off. Unasked, Jetty leaves them out whenever the
    // connection is to close afterwards.
    if (request.getConnectionMetaData().getHttpVersion() == HttpVersion.HTTP_1_1) {
      response.getHeaders().put(HttpHeader.TRANSFER_ENCODING, HttpHeaderValue.CHUNKED);
    } else if (request.getHttpURI().getPath().startsWith("/v1/")) {
      throw Failure.badInput(
          "a table needs HTTP/1.1, which can tell a broken one from a whole one");
    }
    response.getHeaders().put(HttpHeader.CONTENT_TYPE, download.contentType());
    AnswerStream out = new AnswerStream(response, running);
    if (!HttpMethod.HEAD.is(request.getMethod())) {
      download.writer().writeTo(out);
    }
    out.finish();
  }

  /** Closing on a client that still sends would reset the connection before it reads the answer. */
  private static void linger(Request request, InputStream body) {
    boolean hasBody =
        request.getLength() > 0 || request.getHeaders().contains(HttpHeader.TRANSFER_ENCODING);
    Scheduler.Task cut =
        hasBody
            ? request.getComponents().getScheduler().schedule(endPoint(request)::close, LINGER)
            : null;
    try (body) {
      if (body.read() >= 0) {
        body.transferTo(OutputStream.nullOutputStream());
      }
    } catch (IOException | RuntimeException _) {
      // The time is up, or the client has hung up.
    } finally {
      if (cut != null) {
        cut.cancel();
      }
    }
  }

  static EndPoint endPoint(Request request) {
    return request.getConnectionMetaData().getConnection().getEndPoint();
  }

  long requests() {
    return requests.sum();
  }

  void close() {
    lightThreads.shutdownNow();
    threads.shutdownNow();
  }
}
