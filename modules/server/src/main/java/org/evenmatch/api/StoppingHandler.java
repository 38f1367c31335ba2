package org.evenmatch.api;

import org.eclipse.jetty.http.HttpStatus;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.server.handler.GracefulHandler;
import org.eclipse.jetty.util.Callback;
import org.evenmatch.base.Failure;

/**
 * Lets a stopping node finish its requests. It is not ready then, so a header tells their callers
 * not to give them up.
 */
final class StoppingHandler extends GracefulHandler {
  private static final String STOPPING = "Evenmatch-Stopping";

  private volatile boolean stopping;

  StoppingHandler(Handler api) {
    super(api);
  }

  /** Call it before the node turns unready. */
  void announce() {
    stopping = true;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    if (stopping) {
      response.getHeaders().put(STOPPING, "true");
    }
    return super.handle(request, response, callback);
  }

  @Override
  protected void handleShutdownRejection(Request request, Response response, Callback callback) {
    response.setStatus(HttpStatus.SERVICE_UNAVAILABLE_503);
    Object problem = JsonHandler.Problem.of(Failure.notNow("this node is stopping"));
    response.write(true, JsonHandler.json(problem, response), callback);
  }
}
