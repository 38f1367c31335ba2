package org.evenmatch.storage;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.Waits;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * Streams an object of any size through one part's memory. Only {@link #finish} makes it appear.
 */
final class BucketUpload extends OutputStream {
  private static final int FIRST_PART_BYTES = 8 << 20;

  /** Parts grow after so many, so that the 10,000 that S3 allows hold 880 GB. */
  private static final int PARTS_OF_A_SIZE = 500;

  private final S3Client s3;
  private final BucketUrl url;
  private final Duration stall;
  private final List<CompletedPart> parts = new ArrayList<>();
  private byte[] part = new byte[0];
  private int filled;
  private long size;
  private volatile long lastProgress;
  private @Nullable String multipart;

  /** A request ends once the store has taken none of its bytes for {@code stall}. */
  BucketUpload(S3Client s3, BucketUrl url, Duration stall) {
    this.stall = stall;
    this.s3 = s3;
    this.url = url;
  }

  /** Discards an upload's parts, if the store lets it. */
  static void abort(S3Client s3, BucketUrl url, String id) {
    try {
      s3.abortMultipartUpload(r -> r.bucket(url.bucket()).key(url.key()).uploadId(id));
    } catch (SdkException | UncheckedIOException _) {
      // The upload has ended, or its parts stay unseen until the next try.
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int from, int length) throws IOException {
    for (int done = 0; done < length; ) {
      int partBytes = FIRST_PART_BYTES * (1 + parts.size() / PARTS_OF_A_SIZE);
      int count = Math.min(length - done, partBytes - filled);
      if (count == 0) {
        sendPart();
      } else if (filled + count > part.length) {
        part = Arrays.copyOf(part, Math.clamp(2L * part.length, filled + count, partBytes));
      }
      System.arraycopy(bytes, from + done, part, filled, count);
      filled += count;
      done += count;
    }
    size += length;
  }

  long size() {
    return size;
  }

  /** Returns the object's ETag. */
  String finish() throws IOException {
    if (multipart == null) {
      String md5 = Md5Utils.md5AsBase64(content());
      return confirmed(
          send(() ->
                  s3.putObject(r -> r.bucket(url.bucket()).key(url.key()).contentMD5(md5), body()))
              .eTag());
    }
    sendPart();
    String tag =
        BucketStore.call(
                url,
                () ->
                    s3.completeMultipartUpload(
                        r ->
                            r.bucket(url.bucket())
                                .key(url.key())
                                .uploadId(multipart)
                                .multipartUpload(all -> all.parts(parts))))
            .eTag();
    String confirmed = confirmed(tag);
    multipart = null;
    return confirmed;
  }

  /** The SDK takes an empty answer for a result without fields. */
  private String confirmed(@Nullable String etag) {
    String tag = BucketStore.tag(etag);
    if (tag == null) {
      throw Failure.notNow(url + ": the store has not confirmed the object with an ETag");
    }
    return tag;
  }

  /** The HTTP client's own timeouts cover connecting and reading, but not writing. */
  private <T> T send(Supplier<T> request) {
    lastProgress = System.nanoTime();
    return Waits.unless(
        () -> System.nanoTime() - lastProgress > stall.toNanos(),
        url + ": the store has stopped taking the upload",
        () -> Uncheck.get(() -> BucketStore.call(url, request)));
  }

  private void sendPart() throws IOException {
    if (multipart == null) {
      multipart =
          BucketStore.call(
                  url, () -> s3.createMultipartUpload(r -> r.bucket(url.bucket()).key(url.key())))
              .uploadId();
    }
    int number = parts.size() + 1;
    String md5 = Md5Utils.md5AsBase64(content());
    String tag =
        send(() ->
                s3.uploadPart(
                    r ->
                        r.bucket(url.bucket())
                            .key(url.key())
                            .uploadId(multipart)
                            .partNumber(number)
                            .contentMD5(md5),
                    body()))
            .eTag();
    parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
    filled = 0;
  }

  private InputStream content() {
    return new ProxyInputStream(new ByteArrayInputStream(part, 0, filled)) {
      @Override
      protected void afterRead(int count) {
        lastProgress = System.nanoTime();
      }
    };
  }

  private RequestBody body() {
    return RequestBody.fromContentProvider(this::content, filled, "application/octet-stream");
  }

  @Override
  public void close() {
    if (multipart != null) {
      abort(s3, url, multipart);
      multipart = null;
    }
  }
}
