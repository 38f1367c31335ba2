package org.evenmatch.security;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.evenmatch.base.Failure;
import org.evenmatch.base.SyncedFiles;

/** Creates a cluster's credentials. The authority's key is never stored, so it cannot leak. */
public final class Issuer {
  /** The host names that every node certificate carries. */
  public static final List<String> DEFAULT_HOSTS =
      List.of("evenmatch", "localhost", "127.0.0.1", "::1");

  private static final Pattern HOST_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9_.-]{1,253}");
  private static final Duration LIFETIME = Duration.ofDays(20 * 365);
  private static final Duration CLOCK_SKEW = Duration.ofDays(2);

  private final SecureRandom random = new SecureRandom();
  private final KeyPair authorityKeys;
  private final X500Principal authorityName;
  private final JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();

  private Issuer(X500Principal authorityName, KeyPair authorityKeys)
      throws GeneralSecurityException {
    this.authorityKeys = authorityKeys;
    this.authorityName = authorityName;
  }

  /**
   * Writes a new authority and a certificate and key for each role, for their owner only. The
   * authority's file is written last, so a folder that has it is complete.
   *
   * @param hosts further names or addresses under which tools such as curl will call nodes
   */
  public static void create(Path folder, List<String> hosts) {
    if (Files.exists(Credentials.authority(folder))) {
      throw Failure.badInput(folder + " already holds credentials, which were left as they are");
    }
    GeneralNames names = hostNames(hosts);
    try {
      SyncedFiles.createPrivateFolder(folder);
      String name = Long.toHexString(new SecureRandom().nextLong());
      Issuer issuer =
          new Issuer(new X500Principal("CN=authority " + name + ",O=Evenmatch"), newKeys());
      for (Role role : Role.SIGNED) {
        issuer.issue(role, folder, names, "");
      }
      write(Credentials.authority(folder), issuer.certifyAuthority());
      SyncedFiles.sync(folder);
    } catch (IOException e) {
      throw Failure.badInput("cannot write credentials to " + folder + ": " + e);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Writes a copy of the authorities' certificates, then a source's key, and last its certificate.
   * The signer stands in for the authority, and its own certificate follows in the same file.
   */
  public static void createForSource(Path folder, Credentials credentials) throws IOException {
    CredentialFiles.Content signer = credentials.content();
    X509Certificate own = signer.chain().getFirst();
    if (Role.claimedBy(own).filter(Role.SIGNERS::contains).isEmpty()) {
      throw Failure.badInput("adding a credential needs the client credential");
    }
    try {
      SyncedFiles.createPrivateFolder(folder);
      write(Credentials.authority(folder), Pem.text(signer.authorities().all()));
      new Issuer(own.getSubjectX500Principal(), new KeyPair(own.getPublicKey(), signer.key()))
          .issue(Role.SOURCE, folder, hostNames(List.of()), Pem.text(signer.chain()));
      SyncedFiles.sync(folder);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException(e);
    }
  }

  private void issue(Role role, Path folder, GeneralNames hosts, String restOfChain)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = newKeys();
    write(role.key(folder), Pem.text("PRIVATE KEY", keys.getPrivate().getEncoded()));
    write(role.certificate(folder), certify(role, keys.getPublic(), hosts) + restOfChain);
  }

  private static GeneralNames hostNames(List<String> hosts) {
    return new GeneralNames(
        Stream.concat(DEFAULT_HOSTS.stream(), hosts.stream())
            .distinct()
            .map(Issuer::hostName)
            .toArray(GeneralName[]::new));
  }

  private static GeneralName hostName(String host) {
    if (IPAddress.isValid(host)) {
      return new GeneralName(GeneralName.iPAddress, host);
    }
    if (!HOST_NAME.matcher(host).matches()) {
      throw Failure.badInput("not a host name or address: " + host);
    }
    return new GeneralName(GeneralName.dNSName, host);
  }

  private String certifyAuthority() throws IOException, OperatorCreationException {
    return sign(
        certificate(authorityName, authorityKeys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)));
  }

  private String certify(Role role, PublicKey key, GeneralNames hosts)
      throws IOException, OperatorCreationException {
    X509v3CertificateBuilder certificate =
        certificate(role.subject(), key)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_clientAuth};
    if (role == Role.NODE) {
      purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth};
      certificate.addExtension(Extension.subjectAlternativeName, false, hosts);
    }
    return sign(
        certificate.addExtension(
            Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes)));
  }

  private X509v3CertificateBuilder certificate(X500Principal subject, PublicKey key)
      throws IOException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            authorityName,
            new BigInteger(120, random),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(LIFETIME)),
            subject,
            key)
        .addExtension(
            Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            identifiers.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
  }

  private String sign(X509v3CertificateBuilder certificate)
      throws IOException, OperatorCreationException {
    JcaContentSignerBuilder signer =
        new JcaContentSignerBuilder(Pem.signatureAlgorithm(authorityKeys.getPrivate()));
    return Pem.text(
        "CERTIFICATE", certificate.build(signer.build(authorityKeys.getPrivate())).getEncoded());
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static void write(Path file, String text) throws IOException {
    Files.deleteIfExists(file);
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, text, StandardOpenOption.WRITE, StandardOpenOption.SYNC);
  }
}
