package org.evenmatch.api;

import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.catalogue.Catalogue;
import org.evenmatch.service.RequestFingerprint;
import org.evenmatch.service.follow.Orders;
import org.jspecify.annotations.Nullable;

/** Makes a request's fingerprint. A parameter that is not named here counts as it is written. */
final class Fingerprints {
  private Fingerprints() {}

  static RequestFingerprint of(ApiRequest request) {
    SortedMap<String, List<String>> options = new TreeMap<>();
    request.variables().forEach((name, value) -> options.put(name, List.of(value)));
    options.remove("dataset");
    request.parameterNames().forEach(name -> options.put(name, meaning(request, name)));
    options.values().removeIf(List::isEmpty);
    return new RequestFingerprint(options);
  }

  /** A parameter's values in one spelling, and none for its default. */
  private static List<String> meaning(ApiRequest request, String name) {
    return switch (name) {
      // Attempts of one request may differ in these.
      case "position", "seen", "rejects", "footer_bytes" -> List.of();
      case "full", "whole", "allow_lost_fields", "unfinished", "settled", "renamed" ->
          request.flag(name) ? List.of("true") : List.of();
      case "publication", "before", "to" ->
          List.of(Long.toString(CatalogueRoutes.number(name, request.required(name))));
      case "max_churn" -> unless(Catalogue.MAX_CHURN, request.number(name));
      case "keep" -> unless(Orders.KEEP_DAYS, request.number(name));
      default -> request.all(name);
    };
  }

  private static List<String> unless(double usual, @Nullable Double given) {
    return given == null || given == usual ? List.of() : List.of(given.toString());
  }
}
