package org.evenmatch.partition;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.evenmatch.base.Packed;

/**
 * A request for the same partitions of several tasks of one node, and the format of its answer. For
 * each task it has the number of blocks, and for each block the partitions' lengths and bytes. The
 * reader knows how much must follow at every point, so a cut is always noticed.
 */
public record PartitionTransfer(
    String run, String stage, int[] tasks, int firstPartition, int endPartition) implements Packed {
  public void write(List<PartitionSet> outputs, OutputStream body) throws IOException {
    DataOutputStream out = new DataOutputStream(body);
    ByteBuffer lengths = ByteBuffer.allocate((endPartition - firstPartition) * Integer.BYTES);
    for (PartitionSet output : outputs) {
      List<PartitionBlock> blocks = output.between(firstPartition, endPartition);
      out.writeInt(blocks.size());
      for (PartitionBlock block : blocks) {
        lengths.clear();
        for (int partition = firstPartition; partition < endPartition; partition++) {
          lengths.putInt(block.length(partition, partition + 1));
        }
        out.write(lengths.array());
        block.send(firstPartition, endPartition, out);
      }
    }
  }

  /** Stores the answer in a set, and returns each task's blocks. */
  public List<List<PartitionBlock>> read(InputStream body, PartitionSet into) throws IOException {
    DataInputStream in = new DataInputStream(body);
    ByteBuffer lengths = ByteBuffer.allocate((endPartition - firstPartition) * Integer.BYTES);
    List<List<PartitionBlock>> byTask = new ArrayList<>();
    while (byTask.size() < tasks.length) {
      List<PartitionBlock> blocks = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        in.readFully(lengths.clear().array());
        int[] offsets = new int[endPartition - firstPartition + 1];
        for (int i = 1; i < offsets.length; i++) {
          offsets[i] = offsets[i - 1] + lengths.getInt();
        }
        blocks.add(into.receive(firstPartition, offsets, in));
      }
      byTask.add(blocks);
    }
    // A sender that finds its last block damaged breaks off here.
    if (in.read() >= 0) {
      throw new IOException("more partitions came than were asked for");
    }
    return byTask;
  }
}
