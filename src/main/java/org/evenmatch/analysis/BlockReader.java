package org.evenmatch.analysis;

import org.evenmatch.base.ByteReader;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Block}s that a count task wrote. A large one comes in several chunks. */
public final class BlockReader {
  /** Takes members. */
  public interface Target {
    /** Reads one member, from its count of shared keys on. */
    void read(ByteReader in);

    /** The size of the members that it holds, as they were read. */
    long bytes();
  }

  /** Chooses blocks and takes them when they are whole. */
  public interface Listener {
    /** Where to add this block's members, or null to pass it over. */
    @Nullable Target begin(Block block);

    void end(Block block);
  }

  /** Members as columns that have just grown, ranked and prepared, over their bytes as read. */
  private static final int HEAP_A_BYTE = 4;

  private final TaskContext context;
  private final Listener listener;
  private Block block = new Block(0, 0, 0, 0);
  private @Nullable Target target;
  private int membersLeft;

  private BlockReader(TaskContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
  }

  /** Reads the blocks of the size classes {@code from} up to {@code to}. */
  public static void read(TaskContext context, int from, int to, Listener listener) {
    TaskContext.Partitions input = context.input(0);
    BlockReader reader = new BlockReader(context, listener);
    for (int sizeClass = from; sizeClass < to; sizeClass++) {
      input.read(sizeClass, reader::readChunk);
      if (reader.membersLeft != 0) {
        throw new IllegalStateException("a block ends " + reader.membersLeft + " members early");
      }
    }
  }

  private void readChunk(ByteReader in) {
    if (target != null) {
      context.needs(HEAP_A_BYTE * target.bytes());
    }
    while (in.hasMore()) {
      if (membersLeft == 0) {
        block = Block.readFrom(in);
        target = listener.begin(block);
        membersLeft = block.owned() == 0 ? 0 : block.size();
      } else {
        readMember(in);
        membersLeft--;
      }
      if (membersLeft == 0 && target != null) {
        listener.end(block);
      }
    }
  }

  private void readMember(ByteReader in) {
    int bodyLength = in.readVarInt();
    if (target != null) {
      target.read(in);
      return;
    }
    for (int keys = in.readVarInt(); keys > 0; keys--) {
      in.readVar();
    }
    in.skip(bodyLength);
  }
}
