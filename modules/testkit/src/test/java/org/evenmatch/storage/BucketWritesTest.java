package org.evenmatch.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.evenmatch.base.Failure;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A write counts only once the store shows it. */
final class BucketWritesTest {
  @AutoClose private final FakeBucket bucket;

  BucketWritesTest() throws IOException {
    bucket = new FakeBucket();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<CompleteMultipartUploadResult><ETag>new</ETag></CompleteMultipartUploadResult>",
        "<Error><Code>SlowDown</Code></Error>",
        "<Error><Code>InternalError</Code></Error>"
      })
  void aCompletionThatStoresNothingIsWorthAnotherTry(String completion) {
    byte[] large = new byte[9 << 20];
    bucket.objects.put("a", large.clone());
    large[0] = 1;
    bucket.completion = completion;
    assertFailsForNow(() -> bucket.store("").write("a", out -> out.write(large)));
  }

  @ParameterizedTest
  @CsvSource({"504, true", "403, false"})
  void aFailedFolderKeepsItsMarkWhileAPartMayStillArrive(int status, boolean marked)
      throws IOException {
    bucket.fault =
        request -> request.startsWith("PUT") && request.contains("part.csv") ? status : 0;
    try (BucketFolder folder = new BucketFolder(bucket.store("out"))) {
      assertThatThrownBy(() -> folder.write("part.csv", out -> out.write('x')));
    }
    assertThat(bucket.objects.keySet()).isEqualTo(marked ? Set.of("out/_temporary") : Set.of());
  }

  @Test
  void anAttemptMayStillArriveAfterItsRepeatHasSucceeded() throws IOException {
    AtomicBoolean first = new AtomicBoolean(true);
    bucket.fault = request -> request.contains("part.csv") && first.getAndSet(false) ? 504 : 0;
    try (BucketFolder folder = new BucketFolder(bucket.store("out"))) {
      folder.write("part.csv", out -> out.write('x'));
    }
    assertThat(bucket.objects).containsOnlyKeys("out/_temporary");
  }

  @Test
  void aConfirmedWriteThatIsLostFails() {
    bucket.losesWrites = true;
    assertFailsForNow(() -> bucket.store("").write("a", out -> out.write('x')));
  }

  @Test
  void aFolderThatListingsDoNotShowIsNotTakenForEmpty() {
    bucket.put("out/part.csv", "last night");
    bucket.unlisted = _ -> true;
    assertFailsForNow(() -> new BucketFolder(bucket.store("out")));
    assertThat(bucket.objects).containsOnlyKeys("out/part.csv");
  }

  @Test
  void aMarkThatWasStoredDespiteAnErrorGoesAgain() {
    bucket.fault =
        request -> {
          boolean isMark = request.startsWith("PUT") && request.contains("_temporary");
          if (isMark) {
            bucket.put("out/_temporary", "");
          }
          return isMark ? 403 : 0;
        };
    assertThatThrownBy(() -> new BucketFolder(bucket.store("out")));
    assertThat(bucket.objects).isEmpty();
  }

  @Test
  @Timeout(value = 100, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void anUploadThatTheStoreStopsReadingEnds() {
    bucket.readsNoUploads = true;
    assertFailsForNow(() -> bucket.store("").write("a", out -> out.write(new byte[8 << 20])));
  }

  @Test
  void anObjectWithAnotherTagCountsIfItHasTheContent() throws IOException {
    byte[] large = new byte[9 << 20];
    bucket.objects.put("a", large);
    bucket.completion =
        "<CompleteMultipartUploadResult><ETag>other</ETag></CompleteMultipartUploadResult>";
    BucketStore store = bucket.store("");
    assertThat(store.list("")).containsExactly(store.write("a", out -> out.write(large)));
  }

  private static void assertFailsForNow(ThrowingCallable write) {
    assertThatThrownBy(write).hasFieldOrPropertyWithValue("kind", Failure.Kind.NOT_NOW);
  }
}
