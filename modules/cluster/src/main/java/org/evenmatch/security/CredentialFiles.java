package org.evenmatch.security;

import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.AlgorithmParameters;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.security.interfaces.RSAPublicKey;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.ECParameterSpec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import org.evenmatch.base.Failure;
import org.slf4j.LoggerFactory;

/** The three files of a party. It reads them again when they are used, at most once a second. */
final class CredentialFiles {
  /**
   * What the files held at one time.
   *
   * @param number rises with each change
   */
  record Content(
      int number, Authorities authorities, List<X509Certificate> chain, PrivateKey key) {}

  private static final long REREAD_NANOS = 1_000_000_000;
  private static final List<String> CURVES = List.of("secp256r1", "secp384r1");
  private static final int LEAST_RSA_BITS = 1024;
  private static final int MOST_RSA_BITS = 8192;

  private interface Parser<T> {
    T parse(byte[] pem) throws GeneralSecurityException;
  }

  private final Path authority;
  private final Path certificate;
  private final Path key;
  private final ReentrantLock reading = new ReentrantLock();
  private List<String> seen;
  private String complaint = "";
  private volatile long readAt = System.nanoTime();
  private volatile Content current;
  private volatile Content previous;

  CredentialFiles(Path authority, Path certificate, Path key) {
    this.authority = authority;
    this.certificate = certificate;
    this.key = key;
    seen = read();
    current = parse(0, seen);
    previous = current;
  }

  Content current() {
    if (System.nanoTime() - readAt > REREAD_NANOS && reading.tryLock()) {
      try {
        reread();
      } finally {
        readAt = System.nanoTime();
        reading.unlock();
      }
    }
    return current;
  }

  /** For a handshake that has chosen its certificate, and must get the key that goes with it. */
  Content numbered(String number) {
    Content latest = current;
    Content before = previous;
    return number.equals(Integer.toString(before.number())) ? before : latest;
  }

  /** Files are replaced one by one, so what does not fit together yet is left for later. */
  private void reread() {
    try {
      List<String> bytes = read();
      if (!bytes.equals(seen)) {
        Content next = parse(current.number() + 1, bytes);
        requireUsable(next);
        seen = bytes;
        previous = current;
        current = next;
        LoggerFactory.getLogger(CredentialFiles.class)
            .info(
                "read the changed credentials; {} is valid until {}",
                certificate,
                next.chain().getFirst().getNotAfter().toInstant());
      }
      complaint = "";
    } catch (Failure e) {
      if (!e.getMessage().equals(complaint)) {
        complaint = e.getMessage();
        LoggerFactory.getLogger(CredentialFiles.class)
            .warn("the earlier credentials stay in use: {}", complaint);
      }
    }
  }

  private void requireUsable(Content next) {
    X509Certificate own = next.chain().getFirst();
    Optional<Role> role = Role.claimedBy(own);
    if (!role.equals(Role.claimedBy(current.chain().getFirst()))) {
      throw Failure.badInput(certificate + " is now of another role");
    }
    try {
      Signature signature = Signature.getInstance(Pem.signatureAlgorithm(next.key()));
      signature.initSign(next.key());
      byte[] signed = signature.sign();
      signature.initVerify(own.getPublicKey());
      if (!signature.verify(signed)) {
        throw new SignatureException();
      }
    } catch (GeneralSecurityException _) {
      throw Failure.badInput(key + " is not the key of " + certificate);
    }
    try {
      if (role.equals(Optional.of(Role.NODE))) {
        next.authorities().verify(next.chain());
      }
    } catch (CertificateException _) {
      throw Failure.badInput(
          "no valid authority in %s has signed %s".formatted(authority, certificate));
    }
  }

  private List<String> read() {
    return List.of(
        read(authority, "certificate"), read(certificate, "certificate"), read(key, "private key"));
  }

  private Content parse(int number, List<String> bytes) {
    List<X509Certificate> trusted = parse(authority, bytes.get(0), "certificate", Pem::chain);
    List<X509Certificate> chain = parse(certificate, bytes.get(1), "certificate", Pem::chain);
    try {
      // A peer that refuses it would not say why.
      Authorities.requireValid(chain.getFirst());
      requireFitForTls(chain.getFirst());
      if (Role.claimedBy(chain.getFirst()).equals(Optional.of(Role.SOURCE)) && chain.size() > 1) {
        Authorities.requireValid(chain.get(1));
      }
    } catch (CertificateException e) {
      throw Failure.badInput(certificate + ": " + e.getMessage());
    }
    return new Content(
        number,
        new Authorities(trusted),
        chain,
        parse(key, bytes.get(2), "private key", Pem::privateKey));
  }

  /** The JDK signs with more kinds of key than BoringSSL, on the nodes' port, takes from a peer. */
  private static void requireFitForTls(X509Certificate own) throws CertificateException {
    boolean supported =
        switch (own.getPublicKey()) {
          case ECPublicKey ec -> CURVES.stream().anyMatch(curve -> isOn(ec, curve));
          case RSAPublicKey rsa ->
              rsa.getAlgorithm().equals("RSA")
                  && rsa.getModulus().bitLength() >= LEAST_RSA_BITS
                  && rsa.getModulus().bitLength() <= MOST_RSA_BITS;
          default -> false;
        };
    if (!supported) {
      throw new CertificateException(
          "its key must be EC on the curve P-256 or P-384, or RSA of 1024 to 8192 bits");
    }
    boolean[] usage = own.getKeyUsage();
    if (usage != null && !usage[0]) {
      throw new CertificateException("its key usage must include digitalSignature");
    }
  }

  private static boolean isOn(ECPublicKey key, String curve) {
    try {
      AlgorithmParameters named = AlgorithmParameters.getInstance("EC");
      named.init(new ECGenParameterSpec(curve));
      return named
          .getParameterSpec(ECParameterSpec.class)
          .getCurve()
          .equals(key.getParams().getCurve());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String read(Path file, String what) {
    // Unlike a channel, this stream does not fail for a caller's interrupt.
    try (InputStream in = new FileInputStream(file.toFile())) {
      return new String(in.readAllBytes(), StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      throw Failure.badInput(
          Files.notExists(file)
              ? "the %s %s does not exist; `evenmatch credentials create` makes credentials"
                  .formatted(what, file)
              : "cannot read the %s %s: %s".formatted(what, file, e));
    }
  }

  private static <T> T parse(Path file, String pem, String what, Parser<T> parser) {
    try {
      return parser.parse(pem.getBytes(StandardCharsets.ISO_8859_1));
    } catch (GeneralSecurityException | IllegalArgumentException e) {
      throw Failure.badInput("%s is not a %s in PEM form".formatted(file, what));
    }
  }
}
