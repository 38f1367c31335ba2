package org.evenmatch.api;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import org.apache.commons.io.function.Uncheck;
import org.evenmatch.base.MemoryBudget;
import org.evenmatch.catalogue.read.CatalogueReader;
import org.evenmatch.catalogue.search.MatchSearch;
import org.evenmatch.catalogue.search.NewRecords;
import org.evenmatch.catalogue.search.WordSearch;
import org.evenmatch.files.FileWork;
import org.evenmatch.format.ReadOptions;
import org.evenmatch.format.output.TableFormat;

/** Searching the published records, by words or by new records. */
final class SearchRoutes {
  private interface Search {
    void write(
        CatalogueReader reader, FileWork.Runner holders, TableFormat format, OutputStream out);
  }

  /** So many requests may have their files on the node's disk. */
  private static final int COPIES = 16;

  private final Api.Services services;
  private final Semaphore copies = new Semaphore(COPIES, true);

  SearchRoutes(Api.Services services) {
    this.services = services;
  }

  List<Route> routes() {
    Set<String> matching = new HashSet<>(ReadOptions.PARSE_PARAMETERS);
    matching.addAll(
        List.of(
            "input_format",
            "source",
            "file",
            "footer_bytes",
            "min_score",
            "publication",
            "resume"));
    Route find =
        Route.get("/v1/datasets/{dataset}/find", Rights.EVERYONE, this::find)
            .taking("where", "isbn", "after", "limit", "publication", "format", "resume")
            .asSearch();
    return List.of(
        find,
        find.asForm(),
        Route.post("/v1/datasets/{dataset}/match", Rights.EVERYONE, this::match)
            .taking(matching.toArray(String[]::new))
            .asSearch());
  }

  private Download find(ApiRequest request) {
    int limit = request.integer("limit", Integer.MAX_VALUE, 1, Integer.MAX_VALUE);
    return table(request)
        .apply(
            false,
            (reader, holders, format, out) ->
                reader.search(
                    holders,
                    published ->
                        new WordSearch(
                                published,
                                request.all("where"),
                                request.optional("isbn"),
                                request.optional("after"),
                                limit)
                            .write(format, out)));
  }

  private Download match(ApiRequest request) throws IOException {
    Double minScore = request.number("min_score");
    BiFunction<Boolean, Search, Download> table = table(request);
    ReadOptions options =
        ReadOptions.fromParameters(
            name -> request.optional(name.equals("format") ? "input_format" : name));
    CopiedFiles files =
        request.copySearchFiles(copies, NewRecords.MOST_FILE_BYTES, NewRecords::filesTooLong);
    return table.apply(
        files.areSmall(),
        (reader, holders, format, out) ->
            reader.match(
                holders,
                target ->
                    MatchSearch.write(
                        target,
                        read(files, new NewRecords(options, target), request.budget()),
                        minScore,
                        format,
                        out,
                        request::warn)));
  }

  private static NewRecords read(CopiedFiles files, NewRecords records, MemoryBudget budget) {
    Path tempDir = Path.of(System.getProperty("java.io.tmpdir"));
    for (CopiedFiles.Entry file : files.entries()) {
      Uncheck.run(() -> records.read(file.name(), files.open(file), tempDir, budget));
    }
    return records;
  }

  /** Fixes the publication and the format, so that either is refused before a file is read. */
  private BiFunction<Boolean, Search, Download> table(ApiRequest request) {
    TableFormat format =
        TableFormat.named(Objects.requireNonNullElse(request.optional("format"), "csv"));
    CatalogueReader reader = new PublishedTables(services).withRecords(request);
    return (quick, search) ->
        new Download(
            format.contentType(),
            ResumedStream.from(
                request.optional("resume"),
                out -> {
                  request.takeSearchShare(quick);
                  search.write(reader, services.results().holders(), format, out);
                }));
  }
}
