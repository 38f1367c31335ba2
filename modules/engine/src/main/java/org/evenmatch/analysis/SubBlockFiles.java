package org.evenmatch.analysis;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.score.Scorer;

/**
 * Where the sub-blocks of one task are stored.
 *
 * @param slices for each sub-block four numbers a slice: its file, its offset, and the bytes of its
 *     overlap and of its fields
 */
public record SubBlockFiles(List<FileRef> files, List<int[]> slices) {
  public static SubBlockFiles of(List<SubBlock> subBlocks) {
    List<FileRef> files = new ArrayList<>();
    Map<String, Integer> numbers = new HashMap<>();
    List<int[]> slices = new ArrayList<>(subBlocks.size());
    for (SubBlock subBlock : subBlocks) {
      int[] places = new int[4 * subBlock.slices().size()];
      int at = 0;
      for (SubBlock.Slice slice : subBlock.slices()) {
        Integer known = numbers.putIfAbsent(slice.file().name(), files.size());
        places[at++] = known != null ? known : files.size();
        places[at++] = slice.place().offset();
        places[at++] = slice.place().overlapBytes();
        places[at++] = slice.place().fieldBytes();
        if (known == null) {
          files.add(slice.file());
        }
      }
      slices.add(places);
    }
    return new SubBlockFiles(files, slices);
  }

  /** Tells a sub-block from all others of its run. It must have members. */
  public String name(int subBlock) {
    int[] places = slices.get(subBlock);
    return files.get(places[0]).name() + "@" + places[1];
  }

  /** A sub-block's members, in the order in which they score best. It must have some. */
  public Members members(int subBlock, FileSource source, Scorer scorer) {
    int[] places = slices.get(subBlock);
    List<Members> read = new ArrayList<>();
    for (byte[] slice : read(subBlock, source, true)) {
      int split = places[4 * read.size() + 2];
      read.add(
          Members.unpack(
              Arrays.copyOfRange(slice, split, slice.length),
              EarlierKeys.unpack(Arrays.copyOf(slice, split))));
    }
    Members all = read.size() == 1 ? read.getFirst() : Members.concatenate(read);
    return all.select(all.rankOrder(scorer), 0, all.size());
  }

  /** A sub-block's earlier keys, without any of its fields. */
  EarlierKeys earlierKeys(int subBlock, FileSource source) {
    return EarlierKeys.concatenate(
        read(subBlock, source, false).stream().map(EarlierKeys::unpack).toList());
  }

  private List<byte[]> read(int subBlock, FileSource source, boolean withFields) {
    int[] places = slices.get(subBlock);
    List<FileRange> ranges = new ArrayList<>();
    for (int at = 0; at < places.length; at += 4) {
      int length = places[at + 2] + (withFields ? places[at + 3] : 0);
      ranges.add(new FileRange(files.get(places[at]), places[at + 1], length));
    }
    return source.readAll(ranges);
  }
}
