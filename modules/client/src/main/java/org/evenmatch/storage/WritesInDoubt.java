package org.evenmatch.storage;

import java.util.concurrent.atomic.AtomicInteger;
import software.amazon.awssdk.core.SdkRequest;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;

/**
 * Counts the attempts to make an object that the store has neither confirmed nor refused. Such an
 * attempt can take effect at any time, also after its repeat has.
 */
final class WritesInDoubt implements ExecutionInterceptor {
  private final AtomicInteger attempts = new AtomicInteger();

  boolean any() {
    return attempts.get() > 0;
  }

  @Override
  public void beforeTransmission(Context.BeforeTransmission call, ExecutionAttributes attributes) {
    count(call.request(), 1);
  }

  @Override
  public void afterTransmission(Context.AfterTransmission call, ExecutionAttributes attributes) {
    int status = call.httpResponse().statusCode();
    if (status >= 300 && status < 500 && status != 408) {
      count(call.request(), -1);
    }
  }

  @Override
  public void afterExecution(Context.AfterExecution call, ExecutionAttributes attributes) {
    count(call.request(), -1);
  }

  private void count(SdkRequest request, int change) {
    if (request instanceof PutObjectRequest || request instanceof CompleteMultipartUploadRequest) {
      attempts.addAndGet(change);
    }
  }
}
