package org.evenmatch.cli;

import org.evenmatch.base.Failure;
import org.evenmatch.cli.output.Display;
import org.evenmatch.client.ApiCall;
import org.evenmatch.client.Client;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;

/** Lets a command that changes a followed data set wait for the change's publication. */
final class PublishedOption {
  private static final int WAIT_SECONDS = 5;

  @Option(
      names = "--published",
      description = "Return only once a publication has the change. The data set must be followed.")
  private boolean wanted;

  /** Refuses a change that would not be published. */
  void requireFollowed(Client client, String dataset) {
    if (wanted) {
      JsonNode order = client.json(ApiCall.get("datasets", dataset, "follow")).path("order");
      if (order.path("halted").asBoolean()) {
        throw Failure.badInput(halted(order) + "\nNothing was changed.");
      }
    }
  }

  /** Waits until all that has been saved is published. */
  void await(Client client, String dataset) {
    if (!wanted) {
      return;
    }
    ApiCall wait = ApiCall.get("datasets", dataset, "follow").with("wait", WAIT_SECONDS);
    try {
      JsonNode answer = client.json(wait);
      while (!answer.path("published").asBoolean()) {
        if (answer.at("/order/halted").asBoolean()) {
          throw Failure.badInput(halted(answer.path("order")));
        }
        answer = client.json(wait.with("change", answer.path("change").asLong()));
      }
      Display.note(
          "Publication " + answer.at("/order/publication").asString() + " has the change.");
    } catch (Failure failure) {
      // Its own exit code would say that nothing was changed, or that a repeat is safe.
      throw new Failure(
          Failure.Kind.DAMAGED, "the change is saved, but not published: " + failure.getMessage());
    }
  }

  private static String halted(JsonNode order) {
    return "the order of %s is halted: %s"
        .formatted(order.path("dataset").asString(), order.path("reason").asString());
  }
}
