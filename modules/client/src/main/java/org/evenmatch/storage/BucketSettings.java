package org.evenmatch.storage;

import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.AwsCredentialsProvider;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.ContainerCredentialsProvider;
import software.amazon.awssdk.auth.credentials.InstanceProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.ProfileCredentialsProvider;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.urlconnection.ProxyConfiguration;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.profiles.Profile;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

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
        S3Client.builder()
            .credentialsProvider(keys())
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
            // Many other stores lack Amazon's newer checksums. Each write has a Content-MD5
            // instead.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .serviceConfiguration(c -> c.chunkedEncodingEnabled(false).expectContinueEnabled(false))
            .httpClientBuilder(UrlConnectionHttpClient.builder().proxyConfiguration(proxy()));
    endpoint()
        .ifPresentOrElse(
            url -> builder.endpointOverride(URI.create(url)).forcePathStyle(true),
            () -> builder.crossRegionAccessEnabled(true));
    return builder.build();
  }

  /** Java's own options come before the variables. */
  private ProxyConfiguration proxy() {
    URI endpoint = endpoint().map(URI::create).orElse(null);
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

  private Optional<String> endpoint() {
    Optional<String> url =
        variable("AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL")
            .or(
                () ->
                    files
                        .getSection("services", profile.getOrDefault("services", ""))
                        .flatMap(services -> services.property("s3.endpoint_url")))
            .or(() -> Optional.ofNullable(profile.get("endpoint_url")));
    if (url.isPresent() && !url.get().matches("https?://[^\\s/]+(/\\S*)?")) {
      throw Failure.badInput(
          "the S3 endpoint must be a URL such as https://host, not " + url.get());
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
