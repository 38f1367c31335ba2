package org.evenmatch.embedded;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/** Records of invented people. An id is the person's number, a dash and the number of the copy. */
final class InventedPeople {
  private final Random random = new Random(1);
  private int people;

  /** Households share a surname and an address. A share of the people have a second record. */
  List<Map<String, String>> households(int count, int mostMembers, double duplicated) {
    List<Map<String, String>> records = new ArrayList<>();
    for (int home = 0; home < count; home++) {
      int place = skewed(150);
      Map<String, String> shared =
          Map.of(
              "last",
              word(skewed(5000)),
              "street",
              word(random.nextInt()),
              "suburb",
              word(-place),
              "postcode",
              "p" + place);
      for (int left = 1 + random.nextInt(mostMembers); left > 0; left--) {
        Map<String, String> person = new TreeMap<>(shared);
        person.put("first", word(10_000 + skewed(1500)));
        person.put("born", word(20_000 + random.nextInt(20_000)));
        people++;
        for (int copy = random.nextDouble() < duplicated ? 1 : 0; copy >= 0; copy--) {
          Map<String, String> record = new TreeMap<>(person);
          record.replaceAll((_, value) -> corrupt(value));
          record.put("id", people + "-" + copy);
          record.put("passport", "n" + people);
          records.add(record);
        }
      }
    }
    return records;
  }

  static String person(String id) {
    return id.substring(id.indexOf(':') + 1, id.indexOf('-'));
  }

  private String corrupt(String value) {
    double luck = random.nextDouble();
    return luck < 0.02
        ? ""
        : luck < 0.03
            ? word(random.nextInt())
            : luck < 0.1 ? value + (char) random.nextInt('a', 'z') : value;
  }

  private int skewed(int values) {
    return (int) (values * random.nextDouble() * random.nextDouble());
  }

  private static String word(int number) {
    return Long.toString(new Random(number).nextLong() >>> 24, 36);
  }
}
