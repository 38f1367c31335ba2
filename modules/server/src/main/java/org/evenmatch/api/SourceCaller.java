package org.evenmatch.api;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.commons.io.input.ProxyInputStream;
import org.eclipse.jetty.http.HttpFields;
import org.eclipse.jetty.server.Request;
import org.evenmatch.base.Failure;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.CredentialTable;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.reference.DroppedButPublished;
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

  private SourceCaller(Cluster cluster, String sha256, String source) {
    this.metadata = cluster.metadata();
    this.sha256 = sha256;
    this.source = source;
  }

  /** Null for the roles that the authority has signed. Throws for an unregistered certificate. */
  static @Nullable SourceCaller of(Request request, Supplier<Cluster> cluster) {
    String sha256 = certificate(request);
    if (sha256 == null) {
      return null;
    }
    String source = sourceOf(cluster.get().metadata(), sha256);
    if (source == null) {
      throw HttpFailure.unregistered();
    }
    return new SourceCaller(cluster.get(), sha256, source);
  }

  /**
   * Whose turns a request takes: its source's, however many certificates that has. Unregistered
   * certificates share the empty name. Null for the other roles.
   */
  static @Nullable String party(Request request, Supplier<Cluster> cluster) {
    String sha256 = certificate(request);
    return sha256 == null
        ? null
        : Objects.requireNonNullElse(sourceOf(cluster.get().metadata(), sha256), "");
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
        new ApiRequest(withOwnKey(request), untilRevoked(body), running, route, variables, source);
    route.rights().require(admitted, source);
    // A load is refused too, as it would open the publications again.
    if (dataset != null && metadata.query(new DroppedButPublished(dataset)).length > 0) {
      throw Failure.notFound(
          dataset + " has been dropped, and is closed to sources until an operator loads it again");
    }
    return admitted;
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

  private static @Nullable String sourceOf(Metadata metadata, String sha256) {
    CredentialTable.Entry[] found = metadata.query(new CredentialTable.Find(null, sha256));
    return found.length == 0 ? null : found[0].source();
  }

  /** Otherwise a load could be held open, and finished long after a revocation. */
  private InputStream untilRevoked(InputStream body) {
    return new ProxyInputStream(body) {
      private long checked = System.nanoTime();

      @Override
      protected void afterRead(int count) throws IOException {
        if (System.nanoTime() - checked > RECHECK.toNanos()) {
          requireRegistered();
          checked = System.nanoTime();
        }
      }
    };
  }

  /** Fails as a broken connection does, so that no reader takes it for a bad record. */
  private void requireRegistered() throws IOException {
    try {
      if (!source.equals(sourceOf(metadata, sha256))) {
        throw new IOException(HttpFailure.unregistered());
      }
    } catch (Failure unknown) {
      throw new IOException(unknown);
    }
  }
}
