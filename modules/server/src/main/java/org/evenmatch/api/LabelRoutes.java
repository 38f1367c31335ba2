package org.evenmatch.api;

import java.io.IOException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.evenmatch.base.Failure;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.service.load.Datasets;
import org.evenmatch.train.Training;
import org.jspecify.annotations.Nullable;

/** The requests that hold labels or a sample on this node's heap. It serves one at a time. */
final class LabelRoutes {
  private static final Duration LONGEST_TRAINING = Duration.ofDays(1);

  /** The labels and the sample may each take this part of the node's memory. */
  private static final int MEMORY_PARTS = 5;

  private final Api.Services services;
  private final Semaphore turn = new Semaphore(1, true);

  LabelRoutes(Api.Services services) {
    this.services = services;
  }

  List<Route> routes() {
    return List.of(Route.post("/v1/trainings", inTurn(this::train)).taking("source"));
  }

  private Route.Endpoint inTurn(Route.Endpoint endpoint) {
    return request -> {
      try {
        turn.acquire();
      } catch (InterruptedException e) {
        throw Failure.interrupted(e);
      }
      try {
        return endpoint.answer(request);
      } finally {
        turn.release();
      }
    };
  }

  private Training train(ApiRequest request) throws IOException {
    if (!request.isMultipart()) {
      return train(request, request.text(), null);
    }
    Iterator<Datasets.File> files = request.files();
    String jobFile = ApiRequest.text(next(files).bytes());
    Datasets.File file = next(files);
    Labels labels = new Labels(file.name(), file.bytes(), request.all("source"), memory());
    if (files.hasNext()) {
      throw wrongParts();
    }
    return train(request, jobFile, labels);
  }

  private Training train(ApiRequest request, String jobFile, @Nullable Labels labels) {
    return services
        .jobs()
        .train(request.idempotencyKey(), jobFile, labels, memory(), LONGEST_TRAINING)
        .orElseThrow(() -> HttpFailure.conflict("the training has not ended after a day"));
  }

  private long memory() {
    return services.cluster().self().member().memory() / MEMORY_PARTS;
  }

  private static Datasets.File next(Iterator<Datasets.File> files) {
    if (!files.hasNext()) {
      throw wrongParts();
    }
    return files.next();
  }

  private static Failure wrongParts() {
    return Failure.badInput("send two files: the job file, and then the labels");
  }
}
