package org.evenmatch.metadata.reference;

/** The names of the references that hold a data set's publications. */
public final class CatalogueNames {
  public static final String PREFIX = "catalogue/";

  private CatalogueNames() {}

  /** It stays when the publications are dropped. */
  public static String head(String dataset) {
    return PREFIX + dataset + "/head";
  }

  /** Names start with this for as long as the data set has a publication. */
  public static String files(String dataset) {
    return PREFIX + dataset + "/files/";
  }

  /** The names of the tables of old ids that wait for the first publication start with this. */
  public static String oldIds(String dataset) {
    return PREFIX + dataset + "/old-ids/";
  }

  /** It has what the last survey found on the sources. No other name starts with it. */
  public static String survey(String dataset) {
    return "survey/" + dataset + "/latest";
  }

  public static String datasetOf(String name) {
    return name.substring(PREFIX.length(), name.indexOf('/', PREFIX.length()));
  }
}
