package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.evenmatch.base.Failure;
import org.evenmatch.client.Client;
import org.junit.jupiter.api.Test;

/** A drop whose first attempt takes effect, if there is such a job, but is answered with 503. */
class JobDropTest extends RouteFixture {
  private final Set<String> jobs = ConcurrentHashMap.newKeySet();

  @Test
  void aJobThatAnEarlierAttemptDroppedCountsAsDropped() {
    jobs.add("job-1");
    connect().dropJob("job-1");
    assertThat(jobs).isEmpty();
  }

  @Test
  void aJobThatNeverExistedDoesNot() {
    assertFails(() -> connect().dropJob("job-2"), Failure.Kind.NOT_FOUND, "there is no job");
  }

  private Client connect() {
    return client(
        serve(
            Route.get(
                "/v1/jobs/{job}",
                Rights.READERS,
                request -> answer(jobs.contains(request.variable("job")))),
            Route.delete(
                "/v1/jobs/{job}",
                Rights.OPERATORS,
                request -> {
                  boolean found = jobs.remove(request.variable("job"));
                  if (first.getAndSet(false)) {
                    throw Failure.notNow("no leader");
                  }
                  return answer(found);
                })));
  }

  private static Object answer(boolean found) {
    if (!found) {
      throw Failure.notFound("there is no job");
    }
    return Map.of();
  }
}
