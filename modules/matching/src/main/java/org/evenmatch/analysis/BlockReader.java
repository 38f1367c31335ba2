package org.evenmatch.analysis;

import org.evenmatch.analysis.change.Mix;
import org.evenmatch.analysis.code.KeyCodec;
import org.evenmatch.base.ByteReader;
import org.evenmatch.task.TaskContext;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Block}s that a count task wrote. A large one comes in several chunks. */
public final class BlockReader {
  /** Chooses blocks and takes them when they are whole. */
  public interface Listener {
    /** Where to add this block's members, or null to pass it over. */
    @Nullable MembersBuilder begin(Block block, Mix mix);

    void end(Block block, Mix mix);
  }

  private final TaskContext context;
  private final Listener listener;
  private Block block = new Block(0, 0, 0, 0);
  private Mix mix = new Mix(0, 0);
  private @Nullable MembersBuilder target;
  private int membersLeft;

  public BlockReader(TaskContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
  }

  /** Reads the blocks of the size classes {@code from} up to {@code to}. */
  public static void read(
      TaskContext context, TaskContext.Partitions input, int from, int to, Listener listener) {
    BlockReader reader = new BlockReader(context, listener);
    for (int sizeClass = from; sizeClass < to; sizeClass++) {
      input.read(sizeClass, reader::readChunk);
      if (reader.membersLeft != 0) {
        throw new IllegalStateException("a block ends " + reader.membersLeft + " members early");
      }
    }
  }

  /** Reads the next members, and the headers of their blocks. */
  public void readChunk(ByteReader in) {
    if (target != null) {
      context.needs(target.heapBytes());
    }
    while (in.hasMore()) {
      if (membersLeft == 0) {
        block = Block.readFrom(in);
        mix = new Mix(in.readVarInt(), in.readVarInt());
        target = listener.begin(block, mix);
        membersLeft = block.size();
      } else {
        if (target == null) {
          skipFirstKey(in);
          in.skip(skipToBody(in));
        } else {
          target.read(in);
        }
        membersLeft--;
      }
      if (membersLeft == 0 && target != null) {
        listener.end(block, mix);
      }
    }
  }

  /** Steps over a member's first key, and tells whether it has one. */
  static boolean skipFirstKey(ByteReader in) {
    boolean hasKey = KeyCodec.isCoded(in.array(), in.position());
    in.skip(hasKey ? KeyCodec.size(in.array(), in.position()) : 1);
    return hasKey;
  }

  /** Steps over the rest of a member to its body, and returns the body's length. */
  static int skipToBody(ByteReader in) {
    int bodyLength = in.readVarInt();
    for (int keys = in.readVarInt(); keys > 0; keys--) {
      in.readVar();
    }
    return bodyLength;
  }
}
