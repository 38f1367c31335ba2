package org.evenmatch.storage;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AnonymousCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.client.builder.AwsClientBuilder;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.client.builder.SdkSyncClientBuilder;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;
import software.amazon.awssdk.services.sts.StsClient;
import software.amazon.awssdk.services.sts.auth.StsWebIdentityTokenFileCredentialsProvider;

/**
 * Makes an S3 client from the usual variables and files.
 *
 * <p>The SDK's defaults for the keys, the region and the "defaults mode" can each call the
 * machine's metadata service. So all three are always set here.
 */
final class BucketSettings {
  private static final String NO_METADATA = "AWS_EC2_METADATA_DISABLED";
  private static final String RELATIVE_URI = "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI";

  private final Map<String, String> environment;
  private final ProfileFile files;
  private final String profileName;
  private final Map<String, String> profile;

  BucketSettings(Map<String, String> environment) {
    this.environment = environment;
    ProfileFile.Aggregator both = ProfileFile.aggregator();
    file("AWS_SHARED_CREDENTIALS_FILE", "credentials", ProfileFile.Type.CREDENTIALS)
        .ifPresent(both::addFile);
    file("AWS_CONFIG_FILE", "config", ProfileFile.Type.CONFIGURATION).ifPresent(both::addFile);
    files = both.build();
    profileName = variable("AWS_PROFILE").orElse("default");
    profile = files.profile(profileName).map(Profile::properties).orElse(Map.of());
    if (variable("AWS_PROFILE").isPresent() && files.profile(profileName).isEmpty()) {
      throw Failure.badInput("the AWS files have no profile " + profileName);
    }
  }

