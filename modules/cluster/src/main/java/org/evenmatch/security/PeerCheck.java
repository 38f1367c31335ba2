package org.evenmatch.security;

import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Arrays;
import java.util.Set;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * Checks the caller on one connection again whenever the authorities have changed. An open
 * connection or a resumed session would otherwise outlast the authority that let it in.
 */
public final class PeerCheck {
  private final CredentialFiles files;
  private final RoleTrustManager trust;
  private final SSLSession session;
  private volatile int passed = -1;

  PeerCheck(CredentialFiles files, Set<Role> callers, SSLSession session) {
    this.files = files;
    this.trust = new RoleTrustManager(files, callers);
    this.session = session;
  }

  /**
   * If not, the connection should be closed, so that its caller comes back with new credentials.
   */
  public boolean passes() {
    int number = files.current().number();
    try {
      if (number != passed) {
        Certificate[] chain = session.getPeerCertificates();
        trust.checkClientTrusted(Arrays.copyOf(chain, chain.length, X509Certificate[].class), "");
        passed = number;
      }
      return true;
    } catch (CertificateException | SSLPeerUnverifiedException _) {
      return false;
    }
  }
}
