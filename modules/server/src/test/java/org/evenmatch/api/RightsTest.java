package org.evenmatch.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.commons.io.IOUtils;
import org.evenmatch.dataset.Batch;
import org.evenmatch.membership.Cluster;
import org.evenmatch.membership.FakeCluster;
import org.evenmatch.metadata.BatchInfo;
import org.evenmatch.metadata.DatasetTable.Upload;
import org.evenmatch.metadata.StagedBatch;
import org.evenmatch.metadata.UploadIds;
import org.evenmatch.metadata.batch.BeginUpload;
import org.evenmatch.metadata.batch.ConfirmBatch;
import org.evenmatch.metadata.member.ChangeCredentials;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.Issuer;
import org.evenmatch.security.Role;
import org.junit.jupiter.api.Test;

/** Calls every route with every credential, and compares who gets in with {@code rights.txt}. */
class RightsTest extends RouteFixture {
  private String address;

  @Test
  void eachRouteAdmitsExactlyTheCredentialsThatAreListed() throws Exception {
    FakeCluster fake = own(new FakeCluster(0));
    Cluster node = fake.add("a");
    members = () -> node;
    List<Route> routes = realRoutes(node);
    address = serve(routes.stream().map(each -> each.answeredBy(_ -> 1)).toArray(Route[]::new));
    Map<Role, HttpClient> signed = new LinkedHashMap<>();
    for (Role role : List.of(Role.NODE, Role.CLIENT, Role.READ_ONLY)) {
      signed.put(role, http(Credentials.load(credentials, role)));
    }
    HttpClient library = http(registered(fake));
    List<String> matrix = new ArrayList<>();
    for (Route route : routes) {
      StringBuilder row = new StringBuilder(route.method() + " " + route.template() + ":");
      for (var each : signed.entrySet()) {
        if (admits(each.getValue(), route, "other", "records-1")) {
          row.append(' ').append(each.getKey());
        }
      }
      matrix.add(row + libraryRights(library, route));
    }
    assertThat(matrix)
        .containsExactlyInAnyOrderElementsOf(
            IOUtils.toString(getClass().getResource("rights.txt"), StandardCharsets.UTF_8)
                .lines()
                .toList());
  }

  @Test
  void aLibraryIsAdmittedToNoRouteOfAnotherDataSet() throws Exception {
    FakeCluster fake = own(new FakeCluster(0));
    Cluster node = fake.add("a");
    members = () -> node;
    List<Route> routes = realRoutes(node);
    address = serve(routes.stream().map(each -> each.answeredBy(_ -> 1)).toArray(Route[]::new));
    Credentials holder = registered(fake);
    HttpClient library = http(holder);
    Upload upload = new Upload(UploadIds.of(1, "k"), "catalog", "k", "a");
    Batch empty = new Batch("own", false, List.of(), List.of(), null, 0, Map.of(), 0, 0, 0);
    StagedBatch staged = new StagedBatch(upload, empty, false, 100, 0, 0, List.of());
    fake.submit(new BeginUpload(upload, "own", false));
    fake.submit(new ConfirmBatch(staged, null, new BatchInfo(0, List.of(), null, null), 1, false));

    for (List<String> datasets : Arrays.asList(List.of("catalog"), null)) {
      fake.submit(new ChangeCredentials("revoke" + datasets, "own", null, true)).orThrow();
      fake.submit(new ChangeCredentials("add" + datasets, "own", holder.sha256(), false, datasets))
          .orThrow();
      for (Route route :
          routes.stream().filter(each -> each.template().contains("{dataset}")).toList()) {
        assertThat(admits(library, route, "own", "")).as(route.template()).isFalse();
      }
    }
  }

  private String libraryRights(HttpClient library, Route route) throws Exception {
    if (admits(library, route, "other", "records-1")) {
      return " library";
    }
    boolean own = admits(library, route, "own", "records-1");
    boolean merged = admits(library, route, "other", "merged-1");
    assertThat(admits(library, route, "own", "merged-1")).isEqualTo(own || merged);
    assertThat(admits(library, route, null, "records-1")).isFalse();
    return (own ? " library(own source)" : "") + (merged ? " library(merged export)" : "");
  }

  private boolean admits(HttpClient http, Route route, String source, String export)
      throws Exception {
    String path = route.template().replace("{export}", export).replaceAll("\\{\\w+}", "x");
    String query =
        source != null && route.parameters().contains("source") ? "?source=" + source : "";
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("https://" + address + path + query))
            .method(route.method(), HttpRequest.BodyPublishers.noBody())
            .build();
    int status = http.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
    assertThat(status).as(request.toString()).isIn(200, 403);
    return status == 200;
  }

  private Credentials registered(FakeCluster fake) throws IOException {
    Path own = folder.resolve("own");
    Issuer.createForSource(own, Credentials.load(credentials, Role.CLIENT));
    Credentials library =
        Credentials.load(
            Credentials.authority(credentials), Role.SOURCE.certificate(own), Role.SOURCE.key(own));
    fake.submit(new ChangeCredentials("key", "own", library.sha256(), false, List.of("x")))
        .orThrow();
    return library;
  }

  private HttpClient http(Credentials holder) {
    return own(HttpClient.newBuilder().sslContext(holder.clientContext()).build());
  }
}
