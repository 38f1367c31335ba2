package org.evenmatch.storage;

import java.net.Authenticator;
import java.net.PasswordAuthentication;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;

/**
 * Reads a proxy's variables as the AWS command line does. The SDK's own reading needs a scheme and
 * a port, and knows no domains in NO_PROXY.
 */
final class BucketProxy {
  private static final int USUAL_PORT = 80;

  private BucketProxy() {}

  /** Takes the values of the variables, and the store's endpoint unless that is Amazon's. */
  static ProxyConfiguration of(String url, String noProxy, @Nullable URI endpoint) {
    Set<String> direct = hostPatterns(noProxy, endpoint == null ? -1 : endpoint.getPort());
    ProxyConfiguration.Builder builder =
        ProxyConfiguration.builder()
            .useSystemPropertyValues(false)
            .useEnvironmentVariablesValues(false);
    String store = endpoint == null ? null : endpoint.getHost();
    if (store != null && direct.stream().anyMatch(store.toLowerCase(Locale.ROOT)::matches)) {
      return builder.build();
    }
    URI proxy = parse(url);
    int port = proxy.getPort() < 0 ? USUAL_PORT : proxy.getPort();
    // Amazon's host depends on the bucket.
    builder.endpoint(URI.create("http://" + proxy.getHost() + ":" + port)).nonProxyHosts(direct);
    if (proxy.getUserInfo() != null) {
      String[] login = proxy.getUserInfo().split(":", 2);
      String password = login.length == 2 ? login[1] : "";
      if (needsTunnel(endpoint)) {
        signInToTunnels(new PasswordAuthentication(login[0], password.toCharArray()));
      } else {
        builder.username(login[0]).password(password);
      }
    }
    return builder.build();
  }

  static boolean needsTunnel(@Nullable URI endpoint) {
    return endpoint == null || "https".equals(endpoint.getScheme());
  }

  private static URI parse(String url) {
    // The message leaves the URL out, as it may hold a password.
    String refusal =
        "the proxy in HTTPS_PROXY or HTTP_PROXY must be a URL such as http://host:3128";
    try {
      URI proxy = new URI(url.contains("://") ? url : "http://" + url);
      if (proxy.getHost() == null
          || proxy.getPort() > 0xFFFF
          || !"http".equalsIgnoreCase(proxy.getScheme())) {
        throw Failure.badInput(refusal);
      }
      return proxy;
    } catch (URISyntaxException _) {
      throw Failure.badInput(refusal);
    }
  }

  /** An entry is a host or a domain, with or without the port, or a star for all. */
  private static Set<String> hostPatterns(String noProxy, int port) {
    return Stream.of(noProxy.toLowerCase(Locale.ROOT).split("[,|\\s]+"))
        .filter(entry -> !entry.isEmpty())
        .map(entry -> entry.replaceAll("^\\.|:" + port + "$", ""))
        .map(entry -> "(.*\\.)?" + Pattern.quote(entry).replace("*", "\\E.*\\Q"))
        .collect(Collectors.toSet());
  }

  /**
   * The SDK would send the password through the tunnel, to the store. The JDK gives it to the proxy
   * only by these settings of the whole process.
   */
  private static void signInToTunnels(PasswordAuthentication login) {
    System.getProperties().putIfAbsent("jdk.http.auth.tunneling.disabledSchemes", "");
    // This also bounds the tries with a wrong password, which could lock an account.
    System.getProperties().putIfAbsent("http.maxRedirects", "3");
    Authenticator.setDefault(
        new Authenticator() {
          @Override
          protected @Nullable PasswordAuthentication getPasswordAuthentication() {
            return getRequestorType() == RequestorType.PROXY ? login : null;
          }
        });
  }
}
