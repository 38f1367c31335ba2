package org.evenmatch.api;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.evaluate.Evaluation;
import org.evenmatch.evaluate.Evaluator;
import org.evenmatch.evaluate.JobOutput;
import org.evenmatch.evaluate.Labels;
import org.evenmatch.metadata.batch.DatasetFields;
import org.evenmatch.service.CommittedJob;
import org.evenmatch.service.Results;
import org.evenmatch.suggest.Suggester;
import org.evenmatch.train.Sampler;
import org.evenmatch.train.Trainer;
import org.evenmatch.train.Training;
import org.evenmatch.train.TrainingFlow;
import org.jspecify.annotations.Nullable;

/** The requests that hold labels or a sample on this node's heap. It serves one at a time. */
final class LabelRoutes {
  private static final Duration LONGEST_TRAINING = Duration.ofDays(1);

  /** The labels may take this part of the node's memory. */
  private static final int MEMORY_PARTS = 5;

  /** What an evaluation holds for each record, if all entities have two. */
  private static final long HEAP_PER_RECORD = 12;

  /** What it holds to find the record and the entity of each id in the labels. */
  private static final long HEAP_PER_LABELLED_ID = 160;

  /** So many requests may have their labels on the node's disk. */
  private static final int COPIES = 4;

  private final Api.Services services;
  private final Semaphore turn = new Semaphore(1, true);
  private final Semaphore copies = new Semaphore(COPIES, true);

