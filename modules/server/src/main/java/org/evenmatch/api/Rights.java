package org.evenmatch.api;

import java.util.stream.Stream;
import org.evenmatch.base.Failure;
import org.evenmatch.security.Role;
import org.evenmatch.service.RecordExports;

/** Who may call a route besides operators, who hold the client or the node credential. */
enum Rights {
  /** Nobody else. */
  OPERATORS,
  /** The read-only credential. */
  READERS,
  /** The read-only credential and every library. */
  EVERYONE,
  /** The library that the parameter {@code source} names. */
  OWN_SOURCE,
  /** That library, and the read-only credential. */
  READERS_AND_OWN_SOURCE,
  /** Every library. {@link SourceCaller} hides the uploads of the others from it. */
  OWN_UPLOAD,
  /** The read-only credential, and every library if the export is one of a publication. */
  MERGED_EXPORT;

  boolean admitReadOnly() {
    return this == READERS
        || this == READERS_AND_OWN_SOURCE
        || this == EVERYONE
        || this == MERGED_EXPORT;
  }

  /** Throws if the read-only credential calls, and may not. */
  void require(Role role) {
    if (role == Role.READ_ONLY && !admitReadOnly()) {
      throw refusal("the read-only credential cannot change anything");
    }
  }

  /** Throws if no library may call. This needs nothing of the request's body. */
  void requireOpen(String source) {
    if (this == OPERATORS || this == READERS) {
      throw refusalOf(source);
    }
  }

  /** Throws unless this library may make this request. */
  void require(ApiRequest request, String source) {
    boolean allowed =
        switch (this) {
          case OPERATORS, READERS -> false;
          case EVERYONE, OWN_UPLOAD -> true;
          case OWN_SOURCE, READERS_AND_OWN_SOURCE -> source.equals(request.optional("source"));
          case MERGED_EXPORT ->
              Stream.of(RecordExports.MERGED, RecordExports.READ)
                  .anyMatch(kind -> request.variable("export").startsWith(kind + "-"));
        };
    if (!allowed) {
      throw refusalOf(source);
    }
  }

  private static HttpFailure refusalOf(String source) {
    return refusal(
        "this credential may only load, delete and undo with --source %s, and read what is published"
            .formatted(source));
  }

  private static HttpFailure refusal(String reason) {
    return new HttpFailure(403, Failure.badInput(reason));
  }
}
