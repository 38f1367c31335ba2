package org.evenmatch.result;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;
import org.evenmatch.job.PreparedChunk;

/**
 * Finds the files of a result that may hold the pairs of some records. It keeps a bit for each
 * record and file, and none of their keys.
 */
public final class RecordIndex {
  private record Key(long high, long low) {}

  /** Some records, to be looked for in one run of a split block. */
  private record Search(Manifest.Split split, Manifest.Run run, BitSet members) {}

  /** For each list, two numbers for each member that has one of the hashes: hash and rank. */
  record Ranks(List<int[]> found) implements Packed {}

  /** Searches rank lists of one file. */
  record FindRanks(List<FileRange> lists, int[] sortedHashes) implements FileWork<Ranks> {
    @Override
    public FileRef file() {
      return lists.getFirst().file();
    }

    @Override
    public Ranks run(FileSource files) {
      return new Ranks(
          lists.stream().map(list -> search(new ByteReader(list.read(files)))).toList());
    }

    private int[] search(ByteReader in) {
      IntArrayList found = new IntArrayList();
      for (int rank = 0; in.hasMore(); rank++) {
        int hash = in.readInt();
        if (Arrays.binarySearch(sortedHashes, hash) >= 0) {
          found.add(hash);
          found.add(rank);
        }
      }
      return found.toIntArray();
    }

    @Override
    public Class<Ranks> answerType() {
      return Ranks.class;
    }
  }

  private final List<Manifest.Index> layers;

  /** For each layer, the records in its split blocks and in its shards. */
  private final List<Map<Key, BitSet>> bySplit = new ArrayList<>();

  private final List<Map<Integer, BitSet>> byShard = new ArrayList<>();
  private final IntArrayList idHashes = new IntArrayList();

  public RecordIndex(Manifest manifest) {
    layers = manifest.layers();
    for (Manifest.Index layer : layers) {
      Map<Key, BitSet> splits = new HashMap<>();
      layer
          .splits()
          .forEach(split -> splits.put(new Key(split.keyHigh(), split.keyLow()), new BitSet(0)));
      bySplit.add(splits);
      byShard.add(new HashMap<>());
    }
  }

  /** Adds a prepared chunk of one row. Records are numbered from 0, in the order of adding. */
  public void add(long idHash, PreparedChunk record) {
    int number = idHashes.size();
    idHashes.add((int) idHash);
    record.forEachKey(
        0,
        (_, _, high, low) -> {
          Key key = new Key(high, low);
          for (int layer = 0; layer < layers.size(); layer++) {
            BitSet members = bySplit.get(layer).get(key);
            if (members == null) {
              int shard = layers.get(layer).shardOf(high);
              members = byShard.get(layer).computeIfAbsent(shard, _ -> new BitSet());
            }
            members.set(number);
          }
        });
  }

  /** By the number of a part, the records that may have pairs in it. */
  public SortedMap<Integer, BitSet> find(FileWork.Runner runner) {
    SortedMap<Integer, BitSet> byPart = new TreeMap<>();
    List<Search> searches = new ArrayList<>();
    RunChains chains = new RunChains();
    for (int layer = 0; layer < layers.size(); layer++) {
      int[] starts = layers.get(layer).shardStarts();
      byShard
          .get(layer)
          .forEach((shard, members) -> mark(byPart, starts[shard], starts[shard + 1], members));
      for (Manifest.Split split : layers.get(layer).splits()) {
        BitSet members = bySplit.get(layer).get(new Key(split.keyHigh(), split.keyLow()));
        if (members != null && !members.isEmpty()) {
          List<Manifest.Run> runs = chains.follow(split);
          runs.forEach(run -> searches.add(new Search(split, run, members)));
          for (int at = 0; runs.isEmpty() && at < split.tiles().length; at += 4) {
            mark(byPart, split.tiles()[at + 2], split.tiles()[at + 3], members);
          }
        }
      }
    }
    // Every layer inherits the lists of the earlier ones, so there are few for many searches.
    List<FindRanks> works =
        searches.stream()
            .collect(Collectors.groupingBy(search -> search.run.ranks().file().name()))
            .values()
            .stream()
            .map(this::work)
            .toList();
    List<Ranks> answers = Parallel.map(works, runner.atOnce(), runner::run);
    Map<FileRange, int[]> found = new HashMap<>();
    for (int i = 0; i < works.size(); i++) {
      Iterator<int[]> each = answers.get(i).found().iterator();
      works.get(i).lists().forEach(list -> found.put(list, each.next()));
    }
    for (Search search : searches) {
      int[] ranks = Objects.requireNonNull(found.get(search.run.ranks()));
      if (ranks.length > 0) {
        markTiles(byPart, search, ranks);
      }
    }
    return byPart;
  }

  private FindRanks work(List<Search> inOneFile) {
    BitSet members = new BitSet();
    inOneFile.forEach(search -> members.or(search.members));
    return new FindRanks(
        inOneFile.stream().map(search -> search.run.ranks()).distinct().toList(),
        members.stream().map(idHashes::getInt).sorted().toArray());
  }

  private void markTiles(Map<Integer, BitSet> byPart, Search search, int[] ranks) {
    Map<Integer, List<Integer>> byHash =
        search.members.stream().boxed().collect(Collectors.groupingBy(idHashes::getInt));
    Map<Integer, BitSet> bySubBlock = new HashMap<>();
    for (int at = 0; at < ranks.length; at += 2) {
      // A list was also searched for the members of the file's other blocks.
      for (int member : byHash.getOrDefault(ranks[at], List.of())) {
        bySubBlock
            .computeIfAbsent(search.run.subBlockOf(ranks[at + 1]), _ -> new BitSet())
            .set(member);
      }
    }
    int[] tiles = search.split.tiles();
    for (int at = 0; at < tiles.length; at += 4) {
      for (int side = at; side < at + 2; side++) {
        BitSet members = bySubBlock.get(tiles[side]);
        if (members != null) {
          mark(byPart, tiles[at + 2], tiles[at + 3], members);
        }
      }
    }
  }

  private static void mark(Map<Integer, BitSet> byPart, int first, int end, BitSet members) {
    for (int part = first; part < end; part++) {
      byPart.computeIfAbsent(part, _ -> new BitSet()).or(members);
    }
  }
}
