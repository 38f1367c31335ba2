package org.evenmatch.exchange;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.base.Packed;

/** The node that holds each of some adjacent tasks' partitions, as a position in {@code nodes}. */
public record PartitionLocations(List<String> nodes, int[] nodeOfTask) implements Packed {
  public static PartitionLocations of(List<String> holders) {
    Map<String, Integer> positions = new LinkedHashMap<>();
    int[] nodeOfTask = new int[holders.size()];
    for (int task = 0; task < nodeOfTask.length; task++) {
      nodeOfTask[task] = positions.computeIfAbsent(holders.get(task), _ -> positions.size());
    }
    return new PartitionLocations(List.copyOf(positions.keySet()), nodeOfTask);
  }
}
