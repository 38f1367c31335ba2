package org.evenmatch.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;
import org.evenmatch.base.Failure;

/** One party's certificate and key, and the authority that it trusts. Loads only JDK classes. */
public final class Credentials {
  /** The only protocol that is spoken. */
  public static final String PROTOCOL = "TLSv1.3";

  private interface Parser<T> {
    T parse(byte[] pem) throws GeneralSecurityException;
  }

  private final X509Certificate authority;
  private final List<X509Certificate> chain;
  private final PrivateKey key;

  private Credentials(X509Certificate authority, List<X509Certificate> chain, PrivateKey key) {
    this.authority = authority;
    this.chain = chain;
    this.key = key;
  }

  /** The authority's certificate in a folder of credentials. */
  public static Path authority(Path folder) {
    return folder.resolve("ca.pem");
  }

  /** Reads one role's files from a folder that {@link Issuer} wrote. */
  public static Credentials load(Path folder, Role role) {
    return load(authority(folder), role.certificate(folder), role.key(folder));
  }

  public static Credentials load(Path authority, Path certificate, Path key) {
    return new Credentials(
        read(authority, "certificate", Pem::certificate),
        read(certificate, "certificate", Pem::chain),
        read(key, "private key", Pem::privateKey));
  }

  /** For callers of a node. It trusts this cluster's nodes, under any host name. */
  public SSLContext clientContext() {
    try {
      SSLContext context = SSLContext.getInstance(PROTOCOL);
      context.init(new KeyManager[] {keyManager()}, new TrustManager[] {trustNodes()}, null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Whether this party's certificate is that of one source. */
  public boolean isOfSource() {
    return Role.claimedBy(certificate()).orElse(null) == Role.SOURCE;
  }

  /** The SHA-256 of this party's certificate. */
  public String sha256() {
    return sha256(certificate());
  }

  /** The SHA-256 of a certificate's DER form, in lower-case hexadecimal. */
  public static String sha256(X509Certificate certificate) {
    try {
      return sha256(certificate.getEncoded());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public static String sha256(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  public X509ExtendedKeyManager keyManager() {
    return new SingleKeyManager(chain, key);
  }

  /** Accepts only this cluster's nodes, at either end. */
  public X509ExtendedTrustManager trustNodes() {
    return new RoleTrustManager(authority, Set.of(Role.NODE));
  }

  /** Accepts callers of any role. Whoever serves them must look up each {@link Role#SOURCE}. */
  public X509ExtendedTrustManager trustAllRoles() {
    return new RoleTrustManager(authority, Set.of(Role.values()));
  }

  X509Certificate trusted() {
    return authority;
  }

  X509Certificate certificate() {
    return chain.getFirst();
  }

  PrivateKey key() {
    return key;
  }

  private static <T> T read(Path file, String what, Parser<T> parser) {
    try {
      return parser.parse(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      throw Failure.badInput(
          "the %s %s does not exist; `evenmatch credentials create` makes credentials"
              .formatted(what, file));
    } catch (IOException e) {
      throw Failure.badInput("cannot read the %s %s: %s".formatted(what, file, e));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw Failure.badInput("%s is not a %s in PEM form".formatted(file, what));
    }
  }
}
