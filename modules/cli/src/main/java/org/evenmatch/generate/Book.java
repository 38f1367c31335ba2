package org.evenmatch.generate;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One record's fields. Null means missing. */
record Book(
    @Nullable String title,
    @Nullable String author,
    @Nullable String publisher,
    @Nullable Integer year,
    @Nullable Integer pages,
    List<String> isbns,
    @Nullable String oclc) {}
