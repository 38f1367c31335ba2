package org.evenmatch.api;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Supplier;
import org.evenmatch.base.Failure;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.dataset.NameRules;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.metadata.CredentialTable;
import org.evenmatch.metadata.Metadata;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.evenmatch.service.load.Caller;
import org.jspecify.annotations.Nullable;

/** Registering, listing and revoking the credentials of sources. */
final class CredentialRoutes {
  private static final String PATH = "/v1/credentials";

  private final Supplier<Metadata> metadata;
  private final DatasetRoutes changes;

  CredentialRoutes(Supplier<Metadata> metadata, DatasetRoutes changes) {
    this.metadata = metadata;
    this.changes = changes;
  }

  List<Route> routes() {
    return List.of(
        Route.get(PATH, Rights.READERS, this::list).taking("source"),
        Route.post(PATH, Rights.OPERATORS, changes.change(this::add))
            .taking("source", "sha256", "dataset", "position"),
        Route.delete(PATH, Rights.OPERATORS, changes.change(this::revoke))
            .taking("source", "sha256", "position"));
  }

  private Object list(ApiRequest request) {
    request.takeShare(MemoryUse.LOOK_UP);
    var find = new CredentialTable.Find(request.optional("source"), null);
    return Map.of("credentials", metadata.get().query(find));
  }

  private Object add(ApiRequest request, Caller caller) {
    return Map.of("added", change(request, caller, request.required("sha256"), false));
  }

  private Object revoke(ApiRequest request, Caller caller) {
    return Map.of("revoked", change(request, caller, request.optional("sha256"), true));
  }

  private int change(ApiRequest request, Caller caller, @Nullable String sha256, boolean revokes) {
    String source = request.required("source");
    // The name must be one that a load takes.
    NameRules.checkSource(ReadOptions.fromParameters(request::optional).source());
    NameRules.checkDecoded(source);
    if (sha256 != null && !sha256.matches("\\p{XDigit}{64}")) {
      throw Failure.badInput("a certificate's SHA-256 is 64 hexadecimal digits");
    }
    String digits = sha256 == null ? null : sha256.toLowerCase(Locale.ROOT);
    List<String> datasets = request.all("dataset").stream().sorted().distinct().toList();
    datasets.forEach(name -> NameRules.checkBatch(name, null));
    var change =
        new ChangeCredentials(caller.key(), source, digits, revokes, revokes ? null : datasets);
    return caller.submit(metadata.get(), ChangeCredentials.SCOPE, source, change).orThrow();
  }
}
