package org.evenmatch.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.format.output.RowWriter;
import org.evenmatch.format.output.TableFormat;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Member;
import org.evenmatch.runtime.MemoryPlan;

/** Serves tables whole, or in parts that a client fetches from several nodes at once. */
final class PartedTables {
  /** One part of a table, with the addresses of the nodes that serve it best. */
  record Part(List<String> nodes) {}

  /** {@code threads} is the number of parts that one reader should fetch at once. */
  record Layout(int threads, List<Part> parts) {}

  interface PartReader {
    void read(int part, RowWriter rows);
  }

  /** Writes the parts from {@code first} up to {@code end} as one file. */
  interface PartsWriter {
    void write(int first, int end, OutputStream out) throws IOException;
  }

  private PartedTables() {}

  /** The part that the request names, or else all of them as one table. */
  static Download download(
      ApiRequest request,
      BiFunction<TableFormat, OutputStream, RowWriter> table,
      int parts,
      PartReader reader) {
    TableFormat format =
        TableFormat.named(Objects.requireNonNullElse(request.optional("format"), "csv"));
    return download(
        request,
        format,
        parts,
        (first, end, out) -> {
          RowWriter rows = table.apply(format, out);
          for (int part = first; part < end; part++) {
            reader.read(part, rows);
          }
          rows.finish();
        });
  }

  /** The same for a file of any format. */
  static Download download(ApiRequest request, OutputFormat format, int parts, PartsWriter file) {
    boolean whole = request.optional("part") == null;
    int first = request.integer("part", 0, 0, Math.max(0, parts - 1));
    int end = whole ? parts : Math.min(parts, first + 1);
    Download.Writer writer =
        out -> {
          request.takeShare(request.all("record").isEmpty() ? MemoryUse.EXPORT : MemoryUse.LOOK_UP);
          file.write(first, end, out);
        };
    return new Download(
        format.contentType(), ResumedStream.from(request.optional("resume"), writer));
  }

  /** Writing rows costs far more than fetching their codes, so parts go round the nodes evenly. */
  static Layout layout(Cluster cluster, int parts) {
    List<Member> live =
        Cluster.Peer.best(cluster.peers()).stream()
            .map(Cluster.Peer::member)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(live);
    return new Layout(
        live.stream().mapToInt(PartedTables::partsAtOnce).sum(),
        IntStream.range(0, Math.max(1, parts))
            .mapToObj(
                part ->
                    new Part(
                        live.isEmpty()
                            ? List.of()
                            : List.of(live.get(part % live.size()).address())))
            .toList());
  }

  /** One command leaves half of a node's exports to others. */
  private static int partsAtOnce(Member node) {
    return Math.min(node.threads(), MemoryPlan.exportsAtOnce(node.memory()) / 2);
  }
}
