package org.evenmatch.security;

import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Presents one chain. A key store would first encrypt the key, which slows every start. */
final class SingleKeyManager extends X509ExtendedKeyManager {
  private final CredentialFiles files;

  SingleKeyManager(CredentialFiles files) {
    this.files = files;
  }

  @Override
  public X509Certificate[] getCertificateChain(String alias) {
    return files.numbered(alias).chain().toArray(X509Certificate[]::new);
  }

  @Override
  public PrivateKey getPrivateKey(String alias) {
    return files.numbered(alias).key();
  }

  @Override
  public String[] getClientAliases(String keyType, Principal[] issuers) {
    return new String[] {Integer.toString(files.current().number())};
  }

  @Override
  public String[] getServerAliases(String keyType, Principal[] issuers) {
    return new String[] {Integer.toString(files.current().number())};
  }

  @Override
  public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
    return alias(keyTypes);
  }

  @Override
  public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
    return alias(keyType);
  }

  @Override
  public @Nullable String chooseEngineClientAlias(
      String[] keyTypes, Principal[] issuers, SSLEngine engine) {
    return alias(keyTypes);
  }

  @Override
  public @Nullable String chooseEngineServerAlias(
      String keyType, Principal[] issuers, SSLEngine engine) {
    return alias(keyType);
  }

  /** Netty keeps keys by their alias, so changed files get another. */
  private @Nullable String alias(String... keyTypes) {
    CredentialFiles.Content now = files.current();
    return Arrays.asList(keyTypes).contains(now.key().getAlgorithm())
        ? Integer.toString(now.number())
        : null;
  }
}
