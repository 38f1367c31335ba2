package org.evenmatch.client;

import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import tools.jackson.databind.json.JsonMapper;

/** Has other cores set up TLS and JSON, while a command still reads its arguments. */
public final class HeadStart {
  private HeadStart() {}

  /** A step that fails is not reported: the real connection will meet the same fault. */
  public static void begin() {
    List<Callable<?>> steps =
        List.of(HeadStart::tls, HeadStart::curve, HeadStart::jars, HeadStart::json);
    for (Callable<?> step : steps) {
      Thread.ofPlatform().daemon().start(new FutureTask<>(step));
    }
  }

  private static Object tls() throws GeneralSecurityException {
    SSLContext tls = SSLContext.getInstance("TLSv1.3");
    tls.init(new KeyManager[0], new TrustManager[0], null);
    return tls.createSSLEngine();
  }

  /** The first key makes the tables for its curve. */
  private static Object curve() throws GeneralSecurityException {
    KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
    keys.initialize(256);
    return keys.generateKeyPair();
  }

  /** The JDK's first search for a service opens every jar. */
  private static boolean jars() {
    return ClassLoader.getSystemResource("META-INF/services/none") != null;
  }

  private static Object json() {
    return JsonMapper.shared().readTree("{\"a\":[1.5]}");
  }
}
