"""Trains Splink on sets from sets.py, and prints its entities' F1 at the best threshold: python3 peer.py SET...

Splink gets the job's rules and levels, one EM session a rule, and a try with and without term frequencies.
"""
import json
import logging
import os
import sys
from pathlib import Path

import duckdb
import pandas as pd
from splink import DuckDBAPI, Linker, SettingsCreator, block_on


def condition(field, level):
    kind, value = next(iter(level.items()))
    left, right = f'"{field}_l"', f'"{field}_r"'
    a, b = (f"list_distinct(string_split({side}, ' '))" for side in (left, right))
    shared = f"len(list_intersect({a}, {b}))"
    return dict(exact=f"{left} = {right}", levenshtein=f"levenshtein({left}, {right}) <= {value}",
                jaro_winkler=f"jaro_winkler_similarity({left}, {right}) >= {value}",
                token_overlap=f"{shared} >= {value} * least(len({a}), len({b}))",
                token_jaccard=f"{shared} >= {value} * (len({a}) + len({b}) - {shared})")[kind]


def read(folder):
    job = json.loads((folder / "job.yaml").read_text())
    records = pd.concat([pd.read_csv(file, dtype=object, keep_default_na=False, na_values=[""]).assign(source=file.stem)
                         for file in sorted((folder / "data").iterdir())])
    records["id"] = records.source + ":" + records.id
    records = records.merge(pd.read_csv(folder / "truth.csv"), on="id")
    for name, field in job["fields"].items():
        records[name] = records[field["from"]].str[:field["normalize"][0]["prefix"]]
    return job, records.assign(unique_id=range(len(records)))


def comparison(entry, frequencies):
    field = entry["field"]
    levels = [dict(sql_condition=condition(field, level),
                   **(dict(tf_adjustment_column=field) if frequencies and "exact" in level else {}))
              for level in entry["levels"]]
    missing = dict(sql_condition=f'"{field}_l" IS NULL OR "{field}_r" IS NULL', is_null_level=True)
    return dict(output_column_name=field, comparison_levels=[missing, *levels, dict(sql_condition="ELSE")])


def f1(found, truth):
    table = pd.DataFrame(dict(found=found, truth=truth))
    pairs = lambda *by: (lambda sizes: (sizes * (sizes - 1)).sum())(table.groupby(list(by)).size())
    return 2 * pairs("found", "truth") / (pairs("found") + pairs("truth"))


def best_f1(pairs, truth):
    """Of the connected components at each whole threshold."""
    parent = list(range(len(truth)))

    def root(at):
        while parent[at] != at:
            parent[at] = parent[parent[at]]
            at = parent[at]
        return at

    results = []
    floors = pairs.match_weight.clip(upper=30) // 1
    for threshold in range(30, -16, -1):
        step = pairs[floors == threshold]
        for left, right in zip(step.unique_id_l, step.unique_id_r):
            parent[root(left)] = root(right)
        if len(step):
            results.append((round(float(f1([root(at) for at in range(len(parent))], truth)), 4), threshold))
    return max(results)


def run(job, records, frequencies):
    rules = [block_on(*(f'"{field}"' for field in rule)) for rule in job["blocking"]]
    settings = SettingsCreator(link_type="dedupe_only", blocking_rules_to_generate_predictions=rules,
                               probability_two_random_records_match=1 / len(records),
                               comparisons=[comparison(entry, frequencies) for entry in job["compare"]])
    linker = Linker(records, settings, DuckDBAPI(duckdb.connect(config=dict(threads=len(os.sched_getaffinity(0))))))
    logging.disable(logging.WARNING)
    linker.training.estimate_u_using_random_sampling(max_pairs=2e6, seed=1)
    for rule in rules:
        linker.training.estimate_parameters_using_expectation_maximisation(rule)
    return best_f1(linker.inference.predict(threshold_match_weight=-15).as_pandas_dataframe(), records.entity_id.factorize()[0])


if __name__ == "__main__":
    for name in sys.argv[1:]:
        data = read(Path(name))
        print(name, "plain", run(*data, False), "with frequencies", run(*data, True), flush=True)
