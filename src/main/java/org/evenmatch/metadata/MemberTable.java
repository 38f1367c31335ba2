package org.evenmatch.metadata;

/** The nodes that have joined. */
public final class MemberTable {}
