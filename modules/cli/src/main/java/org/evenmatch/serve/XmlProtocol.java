package org.evenmatch.serve;

import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers requests with XML. It asks the cluster before it writes, so a failure sets the status.
 */
interface XmlProtocol {
  /** A response that is ready to be written. */
  interface Reply {
    void write(XmlOut out) throws IOException;
  }

  /**
   * What was asked.
   *
   * @param parameters null if they are not percent-encoded UTF-8
   * @param atEnd takes what to do once the reply has been written, or has failed
   */
  record Call(URI base, @Nullable Map<String, List<String>> parameters, Consumer<Runnable> atEnd) {}

  Reply answer(Call call);
}
