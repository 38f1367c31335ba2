package org.evenmatch.result;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.evenmatch.base.ByteReader;
import org.evenmatch.base.Packed;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileRange;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/** Finds the files of a result that may hold the pairs of some records. */
public final class RecordIndex {
  /** A record under one of its keys. */
  public record Entry(String id, long idHash, long keyHigh, long keyLow) {}

  private record Key(long high, long low) {}

  /** Some records, to be looked for in one run of a split block. */
  private record Search(Manifest.Split split, Manifest.Run run, List<Entry> members) {}

  /** Two numbers for each member of a run that has one of the hashes: hash and rank. */
  record Ranks(int[] found) implements Packed {}

  record FindRanks(FileRange ranks, int[] sortedHashes) implements FileWork<Ranks> {
    @Override
    public FileRef file() {
      return ranks.file();
    }

    @Override
    public Ranks run(FileSource files) {
      IntArrayList found = new IntArrayList();
      ByteReader in = new ByteReader(ranks.read(files));
      for (int rank = 0; in.hasMore(); rank++) {
        int hash = in.readInt();
        if (Arrays.binarySearch(sortedHashes, hash) >= 0) {
          found.add(hash);
          found.add(rank);
        }
      }
      return new Ranks(found.toIntArray());
    }

    @Override
    public Class<Ranks> answerType() {
      return Ranks.class;
    }
  }

  private final SortedMap<Integer, Set<String>> idsByPart = new TreeMap<>();

  private RecordIndex() {}

  /** By the number of a part, the ids of the records that may have pairs in it. */
  public static SortedMap<Integer, Set<String>> find(
      Manifest manifest, FileWork.Runner runner, List<Entry> entries) {
    Map<Key, List<Entry>> byKey = new HashMap<>();
    for (Entry entry : entries) {
      byKey
          .computeIfAbsent(new Key(entry.keyHigh(), entry.keyLow()), _ -> new ArrayList<>())
          .add(entry);
    }
    List<Search> searches = new ArrayList<>();
    for (Manifest.Split split : manifest.splits()) {
      List<Entry> members = byKey.remove(new Key(split.keyHigh(), split.keyLow()));
      if (members != null) {
        split.runs().forEach(run -> searches.add(new Search(split, run, members)));
      }
    }
    RecordIndex index = new RecordIndex();
    int[] starts = manifest.shardStarts();
    for (List<Entry> members : byKey.values()) {
      int shard = manifest.shardOf(members.getFirst().keyHigh());
      index.add(starts[shard], starts[shard + 1], members.stream().map(Entry::id).toList());
    }
    List<Ranks> ranks = Parallel.map(searches, runner.atOnce(), search -> runner.run(work(search)));
    for (int i = 0; i < searches.size(); i++) {
      if (ranks.get(i).found().length > 0) {
        index.addTiles(searches.get(i), ranks.get(i).found());
      }
    }
    return index.idsByPart;
  }

  private static FindRanks work(Search search) {
    return new FindRanks(
        search.run.ranks(),
        search.members.stream().mapToInt(entry -> (int) entry.idHash()).sorted().toArray());
  }

  private void addTiles(Search search, int[] ranks) {
    Map<Integer, List<String>> byHash = new HashMap<>();
    for (Entry member : search.members) {
      byHash.computeIfAbsent((int) member.idHash(), _ -> new ArrayList<>()).add(member.id());
    }
    Map<Integer, List<String>> bySubBlock = new HashMap<>();
    for (int at = 0; at < ranks.length; at += 2) {
      bySubBlock
          .computeIfAbsent(search.run.subBlockOf(ranks[at + 1]), _ -> new ArrayList<>())
          .addAll(byHash.getOrDefault(ranks[at], List.of()));
    }
    int[] tiles = search.split.tiles();
    for (int at = 0; at < tiles.length; at += 4) {
      for (int side = at; side < at + 2; side++) {
        List<String> ids = bySubBlock.get(tiles[side]);
        if (ids != null) {
          add(tiles[at + 2], tiles[at + 3], ids);
        }
      }
    }
  }

  private void add(int firstPart, int endPart, List<String> ids) {
    for (int part = firstPart; part < endPart; part++) {
      idsByPart.computeIfAbsent(part, _ -> new LinkedHashSet<>()).addAll(ids);
    }
  }
}
