package org.evenmatch.rpc;

/**
 * A named call between nodes, with the records that it takes and returns.
 *
 * @param relayed whether it goes through a relay to a node that is no neighbour
 * @param cacheable whether a request's answer never changes, so that a gateway may repeat it
 * @param aliased whether a node serves it under an address that it does not advertise
 */
public record Operation<Q, A>(
    String name,
    Class<Q> request,
    Class<A> answer,
    boolean relayed,
    boolean cacheable,
    boolean aliased) {
  public Operation(String name, Class<Q> request, Class<A> answer) {
    this(name, request, answer, false, false, false);
  }

  /** The same call, for traffic between any two nodes. */
  public Operation<Q, A> viaRelays() {
    return new Operation<>(name, request, answer, true, cacheable, aliased);
  }

  /** The same call, which a gateway makes once for all nodes with the same request. */
  public Operation<Q, A> cachedByGateways() {
    return new Operation<>(name, request, answer, relayed, true, aliased);
  }

  /**
   * The same call, for an address that an operator gave, such as a seed. That may be an alias or a
   * load balancer, so the caller must not rely on which node answers.
   */
  public Operation<Q, A> underAnyAddress() {
    return new Operation<>(name, request, answer, relayed, cacheable, true);
  }
}
