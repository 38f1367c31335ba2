package org.evenmatch.storage;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import java.util.zip.CheckedOutputStream;
import org.apache.commons.io.function.IORunnable;
import org.apache.commons.io.output.CloseShieldOutputStream;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The objects in a folder of an S3 bucket. What a retry may cure fails as NOT_NOW. */
public final class BucketStore implements ObjectStore {
  private static final Duration LAG = Duration.ofSeconds(30);
  private static final Duration FIRST_PAUSE = Duration.ofMillis(500);
  private static final Duration LONGEST_PAUSE = Duration.ofSeconds(8);
  private static final int WRITE_BYTES = 64 << 10;
  private static final Set<String> PASSING =
      Set.of(
          "RequestTimeout",
          "BadDigest",
          "NoSuchUpload",
          "InternalError",
          "ServiceUnavailable",
          "OperationAborted");

  private final WritesInDoubt inDoubt = new WritesInDoubt();
  private final S3Client s3;
  private final Duration lag;
  private final int partBytes;
  private final String bucket;

  /** Empty, or ends in a slash. */
  private final String prefix;

  /** Takes the endpoint and the keys from these variables, and the files that they name. */
  public BucketStore(BucketUrl folder, Map<String, String> environment) {
    this(folder, environment, LAG, BucketUpload.PART_BYTES);
  }

  BucketStore(BucketUrl folder, Map<String, String> environment, Duration lag, int partBytes) {
    this.partBytes = partBytes;
    this.lag = lag;
    try {
      s3 = new BucketSettings(environment).client(inDoubt);
    } catch (SdkException | IllegalArgumentException | IllegalStateException e) {
      throw new Failure(
          Failure.Kind.BAD_INPUT, "the AWS settings are faulty: " + e.getMessage(), e);
    }
    bucket = folder.bucket();
    prefix = folder.asFolder();
  }

  @Override
  public List<Entry> list(String folder) throws IOException {
    return listWithMarkers(folder).stream().filter(object -> !marksFolder(object)).toList();
  }

  /** Whether this is the empty object by which some writers show that a folder exists. */
  static boolean marksFolder(Entry object) {
    return object.size() == 0 && (object.key().isEmpty() || object.key().endsWith("/"));
  }

  List<Entry> listWithMarkers(String folder) throws IOException {
    List<Entry> found = new ArrayList<>();
    ListObjectsV2Request.Builder request =
        ListObjectsV2Request.builder()
            .bucket(bucket)
            .prefix(prefix + folder)
            .encodingType(EncodingType.URL);
    Set<String> tokens = new HashSet<>(Set.of(""));
    while (true) {
      ListObjectsV2Response page = call(folder, () -> s3.listObjectsV2(request.build()));
      for (S3Object object : page.contents()) {
        if (object.key().startsWith(prefix + folder)) {
          found.add(
              new Entry(
                  object.key().substring(prefix.length()), object.size(), tag(object.eTag())));
        }
      }
      if (Boolean.FALSE.equals(page.isTruncated())) {
        return found;
      }
      if (!tokens.add(Objects.requireNonNullElse(page.nextContinuationToken(), ""))) {
        throw Failure.notNow(url(folder) + ": the store's listing breaks off");
      }
      request.continuationToken(page.nextContinuationToken());
    }
  }

  @Override
  public Duration lag() {
    return lag;
  }

  /** Needs no right to list. */
  @Override
  public Optional<Entry> find(String key) throws IOException {
    try {
      HeadObjectResponse head =
          call(
              key,
              () ->
                  s3.headObject(
                      r ->
                          r.bucket(bucket)
                              .key(prefix + key)
                              .overrideConfiguration(BucketDownload.UNENCODED)));
      if (head.contentLength() == null) {
        throw Failure.badInput(url(key) + ": the store does not tell the object's size");
      }
      return Optional.of(new Entry(key, head.contentLength(), tag(head.eTag())));
    } catch (NoSuchFileException _) {
      return Optional.empty();
    }
  }

  @Override
  public InputStream open(Entry object) {
    return Channels.newInputStream(channel(object));
  }

  SeekableByteChannel channel(Entry object) {
    return new BucketDownload(s3, url(object.key()), patience(), object);
  }

