package org.evenmatch.api;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.evenmatch.base.MemoryUse;
import org.evenmatch.format.output.OutputFormat;
import org.evenmatch.membership.Cluster;
import org.evenmatch.metadata.Member;
import org.evenmatch.runtime.MemoryPlan;

/**
 * How to fetch an export in parts.
 *
 * @param threads the number of parts that one reader should fetch at once
 */
record PartLayout(int threads, List<Part> parts) {
  /** One part, with the addresses of the nodes that serve it best. */
  record Part(List<String> nodes) {}

  /** Writes the parts from {@code first} up to {@code end} as one file. */
  interface Writer {
    void write(int first, int end, OutputStream out) throws IOException;
  }

  /** Writing rows costs far more than fetching their codes, so parts go round the nodes evenly. */
  static PartLayout of(Cluster cluster, int parts) {
    List<Member> live =
        cluster.peers().stream()
            .filter(Cluster.Peer::up)
            .map(Cluster.Peer::member)
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(live);
    return new PartLayout(
        live.stream().mapToInt(PartLayout::partsAtOnce).sum(),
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

  /** The part that the request names, or else all of them. */
  static Download download(
      ApiRequest request, OutputFormat format, int parts, MemoryUse use, Writer writer) {
    int first = request.integer("part", 0, 0, Math.max(0, parts - 1));
    int end = request.optional("part") == null ? parts : Math.min(parts, first + 1);
    Download.Writer whole =
        out -> {
          request.takeShare(use);
          writer.write(first, end, out);
        };
    return new Download(
        format.contentType(), ResumedStream.from(request.optional("resume"), whole));
  }
}
