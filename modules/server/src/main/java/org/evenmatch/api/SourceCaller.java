package org.evenmatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.commons.io.input.ProxyInputStream;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.Request;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.CredentialTable;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.reference.DroppedButPublished;
import org.evenmatch.metadata.run.GetRun;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;
import org.jspecify.annotations.Nullable;

/**
 * The sender of one request, who holds a registered certificate of a source. The handshake proves
 * only that the sender has the certificate's key, so each request is looked up.
 */
final class SourceCaller {
  private static final String KEY = "Idempotency-Key";
  private static final Duration RECHECK = Duration.ofSeconds(1);

  private final Metadata metadata;
  private final String sha256;
  private final String source;

  /** Null while the cluster has no data set, so that a library can load the first. */
  private final @Nullable List<String> datasets;

  private SourceCaller(Cluster cluster, CredentialTable.Entry credential) {
    metadata = cluster.metadata();
    sha256 = credential.sha256();
    source = credential.source();
    datasets = credential.datasets();
  }

  /** Null for the roles that the authority has signed. Throws for an unregistered certificate. */
  static @Nullable SourceCaller of(Request request, Supplier<Cluster> cluster) {
    String sha256 = certificate(request);
    if (sha256 == null) {
      return null;
    }
    return new SourceCaller(
        cluster.get(),
        find(cluster.get().metadata(), sha256).orElseThrow(HttpFailure::unregistered));
  }

  /**
   * Whose turns a request takes: its source's, however many certificates that has. Unregistered
   * certificates share the empty name. Null for the other roles.
   */
  static @Nullable String party(Request request, Supplier<Cluster> cluster) {
    String sha256 = certificate(request);
    return sha256 == null
        ? null
        : find(cluster.get().metadata(), sha256).map(CredentialTable.Entry::source).orElse("");
  }

  /** The SHA-256 of a source's certificate, registered or not. Null for the other roles. */
  private static @Nullable String certificate(Request request) {
    return TlsRpc.role(request) == Role.SOURCE
        ? Credentials.sha256(TlsRpc.certificate(request))
        : null;
  }

  /** The request as its endpoint sees it, if the source has the right to it. */
  ApiRequest admit(
      Request request,
      InputStream body,
      RunningRequest running,
      Route route,
      Map<String, String> variables)
      throws IOException {
    route.rights().requireOpen(source);
    String dataset = variables.get("dataset");
    ApiRequest admitted =
        new ApiRequest(
            withOwnKey(request), untilRevoked(body, dataset), running, route, variables, source);
    route.rights().require(admitted, source);
    if (dataset != null && !mayUse(datasets, dataset)) {
      throw notFor(dataset);
    }
    String export = variables.getOrDefault("export", admitted.optional("export"));
    if (export != null && !mayRead(export)) {
      throw Failure.notFound("there is no export " + export);
    }
    // A load is refused too, as it would open the publications again.
    if (dataset != null && metadata.query(new DroppedButPublished(dataset)).length > 0) {
      throw Failure.notFound(
          dataset + " has been dropped, and is closed to sources until an operator loads it again");
    }
    return admitted;
  }

  private static HttpFailure notFor(String dataset) {
    return new HttpFailure(
        403,
        Failure.badInput(
            "this credential is not for the data set %s; 'credentials add --dataset' makes one that is"
                .formatted(dataset)));
  }

  private static boolean mayUse(@Nullable List<String> datasets, String dataset) {
    return datasets == null || datasets.contains(dataset);
  }

  /** The route answers for an export that has lapsed. */
  private boolean mayRead(String export) {
    try {
      return mayUse(datasets, metadata.query(new GetRun(export)).dataset());
    } catch (Failure failure) {
      if (failure.kind() != Failure.Kind.NOT_FOUND) {
        throw failure;
      }
      return true;
    }
  }

  /** Gives each source keys of its own, so that it neither uses up nor repeats another's. */
  private Request withOwnKey(Request request) {
    String key = request.getHeaders().get(KEY);
    if (key == null) {
      return request;
    }
    byte[] scoped = (source + ":" + NameRules.key(key)).getBytes(StandardCharsets.UTF_8);
    HttpFields headers =
        HttpFields.build(request.getHeaders())
            .put(KEY, NameRules.dateOfKey(key) + Credentials.sha256(scoped));
    return new Request.Wrapper(request) {
      @Override
      public HttpFields getHeaders() {
        return headers;
      }
    };
  }

  private static Optional<CredentialTable.Entry> find(Metadata metadata, String sha256) {
    return Stream.of(metadata.query(new CredentialTable.Find(null, sha256))).findFirst();
  }

  /** Otherwise a load could be held open, and finished long after its right has ended. */
  private InputStream untilRevoked(InputStream body, @Nullable String dataset) {
    return new ProxyInputStream(body) {
      private long checked = System.nanoTime();

      @Override
      protected void afterRead(int count) throws IOException {
        if (System.nanoTime() - checked > RECHECK.toNanos()) {
          requireRight(metadata, sha256, source, dataset);
          checked = System.nanoTime();
        }
      }
    };
  }

  /** Fails as a broken connection does, so that no reader takes it for a bad record. */
  static void requireRight(
      Metadata metadata, String sha256, String source, @Nullable String dataset)
      throws IOException {
    try {
      CredentialTable.Entry entry =
          find(metadata, sha256)
              .filter(it -> it.source().equals(source))
              .orElseThrow(() -> new IOException(HttpFailure.unregistered()));
      if (dataset != null && !mayUse(entry.datasets(), dataset)) {
        throw new IOException(notFor(dataset));
      }
    } catch (Failure unknown) {
      throw new IOException(unknown);
    }
  }
}