  @Override
  public Entry write(String key, Content content) throws IOException {
    try (BucketUpload upload = new BucketUpload(s3, url(key), patience(), partBytes)) {
      CRC32C checksum = new CRC32C();
      OutputStream out =
          new BufferedOutputStream(
              new CheckedOutputStream(CloseShieldOutputStream.wrap(upload), checksum), WRITE_BYTES);
      content.writeTo(CloseShieldOutputStream.wrap(out));
      out.flush();
      Entry written = new Entry(key, upload.size(), upload.finish());
      // Some stores show another ETag than they have answered with.
      Predicate<Entry> isWritten =
          shown ->
              shown.size() == written.size()
                  && (shown.equals(written) || hasChecksum(shown, checksum.getValue()));
      return Visibility.await(
              lag,
              () -> find(key).filter(isWritten),
              Optional::isPresent,
              url(key) + ": the store has confirmed the object, but does not show it")
          .orElseThrow();
    }
  }

  @Override
  public boolean hasWritesInDoubt() {
    return inDoubt.any();
  }

  @Override
  public void delete(String key) throws IOException {
    call(key, () -> s3.deleteObject(r -> r.bucket(bucket).key(prefix + key)));
  }

  @Override
  public List<IORunnable> unfinishedWrites(String folder) throws IOException {
    return call(
        folder,
        () ->
            s3
                .listMultipartUploadsPaginator(r -> r.bucket(bucket).prefix(prefix + folder))
                .uploads()
                .stream()
                .filter(upload -> upload.key().startsWith(prefix + folder))
                .<IORunnable>map(
                    upload ->
                        () ->
                            BucketUpload.abort(
                                s3, new BucketUrl(bucket, upload.key()), upload.uploadId()))
                .toList());
  }

  @Override
  public String toString() {
    return url("").toString();
  }

  /** Stores differ in whether they quote an ETag. Its text means nothing. */
  static @Nullable String tag(@Nullable String etag) {
    return etag == null || etag.replace("\"", "").isEmpty() ? null : etag.replace("\"", "");
  }

  /** Makes a request, which the SDK tries several times, and words its failure. */
  static <T> T call(BucketUrl url, Duration patience, Supplier<T> request)
      throws NoSuchFileException {
    try {
      return patiently(patience, request);
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(url.toString());
    } catch (AwsServiceException e) {
      int status = e.statusCode();
      if (status == 412) {
        throw BucketDownload.changed(url);
      }
      String code = Objects.requireNonNullElse(e.awsErrorDetails().errorCode(), "");
      // The end of a multipart upload can fail within an answer of status 200.
      boolean passing =
          status >= 500 || status == 408 || e.isThrottlingException() || PASSING.contains(code);
      throw new Failure(
          passing ? Failure.Kind.NOT_NOW : Failure.Kind.BAD_INPUT,
          "%s: the store answers %d %s %s"
                  .formatted(
                      url,
                      status,
                      code,
                      Objects.requireNonNullElse(e.awsErrorDetails().errorMessage(), ""))
                  .strip()
              + (status == 403 ? " (check the keys and their rights)" : ""),
          e);
    } catch (SdkException | UncheckedIOException e) {
      throw new Failure(Failure.Kind.NOT_NOW, url + ": " + e.getMessage(), e);
    }
  }

  /** A store that asks its callers to slow down may need far longer than the SDK's few seconds. */
  private static <T> T patiently(Duration patience, Supplier<T> request) {
    long deadline = System.nanoTime() + patience.toNanos();
    for (long pause = FIRST_PAUSE.toNanos();
        ;
        pause = Math.min(2 * pause, LONGEST_PAUSE.toNanos())) {
      try {
        return request.get();
      } catch (AwsServiceException e) {
        long left = deadline - System.nanoTime();
        if (left <= 0 || !(e.isThrottlingException() || e.statusCode() == 503)) {
          throw e;
        }
        LockSupport.parkNanos(
            Math.min(left, ThreadLocalRandom.current().nextLong(pause / 2, pause)));
      }
    }
  }

  /** For a store that is overloaded, or takes no bytes. */
  private Duration patience() {
    return lag.multipliedBy(2);
  }

  private <T> T call(String key, Supplier<T> request) throws NoSuchFileException {
    return call(url(key), patience(), request);
  }

  private BucketUrl url(String key) {
    return new BucketUrl(bucket, prefix + key);
  }
}
