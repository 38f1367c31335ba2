package org.evenmatch.match;

import java.util.List;
import org.evenmatch.analysis.Block;
import org.evenmatch.analysis.SplitWork;
import org.evenmatch.files.FileRef;
import org.evenmatch.result.Manifest;

/** A heavy block as a split task stored it. {@code files} are that task's. */
record SplitBlock(SplitWork.Heavy heavy, List<FileRef> files, String counter, String splitter) {
  Block block() {
    return heavy.block();
  }

  int subBlocks() {
    return heavy.subBlocks().size();
  }

  Manifest.Range subBlock(int number) {
    return heavy.subBlocks().get(number).in(files);
  }

  int subBlockSize(int number) {
    return Math.min(heavy.subBlockSize(), block().size() - number * heavy.subBlockSize());
  }

  Manifest.Range ranks() {
    return new Manifest.Range(files.getLast(), heavy.ranksOffset(), block().size() * Integer.BYTES);
  }
}
