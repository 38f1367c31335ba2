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

  public static String datasetOf(String name) {
    return name.substring(PREFIX.length(), name.indexOf('/', PREFIX.length()));
  }
}
