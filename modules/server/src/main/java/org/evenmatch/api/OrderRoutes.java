package org.evenmatch.api;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.metadata.order.ListOrders;
import org.evenmatch.service.follow.Orders;
import org.evenmatch.service.load.Caller;
import org.jspecify.annotations.Nullable;

/** Placing, watching and ending standing orders. */
final class OrderRoutes {
  private static final String PATH = "/v1/datasets/{dataset}/follow";
  private static final int LONGEST_WAIT_SECONDS = 300;

  /** An order as the status shows it. */
  record Following(
      String dataset,
      long publication,
      boolean halted,
      @Nullable String reason,
      @Nullable String wrongAnswers,
      double secondsBehind,
      @Nullable String job,
      boolean newRulesWait,
      double maxChurn,
      double keep) {
    static Following of(ListOrders.Status order) {
      return new Following(
          order.dataset(),
          order.publication(),
          order.halted() != null,
          order.halted(),
          order.wrongAnswers(),
          order.secondsBehind(System.currentTimeMillis()),
          order.job(),
          order.changing(),
          order.maxChurn(),
          order.keepDays());
    }
  }

  /** Also whether the changes up to a position are published. */
  private record Watched(Following order, long change, boolean published) {}

  private record First(@Nullable Long publication) {}

  private final Orders orders;
  private final DatasetRoutes changes;

  OrderRoutes(Orders orders, DatasetRoutes changes) {
    this.orders = orders;
    this.changes = changes;
  }

  List<Route> routes() {
    return List.of(
        Route.post("/v1/follow", Rights.OPERATORS, changes.change(this::place))
            .taking("max_churn", "keep", "ids", "position"),
        Route.get(PATH, Rights.EVERYONE, this::watch).taking("change", "wait").asLight(),
        Route.get(PATH + "/{order}", Rights.READERS, this::first).taking("wait").asLight(),
        Route.delete(PATH, Rights.OPERATORS, changes.change(this::stop)).taking("position"));
  }

  private Orders.Placed place(ApiRequest request, Caller caller) throws IOException {
    return orders.place(
        request.jobFile(),
        Objects.requireNonNullElse(request.number("max_churn"), Catalogue.MAX_CHURN),
        Objects.requireNonNullElse(request.number("keep"), Orders.KEEP_DAYS),
        request.optional("ids"),
        caller);
  }

  private Object stop(ApiRequest request, Caller caller) {
    orders.stop(request.variable("dataset"), caller);
    return Map.of("stopped", request.variable("dataset"));
  }

  private Watched watch(ApiRequest request) {
    String dataset = request.variable("dataset");
    ListOrders.Status order = orders.status(dataset);
    String named = request.optional("change");
    long change = named == null ? order.saved() : position("change", named);
    if (order.published() < change && request.optional("wait") != null) {
      order = orders.awaitChange(dataset, change, wait(request));
    }
    return new Watched(Following.of(order), change, order.published() >= change);
  }

  private First first(ApiRequest request) {
    long rules = position("order", request.variable("order"));
    OptionalLong first = orders.awaitRules(request.variable("dataset"), rules, wait(request));
    return new First(first.isPresent() ? first.getAsLong() : null);
  }

  private static Duration wait(ApiRequest request) {
    double seconds = Objects.requireNonNullElse(request.number("wait"), 0.0);
    return Duration.ofMillis((long) (1e3 * Math.clamp(seconds, 0, LONGEST_WAIT_SECONDS)));
  }

  private static long position(String name, String text) {
    if (!text.matches("[0-9]{1,18}")) {
      throw Failure.badInput(name + " must be a number from an earlier answer, not '" + text + "'");
    }
    return Long.parseLong(text);
  }
}
