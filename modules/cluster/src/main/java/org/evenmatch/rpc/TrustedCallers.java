package org.evenmatch.rpc;

import org.eclipse.jetty.io.EndPoint;
import org.eclipse.jetty.server.ConnectionMetaData;
import org.eclipse.jetty.server.Handler;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.eclipse.jetty.util.Callback;
import org.evenmatch.security.Credentials;
import org.evenmatch.security.PeerCheck;

/** Cuts an HTTPS connection whose caller's authority is no longer trusted. */
final class TrustedCallers extends Handler.Wrapper {
  private static final String CHECK = PeerCheck.class.getName();

  private final Credentials credentials;

  TrustedCallers(Handler next, Credentials credentials) {
    super(next);
    this.credentials = credentials;
  }

  @Override
  public boolean handle(Request request, Response response, Callback callback) throws Exception {
    ConnectionMetaData connection = request.getConnectionMetaData();
    EndPoint endPoint = connection.getConnection().getEndPoint();
    if (connection.getAttribute(CHECK) == null) {
      connection.setAttribute(
          CHECK, credentials.checkOfAnyRole(endPoint.getSslSessionData().sslSession()));
    }
    if (((PeerCheck) connection.getAttribute(CHECK)).passes()) {
      return super.handle(request, response, callback);
    }
    endPoint.close();
    callback.failed(new Request.Handler.AbortException("the caller is no longer trusted"));
    return true;
  }
}
