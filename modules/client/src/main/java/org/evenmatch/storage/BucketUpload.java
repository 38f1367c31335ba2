package org.evenmatch.storage;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.function.Uncheck;
import org.apache.commons.io.input.ProxyInputStream;
import org.evenmatch.base.Failure;
import org.evenmatch.base.TemporaryFile;
import org.evenmatch.base.Waits;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.utils.Md5Utils;

/** Streams an object in parts. Only {@link #finish} makes it appear. */
final class BucketUpload extends OutputStream {
  /**
   * Some stores demand equal parts, and the size is not known. The 10,000 that S3 allows hold 880
   * GB.
   */
  static final int PART_BYTES = 84 << 20;

  private static final int MOST_PARTS = 10_000;
  private static final int HEAP_BYTES = 8 << 20;

  private final S3Client s3;
  private final BucketUrl url;
  private final Duration stall;
  private final List<CompletedPart> parts = new ArrayList<>();
  private final TemporaryFile part = TemporaryFile.ofClient(HEAP_BYTES);
  private final int partBytes;
  private long size;
  private volatile long lastProgress;
  private @Nullable String multipart;

  /** A request ends once the store has taken none of its bytes for {@code stall}. */
  BucketUpload(S3Client s3, BucketUrl url, Duration stall, int partBytes) {
    this.partBytes = partBytes;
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
      int count = (int) Math.min(length - done, partBytes - part.size());
      if (count == 0) {
        sendPart();
      }
      part.append(bytes, from + done, count);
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
                stall,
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
        () -> Uncheck.get(() -> BucketStore.call(url, stall, request)));
  }

  private void sendPart() throws IOException {
    if (multipart == null) {
      multipart =
          BucketStore.call(
                  url,
                  stall,
                  () -> s3.createMultipartUpload(r -> r.bucket(url.bucket()).key(url.key())))
              .uploadId();
    }
    int number = parts.size() + 1;
    if (number > MOST_PARTS) {
      throw Failure.badInput(url + ": one object holds 880 GB at most; export to a folder");
    }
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
    part.clear();
  }

  private InputStream content() {
    return new ProxyInputStream(part.open()) {
      @Override
      protected void afterRead(int count) {
        lastProgress = System.nanoTime();
      }
    };
  }

  private RequestBody body() {
    return RequestBody.fromContentProvider(this::content, part.size(), "application/octet-stream");
  }

  @Override
  public void close() throws IOException {
    part.close();
    if (multipart != null) {
      abort(s3, url, multipart);
      multipart = null;
    }
  }
}
