package org.evenmatch.security;

import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.HexFormat;
import java.util.Set;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509ExtendedKeyManager;
import javax.net.ssl.X509ExtendedTrustManager;

/**
 * One party's certificate and key, and the authorities that it trusts, as their files have them
 * now. Loads only JDK classes for credentials that {@link Issuer} wrote.
 */
public final class Credentials {
  /** The only protocol that is spoken. */
  public static final String PROTOCOL = "TLSv1.3";

  private final CredentialFiles files;

  private Credentials(CredentialFiles files) {
    this.files = files;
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
    return new Credentials(new CredentialFiles(authority, certificate, key));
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
    return new SingleKeyManager(files);
  }

  /** Accepts only this cluster's nodes, at either end. */
  public X509ExtendedTrustManager trustNodes() {
    return new RoleTrustManager(files, Set.of(Role.NODE));
  }

  /** Accepts callers of any role. Whoever serves them must look up each {@link Role#SOURCE}. */
  public X509ExtendedTrustManager trustAllRoles() {
    return new RoleTrustManager(files, Set.of(Role.values()));
  }

  /** For a connection that {@link #trustNodes} has let in. */
  public PeerCheck checkOfNode(SSLSession session) {
    return new PeerCheck(files, Set.of(Role.NODE), session);
  }

  /** For one that {@link #trustAllRoles} has. */
  public PeerCheck checkOfAnyRole(SSLSession session) {
    return new PeerCheck(files, Set.of(Role.values()), session);
  }

  CredentialFiles.Content content() {
    return files.current();
  }

  private X509Certificate certificate() {
    return content().chain().getFirst();
  }
}
