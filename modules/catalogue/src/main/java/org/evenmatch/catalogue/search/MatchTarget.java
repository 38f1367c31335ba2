package org.evenmatch.catalogue.search;

import org.evenmatch.analysis.JobTools;
import org.evenmatch.analysis.RecordsByKey;
import org.evenmatch.base.Failure;
import org.evenmatch.catalogue.PublishedEntities;
import org.evenmatch.files.FileSource;
import org.evenmatch.files.FileWork;

/** A publication, opened for one {@link MatchSearch}. */
public final class MatchTarget {
  /** Ends a search before its first byte or warning, so that it may start again as a scan. */
  public static final class LostTables extends Failure {
    LostTables(Failure cause) {
      super(Kind.DAMAGED, String.valueOf(cause.getMessage()), cause);
    }
  }

  final MatchRules rules;
  final JobTools tools;
  final PublishedEntities entities;
  final FileWork.Runner holders;
  final PartnerSource partners;

  private MatchTarget(
      MatchRules rules,
      JobTools tools,
      PublishedEntities entities,
      FileWork.Runner holders,
      PartnerSource partners) {
    this.holders = holders;
    this.rules = rules;
    this.tools = tools;
    this.entities = entities;
    this.partners = partners;
  }

  /** One that looks partners up in its job's tables. */
  public static MatchTarget indexed(
      MatchRules rules,
      RecordsByKey tables,
      PublishedEntities entities,
      FileSource files,
      FileWork.Runner holders) {
    return new MatchTarget(
        rules,
        rules.tools(files, holders.cache()),
        entities,
        holders,
        new IndexedPartners(
            tables, files, holders, new BigBlockSearch(rules.jobFile(), rules.blocks(), holders)));
  }

  /** One that reads all its records. */
  public static MatchTarget scanned(
      MatchRules rules, PublishedRecords published, FileSource files) {
    return new MatchTarget(
        rules,
        rules.tools(files, published.holders().cache()),
        published.entities(),
        published.holders(),
        new ScannedPartners(published));
  }
}
