package org.evenmatch.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.evenmatch.base.Failure;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What stores other than Amazon's, and Kubernetes, ask of a client. */
final class OtherStoresTest {
  private static final BucketUrl ROOT = new BucketUrl("bucket", "");

  @AutoClose private final FakeBucket bucket;
  @TempDir private Path folder;

  OtherStoresTest() throws IOException {
    bucket = new FakeBucket();
  }

  /** Parts once grew after 500. The larger ones do not fit the heap's buffer. */
  @ParameterizedTest
  @CsvSource({"100, 510", "9000000, 2"})
  void allPartsButTheLastAreEqual(int partBytes, int whole) throws IOException {
    byte[] content = new byte[partBytes * whole + partBytes / 100 * 95];
    new SplittableRandom(1).nextBytes(content);
    bucket.completion =
        "<CompleteMultipartUploadResult><ETag>new</ETag></CompleteMultipartUploadResult>";
    bucket.objects.put("a", content);

    new BucketStore(ROOT, bucket.environment(), Duration.ofSeconds(5), partBytes)
        .write("a", out -> out.write(content));

    assertThat(bucket.parts.subList(0, whole)).allMatch(part -> part.length == partBytes);
    ByteArrayOutputStream joined = new ByteArrayOutputStream();
    bucket.parts.forEach(joined::writeBytes);
    assertThat(Arrays.mismatch(joined.toByteArray(), content)).isEqualTo(-1);
  }

  @Test
  void anOverloadedStoreGetsMoreTriesThanTheSdkMakes() throws IOException {
    AtomicInteger refusals = new AtomicInteger(5);
    bucket.fault = request -> request.startsWith("PUT") && refusals.getAndDecrement() > 0 ? 503 : 0;

    write(bucket.environment());

    assertThat(bucket.objects).containsOnlyKeys("a");
  }

  @Test
  void aWebIdentityTokenIsTradedForKeys() throws IOException {
    Map<String, String> variables = new HashMap<>(bucket.environment());
    variables.keySet().removeIf(name -> name.contains("ACCESS_KEY"));
    variables.put(
        "AWS_WEB_IDENTITY_TOKEN_FILE",
        Files.writeString(folder.resolve("token"), "made-up").toString());
    assertThatThrownBy(() -> write(variables)).hasMessageContaining("needs AWS_ROLE_ARN");
    variables.put("AWS_ROLE_ARN", "arn:aws:iam::1:role/r");

    write(variables);

    assertThat(bucket.tokenRequest)
        .contains("WebIdentityToken=made-up", "RoleArn=arn:aws:iam::1:role/r");
    assertThat(bucket.authorization).contains("Credential=role-key/");
    bucket.fault = _ -> 403;
    assertThatThrownBy(() -> write(variables))
        .hasFieldOrPropertyWithValue("kind", Failure.Kind.BAD_INPUT);
  }

  @Test
  void aStoreWithItsOwnAuthorityNeedsTheBundle() throws IOException {
    Issuer.create(folder, List.of());
    HttpsServer server = HttpsServer.create();
    server.setHttpsConfigurator(
        new HttpsConfigurator(Credentials.load(folder, Role.NODE).clientContext()));
    try (FakeBucket secure = new FakeBucket(server)) {
      Map<String, String> variables = new HashMap<>(secure.environment());
      assertThatThrownBy(() -> write(variables)).hasMessageContaining("certification path");
      variables.put("AWS_CA_BUNDLE", folder.resolve("missing.pem").toString());
      assertThatThrownBy(() -> write(variables)).hasMessageContaining("cannot use the CA bundle");
      variables.put("AWS_CA_BUNDLE", Credentials.authority(folder).toString());

      write(variables);

      assertThat(secure.objects).containsOnlyKeys("a");
    }
  }

  private static void write(Map<String, String> variables) throws IOException {
    new BucketStore(ROOT, variables).write("a", out -> out.write('x'));
  }
}
