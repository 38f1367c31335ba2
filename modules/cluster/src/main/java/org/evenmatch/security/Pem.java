package org.evenmatch.security;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PKCSObjectIdentifiers;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;

/** The text form of certificates and keys (RFC 7468). */
final class Pem {
  private Pem() {}

  static X509Certificate certificate(byte[] encoded) throws CertificateException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509")
            .generateCertificate(new ByteArrayInputStream(encoded));
  }

  /** One certificate or more, in their order. */
  static List<X509Certificate> chain(byte[] pem) throws CertificateException {
    var all =
        CertificateFactory.getInstance("X.509").generateCertificates(new ByteArrayInputStream(pem));
    if (all.isEmpty()) {
      throw new CertificateException("no certificate");
    }
    return all.stream().map(X509Certificate.class::cast).toList();
  }

  /** An EC or RSA key without a password, in PKCS#8 or in OpenSSL's older forms. */
  static PrivateKey privateKey(byte[] pem) throws GeneralSecurityException {
    String text = new String(pem, StandardCharsets.US_ASCII);
    String base64 =
        text.replace("-----BEGIN PRIVATE KEY-----", "").replace("-----END PRIVATE KEY-----", "");
    try {
      return KeyFactory.getInstance("EC")
          .generatePrivate(new PKCS8EncodedKeySpec(Base64.getMimeDecoder().decode(base64)));
    } catch (GeneralSecurityException | IllegalArgumentException _) {
      return OtherKeys.parse(text);
    }
  }

  static String signatureAlgorithm(PrivateKey key) {
    return key.getAlgorithm().equals("RSA") ? "SHA256withRSA" : "SHA256withECDSA";
  }

  /** A class of its own, since loading BouncyCastle would slow every command. */
  private static final class OtherKeys {
    static PrivateKey parse(String text) throws GeneralSecurityException {
      try (PEMParser parser = new PEMParser(new StringReader(text))) {
        for (Object next; (next = parser.readObject()) != null; ) {
          if ((next instanceof PEMKeyPair pair ? pair.getPrivateKeyInfo() : next)
              instanceof PrivateKeyInfo key) {
            boolean rsa =
                key.getPrivateKeyAlgorithm()
                    .getAlgorithm()
                    .equals(PKCSObjectIdentifiers.rsaEncryption);
            return KeyFactory.getInstance(rsa ? "RSA" : "EC")
                .generatePrivate(new PKCS8EncodedKeySpec(key.getEncoded()));
          }
        }
      } catch (IOException | IllegalStateException e) {
        throw new GeneralSecurityException(e);
      }
      throw new GeneralSecurityException("no key");
    }
  }

  static String text(List<X509Certificate> certificates) throws CertificateException {
    StringBuilder all = new StringBuilder();
    for (X509Certificate certificate : certificates) {
      all.append(text("CERTIFICATE", certificate.getEncoded()));
    }
    return all.toString();
  }

  static String text(String label, byte[] der) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der);
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n".formatted(label, base64, label);
  }
}
