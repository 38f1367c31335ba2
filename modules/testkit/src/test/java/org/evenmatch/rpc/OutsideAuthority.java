package org.evenmatch.rpc;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECKey;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Role;

/** A root and an intermediate authority that issue RSA certificates, as cert-manager would. */
public final class OutsideAuthority {
  private static final X500Name ROOT = new X500Name("CN=root");
  private static final X500Name ISSUING = new X500Name("CN=issuing");

  private final KeyPair issuingKeys = keys();
  private final X509CertificateHolder root;
  private final X509CertificateHolder issuing;

  public OutsideAuthority() throws Exception {
    KeyPair rootKeys = keys();
    Duration year = Duration.ofDays(365);
    root = sign(ROOT, rootKeys.getPrivate(), ROOT, rootKeys.getPublic(), true, year);
    issuing = sign(ROOT, rootKeys.getPrivate(), ISSUING, issuingKeys.getPublic(), true, year);
  }

  public String root() throws IOException {
    return pem(root);
  }

  /** Writes a role's chain and its key, which is in PKCS#1. The lifetime may be negative. */
  public void issue(Role role, Path folder, Duration lifetime) throws Exception {
    issue(role, folder, lifetime, keys());
  }

  void issue(Role role, Path folder, Duration lifetime, KeyPair keys, Extension... more)
      throws Exception {
    X500Name subject = new X500Name("CN=" + role + ",O=Evenmatch,C=NL");
    X509CertificateHolder own =
        sign(ISSUING, issuingKeys.getPrivate(), subject, keys.getPublic(), false, lifetime, more);
    Files.writeString(role.certificate(folder), pem(own) + pem(issuing));
    Files.writeString(
        role.key(folder),
        pem(
            keys.getPrivate() instanceof ECKey
                ? new JcaPKCS8Generator(keys.getPrivate(), null)
                : keys.getPrivate()));
  }

  /** Makes the holder of the client's files sign a node's certificate, which it has no right to. */
  static void issueAsClient(Path folder, Credentials client) throws Exception {
    X509Certificate[] chain = client.keyManager().getCertificateChain("");
    X500Name signer = X500Name.getInstance(chain[0].getSubjectX500Principal().getEncoded());
    KeyPair keys = keys();
    X509CertificateHolder own =
        sign(
            signer,
            client.keyManager().getPrivateKey(""),
            new X500Name("O=Evenmatch,CN=node"),
            keys.getPublic(),
            false,
            Duration.ofDays(1));
    Files.writeString(Role.NODE.certificate(folder), pem(own) + pem(chain[0]) + pem(chain[1]));
    Files.writeString(Role.NODE.key(folder), pem(keys.getPrivate()));
  }

  public static String pem(Object value) throws IOException {
    StringWriter text = new StringWriter();
    try (JcaPEMWriter out = new JcaPEMWriter(text)) {
      out.writeObject(value);
    }
    return text.toString();
  }

  private static X509CertificateHolder sign(
      X500Name issuer,
      PrivateKey by,
      X500Name subject,
      PublicKey key,
      boolean signs,
      Duration lifetime,
      Extension... more)
      throws Exception {
    Instant now = Instant.now();
    var builder =
        new JcaX509v3CertificateBuilder(
                issuer,
                BigInteger.ONE,
                Date.from(now.minus(Duration.ofDays(9))),
                Date.from(now.plus(lifetime)),
                subject,
                key)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(signs));
    for (Extension extension : more) {
      builder.addExtension(extension);
    }
    return builder.build(new JcaContentSignerBuilder("SHA256withRSA").build(by));
  }

  private static KeyPair keys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("RSA");
    generator.initialize(2048);
    return generator.generateKeyPair();
  }
}
