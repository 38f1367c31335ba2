package org.evenmatch.service.load;

import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes the responses of an OAI-PMH server. */
final class HarvestPages {
  private HarvestPages() {}

  static String record(int id, String datestamp, String title) {
    return """
        <record><header><identifier>oai:x.org:%d</identifier><datestamp>%s</datestamp></header>
        <metadata><record xmlns='http://www.loc.gov/MARC21/slim'><leader>00000nam a2200000 a 4500</leader>
        <controlfield tag='001'>%d</controlfield>
        <datafield tag='245'><subfield code='a'>%s</subfield></datafield></record></metadata></record>
        """
        .formatted(id, datestamp, id, title);
  }

  static String records(int... ids) {
    return IntStream.of(ids)
        .mapToObj(id -> record(id, "2026-01-01", "Salt"))
        .collect(Collectors.joining());
  }

  static String deletion(int id, String datestamp) {
    return "<record><header status='deleted'><identifier>oai:x.org:%d</identifier><datestamp>%s</datestamp></header></record>"
        .formatted(id, datestamp);
  }

  static String token(String next, int listSize) {
    return "<resumptionToken completeListSize='%d'>%s</resumptionToken>".formatted(listSize, next);
  }

  static String page(String request, String content) {
    return page("2027-01-09T03:00:00Z", request, content);
  }

  static String page(String responseDate, String request, String content) {
    return "<OAI-PMH><responseDate>%s</responseDate><request %s/><ListRecords>%s</ListRecords></OAI-PMH>"
        .formatted(responseDate, request, content);
  }
}
