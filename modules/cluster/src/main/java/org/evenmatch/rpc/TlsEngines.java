package org.evenmatch.rpc;

import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.KeyManagerFactoryWrapper;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.evenmatch.base.Failure;
import org.evenmatch.security.Credentials;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * TLS engines from Netty's build of BoringSSL. Unlike the JDK's, they run at full speed before
 * anything is compiled. Other platforms get the JDK's.
 */
final class TlsEngines {
  private static final Logger LOG = LoggerFactory.getLogger(TlsEngines.class);

  private final Credentials credentials;
  private final KeyManagerFactory keys;
  private final SslContext fromNodes;
  private final SslContext toNodes;

  TlsEngines(Credentials credentials) {
    if (!OpenSsl.isAvailable()) {
      LOG.warn("Using the JDK's slower TLS: {}", String.valueOf(OpenSsl.unavailabilityCause()));
    }
    this.credentials = credentials;
    keys =
        new OpenSslCachingX509KeyManagerFactory(
            new KeyManagerFactoryWrapper(credentials.keyManager()));
    fromNodes = serverContext(credentials.trustNodes());
    toNodes =
        build(
            SslContextBuilder.forClient()
                .keyManager(keys)
                .trustManager(credentials.trustNodes())
                .endpointIdentificationAlgorithm(null));
  }

  SSLEngine toNode() {
    return toNodes.newEngine(UnpooledByteBufAllocator.DEFAULT);
  }

  /** Accepts nodes only. */
  SSLEngine fromNode() {
    return fromNodes.newEngine(UnpooledByteBufAllocator.DEFAULT);
  }

  /** Accepts every role. */
  SslContextFactory.Server forWeb() {
    SslContext context = serverContext(credentials.trustAllRoles());
    SslContextFactory.Server factory =
        new SslContextFactory.Server() {
          @Override
          public SSLEngine newSSLEngine(String host, int port) {
            return newSSLEngine();
          }

          @Override
          public SSLEngine newSSLEngine() {
            return context.newEngine(UnpooledByteBufAllocator.DEFAULT);
          }
        };
    // Jetty wants a context even though it takes no engines from it.
    factory.setSslContext(credentials.clientContext());
    return factory;
  }

  private SslContext serverContext(TrustManager trust) {
    return build(
        SslContextBuilder.forServer(keys).trustManager(trust).clientAuth(ClientAuth.REQUIRE));
  }

  private static SslContext build(SslContextBuilder builder) {
    try {
      return builder
          .protocols(Credentials.PROTOCOL)
          .sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
          .build();
    } catch (SSLException e) {
      throw new Failure(Failure.Kind.BAD_INPUT, "cannot use the node's credentials: " + e, e);
    }
  }
}
