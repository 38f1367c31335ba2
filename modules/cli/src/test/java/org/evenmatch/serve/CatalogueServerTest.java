package org.evenmatch.serve;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogueServerTest {
  private final FakeCatalogue catalogue = new FakeCatalogue();

  @Test
  void onlyListedUsersReadAndAnOutageAsksThemToComeBack(@TempDir Path folder) throws IOException {
    Passwords passwords =
        Passwords.read(Files.writeString(folder.resolve("users"), "# All\r\n\r\nann:pä:ss\r\n"));
    var settings =
        new CatalogueServer.Settings("d", "127.0.0.1", 0, passwords, null, "a@example.org", 5);
    try (CatalogueServer server = new CatalogueServer(catalogue, settings)) {
      URI oai = server.address().resolve("oai");

      assertThat(post(oai, "ann:pä", "verb=Identify").getResponseCode()).isEqualTo(401);
      assertThat(post(oai.resolve("sru"), "", "").getResponseCode()).isEqualTo(401);
      assertThat(post(oai.resolve("v1/cluster"), "ann:pä:ss", "").getResponseCode()).isEqualTo(404);
      assertThat(read(post(oai, "ann:pä:ss", "verb=Identify")).text("baseURL"))
          .isEqualTo(oai.toString());
      assertThat(read(post(oai, "ann:pä:ss", "verb=%FF%")).attribute("error", "code"))
          .isEqualTo("badArgument");

      catalogue.failure = Failure.notNow("no leader");
      HttpURLConnection refused = post(oai, "ann:pä:ss", "verb=Identify");
      assertThat(refused.getResponseCode()).isEqualTo(503);
      assertThat(refused.getHeaderField("Retry-After")).isNotNull();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ann", "ann:", ":secret", "a\0:\0b\0"})
  void aFileWithoutAUserAndAPasswordIsRefused(String text, @TempDir Path folder)
      throws IOException {
    Path file = Files.writeString(folder.resolve("users"), text);

    assertThatThrownBy(() -> Passwords.read(file))
        .isInstanceOf(Failure.class)
        .hasMessageNotContaining("secret");
  }

  private static XmlAnswer read(HttpURLConnection connection) throws IOException {
    return XmlAnswer.parse(connection.getInputStream().readAllBytes());
  }

  private static HttpURLConnection post(URI address, String user, String form) throws IOException {
    HttpURLConnection connection =
        (HttpURLConnection) address.toURL().openConnection(Proxy.NO_PROXY);
    connection.setRequestProperty(
        "Authorization", "Basic " + Base64.getEncoder().encodeToString(user.getBytes(UTF_8)));
    connection.setDoOutput(true);
    connection.getOutputStream().write(form.getBytes(UTF_8));
    return connection;
  }
}
