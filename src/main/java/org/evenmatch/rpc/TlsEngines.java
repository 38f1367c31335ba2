package org.evenmatch.rpc;

import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import org.apache.ratis.thirdparty.io.netty.buffer.ByteBufAllocator;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.ClientAuth;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.OpenSsl;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.OpenSslCachingX509KeyManagerFactory;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContext;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslContextBuilder;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.SslProvider;
import org.apache.ratis.thirdparty.io.netty.handler.ssl.util.KeyManagerFactoryWrapper;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.evenmatch.base.Failure;
import org.evenmatch.security.Credentials;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives Jetty TLS engines from the BoringSSL build that comes with Ratis. Unlike the JDK's, they
 * run at full speed before anything is compiled. Other platforms get the JDK's.
 */
final class TlsEngines {
  private static final Logger LOG = LoggerFactory.getLogger(TlsEngines.class);

  private final Credentials credentials;
  private final SslContext server;
  private final SslContext client;

  TlsEngines(Credentials credentials) {
    this.credentials = credentials;
    SslProvider provider = SslProvider.OPENSSL;
    if (!OpenSsl.isAvailable()) {
      LOG.warn("Using the JDK's slower TLS: {}", String.valueOf(OpenSsl.unavailabilityCause()));
      provider = SslProvider.JDK;
    }
    KeyManagerFactory keys =
        new OpenSslCachingX509KeyManagerFactory(
            new KeyManagerFactoryWrapper(credentials.keyManager()));
    try {
      server =
          SslContextBuilder.forServer(keys)
              .trustManager(credentials.trustAllRoles())
              .clientAuth(ClientAuth.REQUIRE)
              .protocols(Credentials.PROTOCOL)
              .sslProvider(provider)
              .build();
      client =
          SslContextBuilder.forClient()
              .keyManager(keys)
              .trustManager(credentials.trustNodes())
              .endpointIdentificationAlgorithm(null)
              .protocols(Credentials.PROTOCOL)
              .sslProvider(provider)
              .build();
    } catch (SSLException e) {
      throw new Failure(Failure.Kind.BAD_INPUT, "cannot use the node's credentials: " + e, e);
    }
  }

  SslContextFactory.Server forServer() {
    return configured(
        new SslContextFactory.Server() {
          @Override
          public SSLEngine newSSLEngine(String host, int port) {
            return newSSLEngine();
          }

          @Override
          public SSLEngine newSSLEngine() {
            return server.newEngine(ByteBufAllocator.DEFAULT);
          }
        });
  }

  SslContextFactory.Client forClient() {
    return configured(
        new SslContextFactory.Client() {
          @Override
          public SSLEngine newSSLEngine(String host, int port) {
            return newSSLEngine();
          }

          @Override
          public SSLEngine newSSLEngine() {
            return client.newEngine(ByteBufAllocator.DEFAULT);
          }

          @Override
          protected void checkEndPointIdentificationAlgorithm() {
            // Peers are trusted by authority and role, so there is nothing to warn about.
          }
        });
  }

  /** Jetty wants a context even though it takes no engines from it. */
  private <F extends SslContextFactory> F configured(F factory) {
    factory.setSslContext(credentials.clientContext());
    factory.setEndpointIdentificationAlgorithm(null);
    return factory;
  }
}
