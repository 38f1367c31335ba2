"""Splink models for public sets, to set beside `suggest`: python3 public_peer.py FOLDER...

A folder has one CSV file a source under data/, and truth.csv with id and entity_id. Its name picks the model.
Prints the best F1 over all thresholds, with and without frequencies, and for two files with and without only the best links.
"""
import logging
import sys
from pathlib import Path

import pandas as pd
import splink.comparison_library as cl
from peer import best_f1, comparison
from splink import DuckDBAPI, Linker, SettingsCreator, block_on

OVERLAP = [dict(exact=True), dict(levenshtein=3), dict(token_jaccard=0.7), dict(token_overlap=0.8), dict(token_jaccard=0.4)]
WORDS = [dict(exact=True), dict(token_overlap=1), dict(token_overlap=0.5)]


def model(name, frequencies):
    """The blocking rules, which also serve the sessions of EM, and the comparisons."""
    own = lambda field, levels: comparison(dict(field=field, levels=levels), frequencies)
    exact = lambda field: own(field, [dict(exact=True)])
    names = lambda field: own(field, [dict(exact=True), *(dict(jaro_winkler=t) for t in (0.92, 0.88, 0.7))])
    code = lambda field: cl.DamerauLevenshteinAtThresholds(field, [1, 2])
    if name.startswith("febrl"):
        return ([["given_name"], ["surname"], ["date_of_birth"], ["soc_sec_id"], ["postcode"], ["address_1"]],
                [*map(names, ["given_name", "surname", "address_1", "suburb"]),
                 *map(code, ["date_of_birth", "soc_sec_id", "postcode"]), *map(exact, ["street_number", "state"])])
    if name.startswith("RLdata"):
        return ([["fname_c1", "lname_c1"], ["by", "bm", "bd"], ["lname_c1", "by"], ["fname_c1", "by"], ["lname_c1", "bm", "bd"]],
                [*map(names, ["fname_c1", "lname_c1"]), *map(exact, ["fname_c2", "by", "bm", "bd"])])
    if name == "dblp-acm":
        return ([["substr(title, 1, 12)"], ["substr(authors, 1, 6)"], ["year"]],
                [own("title", OVERLAP), own("authors", OVERLAP), exact("year")])
    return ([["substr(title, 1, 12)"], ["author"], ["year", "extent"]],
            [own("title", OVERLAP), *(own(field, WORDS) for field in ("author", "publisher", "place", "extent")),
             exact("year"), exact("edition")])


def run(folder, frequencies):
    tables = [pd.read_csv(file, dtype=str).assign(id=lambda table, file=file: file.stem + ":" + table.id)
              for file in sorted((folder / "data").iterdir())]
    records = pd.concat(table.assign(source_dataset=str(n)) for n, table in enumerate(tables))
    for field in set(records) - {"id"}:
        records[field] = records[field].str.lower().str.replace(r"[\W_]+", " ", regex=True).str.strip().replace("", None)
    if "year" in records:
        records["year"] = records.year.str.extract(r"(\d{4})")[0]
    records = records.merge(pd.read_csv(folder / "truth.csv"), on="id").astype(object)
    records["unique_id"] = range(len(records))
    rules, comparisons = model(folder.name, frequencies)
    rules = [block_on(*(f'"{field}"' if field.isidentifier() else field for field in rule)) for rule in rules]
    settings = SettingsCreator(link_type="link_only" if len(tables) > 1 else "dedupe_only", comparisons=comparisons,
                               blocking_rules_to_generate_predictions=rules, probability_two_random_records_match=1 / len(records))
    linker = Linker([part for _, part in records.groupby("source_dataset")], settings, DuckDBAPI())
    logging.disable(logging.WARNING)
    linker.training.estimate_u_using_random_sampling(max_pairs=2e6, seed=1)
    for rule in rules:
        linker.training.estimate_parameters_using_expectation_maximisation(rule)
    pairs = linker.inference.predict(threshold_match_weight=-15).as_pandas_dataframe()
    truth = records.entity_id.factorize()[0]
    results = [best_f1(pairs, truth)]
    if len(tables) > 1:
        ranked = pairs.sort_values("match_weight", ascending=False)
        results.append(best_f1(ranked.drop_duplicates("unique_id_l").drop_duplicates("unique_id_r"), truth))
    return results


if __name__ == "__main__":
    for folder in map(Path, sys.argv[1:]):
        print(folder.name, "plain", run(folder, False), "with frequencies", run(folder, True), flush=True)
