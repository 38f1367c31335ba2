package org.evenmatch.result;

import java.util.List;
import java.util.stream.IntStream;
import org.evenmatch.base.Compression;
import org.evenmatch.base.Wire;
import org.evenmatch.files.FileRef;
import org.evenmatch.files.MemoryFiles;
import org.evenmatch.job.JobFile;
import org.evenmatch.job.JobSpec;
import org.evenmatch.result.legacy.OlderManifest;
import org.evenmatch.score.Outcomes;

/** Stores manifests as earlier releases did. */
public final class OlderManifests {
  private OlderManifests() {}

  /** The manifest of a job with the same weights as the one that made it. */
  public static Manifest of(int version, Manifest made, String job) {
    JobSpec spec = JobFile.parse(job);
    List<OlderManifest.Part> parts =
        IntStream.range(0, made.parts().size())
            .mapToObj(
                i ->
                    new OlderManifest.Part(
                        made.parts().get(i).file(),
                        made.parts().get(i).pairs(),
                        made.scores().maxScores()[i]))
            .toList();
    OlderManifest older =
        new OlderManifest(
            version,
            parts,
            made.histogram(new Outcomes(spec.model())).encode(),
            version == 1 ? null : made.index().firstBuckets(),
            made.index().shardStarts(),
            made.index().splits().stream()
                .map(
                    it ->
                        new OlderManifest.Split(
                            it.keyHigh(), it.keyLow(), it.runs(), null, null, it.tiles()))
                .toList());
    MemoryFiles files = new MemoryFiles();
    return Manifest.read(files, save(older, files), spec);
  }

  /** Stores the manifest of a result without pairs. */
  public static FileRef saveEmpty(int version, MemoryFiles files) {
    return save(
        new OlderManifest(version, List.of(), new byte[0], null, new int[0], List.of()), files);
  }

  private static FileRef save(OlderManifest manifest, MemoryFiles files) {
    byte[] encoded = Wire.encode(manifest);
    byte[] packed = Compression.compress(encoded, 0, encoded.length);
    return files.save(packed, packed.length);
  }
}
