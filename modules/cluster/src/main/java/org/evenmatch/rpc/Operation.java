package org.evenmatch.rpc;

/**
 * A named call between nodes, with the records that it takes and returns.
 *
 * @param route how it reaches a node that is no neighbour
 * @param cacheable whether a request's answer never changes, so that a gateway may repeat it
 * @param aliased whether a node serves it under an address that it does not advertise
 */
public record Operation<Q, A>(
    String name,
    Class<Q> request,
    Class<A> answer,
    Route route,
    boolean cacheable,
    boolean aliased) {
  public enum Route {
    DIRECT,

    /** Directly, on a new connection, and so without a second try after a kept one has broken. */
    ONCE,
    RELAY,
    /** Through a relay, unless the node {@linkplain Rpc#takeShortcutsWhile takes shortcuts}. */
    SHORTCUT
  }

  public Operation(String name, Class<Q> request, Class<A> answer) {
    this(name, request, answer, Route.DIRECT, false, false);
  }

  /** The same call, if it is not safe to repeat. Any other may reach its handler twice. */
  public Operation<Q, A> once() {
    return new Operation<>(name, request, answer, Route.ONCE, cacheable, aliased);
  }

  /** The same call, for traffic between any two nodes. */
  public Operation<Q, A> viaRelays() {
    return new Operation<>(name, request, answer, Route.RELAY, cacheable, aliased);
  }

  /** The same, for a short call whose caller asks another node if it is late. */
  public Operation<Q, A> viaShortcuts() {
    return new Operation<>(name, request, answer, Route.SHORTCUT, cacheable, aliased);
  }

  /** The same call, which a gateway makes once for all nodes with the same request. */
  public Operation<Q, A> cachedByGateways() {
    return new Operation<>(name, request, answer, route, true, aliased);
  }

  /**
   * The same call, for an address that an operator gave, such as a seed. That may be an alias or a
   * load balancer, so the caller must not rely on which node answers.
   */
  public Operation<Q, A> underAnyAddress() {
    return new Operation<>(name, request, answer, route, cacheable, true);
  }
}
