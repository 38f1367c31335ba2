package org.evenmatch.rpc;

/** A named call between nodes, with the records that it takes and returns. */
public record Operation<Q, A>(String name, Class<Q> request, Class<A> answer) {}
