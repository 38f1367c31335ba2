import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.evenmatch.embedded.Engine;
import org.evenmatch.embedded.JobResult;
import org.evenmatch.format.ReadOptions;

/** Matches the books of the files that it is given with three of its own. See docs/clients.md. */
public class FindDuplicates {
  private static final String JOB =
      """
      dataset: books
      fields:
        title_n: {from: title, normalize: [fold]}
        title_key: {from: title_n, normalize: [{prefix: 6}]}
      blocking: [[title_key]]
      threshold: 3
      compare:
        - {field: title_n, levels: [{jaro_winkler: 0.92, weight: 5}], else: -5}
        - {field: year, levels: [{within: 1, weight: 2}], else: -4}
      """;

  public static void main(String[] files) throws IOException {
    try (Engine engine = Engine.open()) {
      for (String file : files) {
        engine.load(Path.of(file), ReadOptions.DEFAULT);
      }
      engine.add(
          "shop",
          List.of(
              Map.of("id", 1, "title", "Middlemarch", "year", 1871),
              Map.of("id", 2, "title", "MIDDLEMARCH.", "year", 1872),
              Map.of("id", 3, "title", "Moby Dick")));

      JobResult result = engine.run(JOB);

      result.forEachPair(
          result.threshold(),
          (left, right, score) -> System.out.println(left + " matches " + right + ": " + score));
      Map<String, String> entities = new TreeMap<>();
      result.forEachEntity(result.threshold(), entities::put);
      System.out.println(entities);
    }
  }
}
