package org.evenmatch.catalogue.search;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.evenmatch.analysis.Key;
import org.evenmatch.analysis.SubBlock;
import org.evenmatch.analysis.SubBlockProbe;
import org.evenmatch.base.Parallel;
import org.evenmatch.files.FileWork;

/** Has new records scored against a job's stored big blocks, on the nodes that hold those. */
record BigBlockSearch(String jobFile, Map<Key, List<SubBlock>> blocks, FileWork.Runner holders) {
  private static final int RECORDS_OF_PROBE = 512;
  private static final int PROBES_AT_ONCE = 16;

  private record Probe(IntList records, SubBlockProbe.Share share) {
    Probe part(int from, int to) {
      return new Probe(records.subList(from, Math.min(to, records.size())), share);
    }
  }

  boolean has(Key key) {
    return blocks.containsKey(key);
  }

  /** Scores the records under each key against all members of its block. */
  void score(
      NewRecordScorer asked,
      Map<Key, IntList> keys,
      double minScore,
      PartnerSource.Listener listener) {
    Deque<Probe> waiting = new ArrayDeque<>();
    keys.forEach(
        (key, records) -> {
          for (SubBlockProbe.Share share :
              SubBlockProbe.shares(Objects.requireNonNull(blocks.get(key)))) {
            asked.countInTiles((long) records.size() * share.members());
            for (int from = 0; from < records.size(); from += RECORDS_OF_PROBE) {
              waiting.add(new Probe(records, share).part(from, from + RECORDS_OF_PROBE));
            }
          }
        });
    while (!waiting.isEmpty()) {
      List<Probe> probes = new ArrayList<>();
      while (!waiting.isEmpty() && probes.size() < Math.min(PROBES_AT_ONCE, holders.atOnce())) {
        probes.add(waiting.removeFirst());
      }
      List<SubBlockProbe.Matches> answers =
          Parallel.map(probes, probes.size(), probe -> run(probe, asked, minScore));
      for (int at = 0; at < probes.size(); at++) {
        Probe probe = probes.get(at);
        SubBlockProbe.Matches found = answers.get(at);
        if (found.tooMany()) {
          int count = probe.records.size();
          waiting.addFirst(probe.part(0, count / 2));
          waiting.addFirst(probe.part(count / 2, count));
        }
        for (int pair = 0; pair < found.rows().length; pair++) {
          listener.match(
              probe.records.getInt(found.rows()[pair]),
              found.ids().text(pair),
              found.scores()[pair]);
        }
      }
    }
  }

  private SubBlockProbe.Matches run(Probe probe, NewRecordScorer asked, double minScore) {
    return holders.run(
        new SubBlockProbe(
            jobFile,
            asked.compared(probe.records.toIntArray()),
            minScore,
            probe.share.subBlocks(),
            probe.share.holders()));
  }
}
