package org.evenmatch.api;

import java.util.Map;
import java.util.function.Supplier;
import org.eclipse.jetty.http.HttpHeader;
import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.evenmatch.base.Failure;
import org.evenmatch.rpc.TlsRpc;
import org.evenmatch.security.Role;

/** Answers for the API on a node that has not joined yet: it is alive, and says why it waits. */
public final class StartupApi extends JsonHandler {
  private final String node;
  private final Supplier<String> trouble;

  public StartupApi(String node, Supplier<String> trouble) {
    this.node = node;
    this.trouble = trouble;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) {
    // Without a leader, a source's certificate cannot be told from a stranger's.
    boolean known = TlsRpc.role(request) != Role.SOURCE;
    boolean health = known && request.getHttpURI().getPath().equals("/health");
    Object answer =
        health
            ? Map.of("node", node, "status", "alive")
            : Problem.of(
                Failure.notNow(
                    known ? node + " has no leader: " + trouble.get() : "the node is not ready"));
    response.setStatus(health ? HttpStatus.OK_200 : HttpStatus.SERVICE_UNAVAILABLE_503);
    response.getHeaders().put(HttpHeader.CONNECTION, "close");
    response.write(true, json(answer, response), callback);
    return true;
  }
}
