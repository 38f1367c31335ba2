package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import org.evenmatch.membership.FakeCluster;
import org.junit.jupiter.api.Test;

class DescriptionTest {
  private record Signature(String method, String path, boolean changes, Set<String> query) {}

  @Test
  void listsExactlyTheServersRoutesWithTheirParametersAndRights() throws Exception {
    try (FakeCluster cluster = new FakeCluster(0)) {
      List<Signature> served =
          RouteFixture.realRoutes(cluster.add("a")).stream()
              .map(
                  route ->
                      new Signature(
                          route.method(), route.template(), route.changes(), route.parameters()))
              .toList();
      Description description = new Description();
      assertThat(description.operations())
          .map(
              op ->
                  new Signature(
                      op.method(),
                      op.path(),
                      op.body().has("x-changes"),
                      description.parameters(op, "query")))
          .containsExactlyInAnyOrderElementsOf(served);
    }
  }
}
