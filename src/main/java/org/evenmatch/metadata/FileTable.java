package org.evenmatch.metadata;

/** Which files are referred to, and which nodes hold them. */
public final class FileTable {}