  LabelRoutes(Api.Services services) {
    this.services = services;
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/trainings", Rights.OPERATORS, this::train).taking("source"),
        Route.post("/v1/datasets/{dataset}/suggestions", Rights.OPERATORS, this::suggest)
            .taking("link", "may_change", "source", "file"),
        Route.post("/v1/jobs/{job}/evaluations", Rights.OPERATORS, this::evaluate)
            .taking("source", "file", "min_score", "sweep", "reader"));
  }

  private Training train(ApiRequest request) throws IOException {
    if (!request.isMultipart()) {
      String jobFile = request.jobFile();
      TrainingFlow.Request sample = new Trainer(jobFile, null).request();
      request.takeTurn(turn);
      return fit(request, request.idempotencyKey(), sample, () -> null, false);
    }
    CopiedFiles files = receive(request, 2);
    String jobFile = ApiRequest.text(files.open(files.entries().getFirst()));
    Supplier<@Nullable Labels> labels = () -> labels(request, files, _ -> {});
    return fit(request, request.idempotencyKey(), sample(request, jobFile, labels), labels, false);
  }

  private Training suggest(ApiRequest request) throws IOException {
    String dataset = request.variable("dataset");
    boolean labelled = request.isMultipart() || request.optional("file") != null;
    CopiedFiles files = labelled ? receive(request, 1) : null;
    if (files == null) {
      if (!request.jobFile().isEmpty()) {
        throw Failure.badInput("send no body, or send labels and name their file in 'file'");
      }
      request.takeTurn(turn);
    }
    DatasetFields.Answer fields = services.cluster().metadata().query(new DatasetFields(dataset));
    if (!fields.exists()) {
      throw Failure.notFound("there is no data set named " + dataset);
    }
    // Each job file has a key of its own, as a repeat may see other records and write others.
    String key = request.idempotencyKey();
    UnaryOperator<String> keyOf = job -> key + " " + job.hashCode();
    Sampler sampler =
        new Sampler() {
          @Override
          public <T> T draw(TrainingFlow.Request sample, Reader<T> reader) {
            return LabelRoutes.this.draw(request, keyOf.apply(sample.jobFile()), sample, reader);
          }
        };
    Supplier<@Nullable Labels> labels =
        () -> files == null ? null : labels(request, files, _ -> {});
    boolean hasMarc = !fields.marcSources().isEmpty();
    Boolean link = request.optional("link") == null ? null : request.flag("link");
    return new Suggester(dataset, fields.names(), hasMarc, link, request.all("may_change"), sampler)
        .suggest(
            labelled,
            job -> fit(request, keyOf.apply(job), sample(request, job, labels), labels, true));
  }

  /** Takes so many files, of which the last has the labels, and only then waits for the turn. */
  private CopiedFiles receive(ApiRequest request, int count) throws IOException {
    CopiedFiles files =
        request.copyFiles(
            copies,
            memory(),
            () -> Failure.badInput("the labels do not fit in the node's memory; send fewer rows"));
    if (files.entries().size() != count) {
      throw Failure.badInput(
          "send the labels as one file; for training, send the job file before them");
    }
    request.takeTurn(turn);
    return files;
  }

  private Object evaluate(ApiRequest request) throws IOException {
    CopiedFiles files = receive(request, 1);
    return new JobHolds(services.leases(), JobRoutes::job, false)
        .during(request, (_, run) -> evaluate(request, services.results().open(run), files));
  }

  private Evaluation evaluate(ApiRequest request, CommittedJob job, CopiedFiles files) {
    double threshold =
        Objects.requireNonNullElse(request.number("min_score"), job.spec().threshold());
    long forRecords = HEAP_PER_RECORD * job.result().findings().records();
    if (forRecords > memory()) {
      throw Failure.badInput(
          job.id() + " has too many records to evaluate on a node; use the command evaluate");
    }
    JobOutput output = output(job, services.entities().prepare(job.id(), threshold));
    request.takeShare(MemoryUse.EXPORT);
    try (EvaluationMemory memory = new EvaluationMemory(request.budget())) {
      Labels labels = labels(request, files, memory::need);
      memory.need(labels.heapBytes() + HEAP_PER_LABELLED_ID * labels.size() + forRecords);
      return Evaluator.evaluate(output, labels, threshold, request.flag("sweep"), null);
    }
  }

  private JobOutput output(CommittedJob job, int entityParts) {
    return new JobOutput() {
      @Override
      public void forEachPair(double minScore, PairSink pairs) {
        Results.Filter filter = new Results.Filter(minScore, List.of());
        for (int part = 0, parts = services.results().parts(job, filter); part < parts; part++) {
          services
              .results()
              .pairs(
                  job,
                  filter,
                  part,
                  batch ->
                      IntStream.range(0, batch.size())
                          .forEach(
                              i ->
                                  pairs.accept(
                                      batch.ids().text(batch.left()[i]),
                                      batch.ids().text(batch.right()[i]),
                                      batch.scores()[i])));
        }
      }

      @Override
      public void forEachEntity(double minScore, BiConsumer<String, String> records) {
        for (int part = 0; part < entityParts; part++) {
          services
              .entities()
              .read(
                  job.id(),
                  minScore,
                  part,
                  entityParts,
                  (ids, of) ->
                      IntStream.range(0, ids.rows())
                          .forEach(row -> records.accept(ids.text(row), of.text(row))));
        }
      }
    };
  }

  private static TrainingFlow.Request sample(
      ApiRequest request, String jobFile, Supplier<@Nullable Labels> labels) {
    try (var _ = new TrainingMemory(request.budget())) {
      return new Trainer(jobFile, labels.get()).request();
    }
  }

  /** The labels are read twice, as no memory may be held while the cluster draws the sample. */
  private Training fit(
      ApiRequest request,
      String key,
      TrainingFlow.Request sample,
      Supplier<@Nullable Labels> labels,
      boolean suggested) {
    return draw(
        request,
        key,
        sample,
        (files, drawn, heap) -> {
          Labels known = labels.get();
          long held = known == null ? 0 : known.heapBytes();
          return new Trainer(sample.jobFile(), known)
              .fit(files, drawn, suggested, bytes -> heap.accept(held + bytes));
        });
  }

  private <T> T draw(
      ApiRequest request, String key, TrainingFlow.Request sample, Sampler.Reader<T> reader) {
    return services
        .jobs()
        .sample(
            key,
            sample,
            LONGEST_TRAINING,
            (files, drawn) -> {
              try (TrainingMemory memory = new TrainingMemory(request.budget())) {
                return reader.read(files, drawn, memory::need);
              }
            })
        .orElseThrow(() -> HttpFailure.conflict("the training has not ended after a day"));
  }

  private Labels labels(ApiRequest request, CopiedFiles files, LongConsumer reserve) {
    CopiedFiles.Entry file = files.entries().getLast();
    return Uncheck.get(
        () -> new Labels(file.name(), files.open(file), request.all("source"), memory(), reserve));
  }

  private long memory() {
    return services.cluster().self().member().memory() / MEMORY_PARTS;
  }
}
