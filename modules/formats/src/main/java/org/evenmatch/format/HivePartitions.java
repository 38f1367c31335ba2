package org.evenmatch.format;

import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import org.apache.commons.codec.DecoderException;
import org.apache.commons.codec.net.PercentCodec;

/** The columns that a partitioned table keeps in the names of its folders, as in year=2004/. */
public final class HivePartitions {
  private static final String MISSING = "__HIVE_DEFAULT_PARTITION__";

  private HivePartitions() {}

  public static Map<String, String> of(String path) {
    Map<String, String> columns = new LinkedHashMap<>();
    String[] names = path.split("/", -1);
    for (int i = 0; i < names.length - 1; i++) {
      int sign = names[i].indexOf('=');
      if (sign > 0) {
        String value = names[i].substring(sign + 1);
        // DuckDB writes NULL.
        boolean missing = value.equals(MISSING) || value.equals("NULL");
        columns.put(unescaped(names[i].substring(0, sign)), missing ? "" : unescaped(value));
      }
    }
    return columns;
  }

  private static String unescaped(String name) {
    try {
      byte[] bytes = new PercentCodec().decode(name.getBytes(StandardCharsets.UTF_8));
      return new String(bytes, StandardCharsets.UTF_8);
    } catch (DecoderException _) {
      // A percent sign that escapes nothing.
      return name;
    }
  }
}