  S3Client client(ExecutionInterceptor... watchers) {
    S3ClientBuilder builder =
        configured(S3Client.builder(), "S3", watchers)
            .credentialsProvider(keys())
            // Many other stores lack Amazon's newer checksums. Each write has a Content-MD5
            // instead.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(
                c -> c.chunkedEncodingEnabled(false).expectContinueEnabled(false));
    if (endpoint("S3").isPresent()) {
      builder.forcePathStyle(true);
    } else {
      builder.crossRegionAccessEnabled(true);
    }
    return builder.build();
  }

  /** What the clients of all services share. */
  private <B extends AwsClientBuilder<B, ?> & SdkSyncClientBuilder<B, ?>> B configured(
      B builder, String service, ExecutionInterceptor... watchers) {
    Optional<URI> endpoint = endpoint(service).map(URI::create);
    endpoint.ifPresent(builder::endpointOverride);
    UrlConnectionHttpClient.Builder http =
        UrlConnectionHttpClient.builder().proxyConfiguration(proxy(endpoint.orElse(null)));
    setting("AWS_CA_BUNDLE", "ca_bundle")
        .map(BucketSettings::trust)
        .ifPresent(trust -> http.tlsTrustManagersProvider(() -> trust));
    return builder
        .region(
            Region.of(
                variable("AWS_REGION", "AWS_DEFAULT_REGION")
                    .orElse(profile.getOrDefault("region", "us-east-1"))))
        .defaultsMode(DefaultsMode.STANDARD)
        .overrideConfiguration(
            c ->
                c.defaultProfileFile(files)
                    .defaultProfileName(profileName)
                    .executionInterceptors(List.of(watchers)))
        .httpClientBuilder(http);
  }

  /** Trusts the certificates in a PEM file, in place of Java's own. */
  private static TrustManager[] trust(String bundle) {
    try (InputStream pem = Files.newInputStream(Path.of(bundle))) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate authority :
          CertificateFactory.getInstance("X.509").generateCertificates(pem)) {
        store.setCertificateEntry(Integer.toString(store.size()), authority);
      }
      if (store.size() == 0) {
        throw new CertificateException("it has no certificate");
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return factory.getTrustManagers();
    } catch (IOException | GeneralSecurityException e) {
      throw Failure.badInput("cannot use the CA bundle " + bundle + ": " + e);
    }
  }

  /** Java's own options come before the variables. */
  private ProxyConfiguration proxy(@Nullable URI endpoint) {
    for (String scheme :
        BucketProxy.needsTunnel(endpoint) ? List.of("https", "http") : List.of("http")) {
      if (System.getProperty(scheme + ".proxyHost") != null) {
        break;
      }
      Optional<String> url =
          variable(scheme + "_proxy", scheme.toUpperCase(Locale.ROOT) + "_PROXY");
      if (url.isPresent()) {
        return BucketProxy.of(url.get(), variable("no_proxy", "NO_PROXY").orElse(""), endpoint);
      }
    }
    return ProxyConfiguration.builder().useEnvironmentVariablesValues(false).build();
  }

  private Optional<String> endpoint(String service) {
    Optional<String> url =
        variable("AWS_ENDPOINT_URL_" + service, "AWS_ENDPOINT_URL")
            .or(
                () ->
                    files
                        .getSection("services", profile.getOrDefault("services", ""))
                        .flatMap(
                            services ->
                                services.property(
                                    service.toLowerCase(Locale.ROOT) + ".endpoint_url")))
            .or(() -> Optional.ofNullable(profile.get("endpoint_url")));
    if (url.isPresent() && !url.get().matches("https?://[^\\s/]+(/\\S*)?")) {
      throw Failure.badInput(
          "the " + service + " endpoint must be a URL such as https://host, not " + url.get());
    }
    return url;
  }

  /** Chooses where the keys come from, and asks nobody yet. */
  AwsCredentialsProvider keys() {
    Optional<String> id = variable("AWS_ACCESS_KEY_ID");
    if (id.isPresent()) {
      String secret =
          variable("AWS_SECRET_ACCESS_KEY")
              .orElseThrow(() -> Failure.badInput("AWS_ACCESS_KEY_ID needs AWS_SECRET_ACCESS_KEY"));
      Optional<String> token = variable("AWS_SESSION_TOKEN");
      return StaticCredentialsProvider.create(
          token.isPresent()
              ? AwsSessionCredentials.create(id.get(), secret, token.get())
              : AwsBasicCredentials.create(id.get(), secret));
    }
    Optional<String> tokenFile = setting("AWS_WEB_IDENTITY_TOKEN_FILE", "web_identity_token_file");
    if (tokenFile.isPresent()) {
      return webIdentity(Path.of(tokenFile.get()));
    }
    if (Stream.of("role_arn", "sso_session", "sso_start_url", "login_session")
        .anyMatch(profile::containsKey)) {
      throw Failure.badInput(
          "the AWS profile "
              + profileName
              + " needs a sign-in or a role; get its keys with 'aws configure export-credentials'");
    }
    if (profile.containsKey("aws_access_key_id") || profile.containsKey("credential_process")) {
      return ProfileCredentialsProvider.builder()
          .profileFile(files)
          .profileName(profileName)
          .build();
    }
    if (!variable(NO_METADATA).orElse("true").equalsIgnoreCase("false")) {
      throw Failure.badInput(
          "there are no keys for S3: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE. To use the role of this machine or container, set "
              + NO_METADATA
              + "=false");
    }
    // The SDK would take the empty path, and call its own address in place of the full URI.
    if ("".equals(environment.get(RELATIVE_URI))) {
      throw Failure.badInput(RELATIVE_URI + " is empty; give it a path, or unset it");
    }
    return variable(RELATIVE_URI, "AWS_CONTAINER_CREDENTIALS_FULL_URI").isPresent()
        ? ContainerCredentialsProvider.builder().build()
        : InstanceProfileCredentialsProvider.create();
  }

  /** Trades the file's token for keys, and again with the file's next token before those expire. */
  private AwsCredentialsProvider webIdentity(Path token) {
    String role =
        setting("AWS_ROLE_ARN", "role_arn")
            .orElseThrow(() -> Failure.badInput("a web identity token needs AWS_ROLE_ARN"));
    if (!Files.isReadable(token)) {
      throw Failure.badInput("cannot read the web identity token " + token);
    }
    return StsWebIdentityTokenFileCredentialsProvider.builder()
        .stsClient(
            configured(StsClient.builder(), "STS")
                .credentialsProvider(AnonymousCredentialsProvider.create())
                .build())
        .roleArn(role)
        .roleSessionName(setting("AWS_ROLE_SESSION_NAME", "role_session_name").orElse("evenmatch"))
        .webIdentityTokenFile(token)
        .build();
  }

  /** A variable, or else a line of the profile. */
  private Optional<String> setting(String variable, String line) {
    return variable(variable).or(() -> Optional.ofNullable(profile.get(line)));
  }

  /** The first of some variables that is set and not empty. */
  private Optional<String> variable(String... names) {
    return Stream.of(names)
        .map(name -> environment.getOrDefault(name, ""))
        .filter(value -> !value.isEmpty())
        .findFirst();
  }

  private Optional<ProfileFile> file(String variable, String usualName, ProfileFile.Type type) {
    return variable(variable)
        .map(Path::of)
        .or(() -> variable("HOME").map(home -> Path.of(home, ".aws", usualName)))
        .filter(Files::exists)
        .map(path -> ProfileFile.builder().content(path).type(type).build());
  }
}
