package org.evenmatch.storage;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.NonWritableChannelException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Objects;
import org.apache.commons.io.IOUtils;
import org.evenmatch.base.Failure;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Reads one version of an object. Every request is pinned to the listed ETag, and every answer is
 * checked, so a read that goes on after a break or a seek never joins two versions.
 */
final class BucketDownload implements SeekableByteChannel {
  static final AwsRequestOverrideConfiguration UNENCODED =
      AwsRequestOverrideConfiguration.builder().putHeader("Accept-Encoding", "identity").build();

  private static final int ATTEMPTS = 4;

  private final S3Client s3;
  private final BucketUrl url;
  private final Duration patience;
  private final ObjectStore.Entry object;
  private final byte[] buffer = new byte[64 << 10];
  private @Nullable ResponseInputStream<GetObjectResponse> answer;
  private long position;
  private boolean open = true;

  BucketDownload(S3Client s3, BucketUrl url, Duration patience, ObjectStore.Entry object) {
    this.patience = patience;
    this.s3 = s3;
    this.url = url;
    this.object = object;
  }

  static Failure changed(BucketUrl url) {
    return Failure.badInput(url + " changed while it was read; use it once it is complete");
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    if (position >= size()) {
      return -1;
    }
    int wanted = (int) Math.min(Math.min(buffer.length, target.remaining()), size() - position);
    for (int attempt = 1; ; attempt++) {
      try {
        int count = (answer == null ? request() : answer).read(buffer, 0, wanted);
        if (count < 0) {
          throw new EOFException("the answer ended early");
        }
        target.put(buffer, 0, count);
        position += count;
        return count;
      } catch (NoSuchFileException gone) {
        throw gone;
      } catch (IOException | UncheckedIOException | SdkException e) {
        hangUp();
        if (attempt == ATTEMPTS) {
          throw new Failure(Failure.Kind.NOT_NOW, url + ": " + e.getMessage(), e);
        }
      }
    }
  }

  private InputStream request() throws IOException {
    if (object.tag() == null) {
      throw Failure.badInput(url + " has no ETag, so a change during the read would go unnoticed");
    }
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(url.bucket())
            .key(url.key())
            .ifMatch("\"" + object.tag() + "\"")
            .range(position == 0 ? null : "bytes=" + position + "-")
            .overrideConfiguration(UNENCODED)
            .build();
    ResponseInputStream<GetObjectResponse> in =
        BucketStore.call(url, patience, () -> s3.getObject(request));
    answer = in;
    try {
      in.skipNBytes(position - start(in.response()));
      return in;
    } catch (Failure refusal) {
      hangUp();
      throw refusal;
    }
  }

  /** Where in the object an answer begins. A store that ignores the range sends all of it. */
  private long start(GetObjectResponse head) {
    String range = head.contentRange();
    long start = range == null ? 0 : position;
    // An object that was stored with an encoding comes as it was stored, and so has its length.
    if (!Objects.equals(head.contentLength(), size() - start)
        || (range != null && !range.equals("bytes " + start + "-" + (size() - 1) + "/" + size()))) {
      if (head.contentEncoding() != null
          || Objects.equals(BucketStore.tag(head.eTag()), object.tag())) {
        throw Failure.badInput(
            "%s: the store does not send the object's %d bytes as they are (length %s, range %s, encoding %s)"
                .formatted(url, size(), head.contentLength(), range, head.contentEncoding()));
      }
    }
    if (!Objects.equals(BucketStore.tag(head.eTag()), object.tag())) {
      throw changed(url);
    }
    return start;
  }

  private void hangUp() {
    if (answer != null) {
      if (position < size()) {
        answer.abort();
      }
      IOUtils.closeQuietly(answer);
      answer = null;
    }
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public SeekableByteChannel position(long next) {
    if (next != position) {
      hangUp();
      position = next;
    }
    return this;
  }

  @Override
  public long size() {
    return object.size();
  }

  @Override
  public int write(ByteBuffer source) {
    throw new NonWritableChannelException();
  }

  @Override
  public SeekableByteChannel truncate(long size) {
    throw new NonWritableChannelException();
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    hangUp();
    open = false;
  }
}
