"""Times the way from files to entities on invented voters, for `dedupe` and for Splink with the same rules.

Usage: python3 people.py SET TOOL...
SET is the `voters` folder of sets.py, and a tool is `splink` or a checkout's bin/evenmatch.
"""
import csv
import json
import logging
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import duckdb
from splink import DuckDBAPI, Linker, SettingsCreator, block_on

from peer import comparison
from sets import CODE, NAME

BLOCKING = [["first", "last"], ["last", "postcode"]]
PRIOR, ELSE = -16, -3
COMPARE = [{"field": field, "else": ELSE,
            "levels": [{kind: value, "weight": weight} for (kind, value), weight in zip(levels, weights)]}
           for field, levels, weights in [("first", NAME, [8, 6, 3]), ("last", NAME, [9, 7, 4]),
                                          ("suburb", NAME, [4, 3]), ("postcode", CODE, [5, 1])]]
THRESHOLD = 3.5


def dedupe(launcher, files, out):
    job = dict(dataset="people", blocking=BLOCKING, prior=PRIOR, compare=COMPARE, threshold=THRESHOLD)
    (out / "job.yaml").write_text(json.dumps(job))
    subprocess.run([launcher, "dedupe", *files, "--job", out / "job.yaml", "--out", out / "result"],
                   check=True, capture_output=True)


def weighted(entry):
    settings = comparison(entry, frequencies=False)
    for level, weight in zip(settings["comparison_levels"][1:], [*(level["weight"] for level in entry["levels"]), ELSE]):
        level.update(m_probability=2.0 ** (weight - 10), u_probability=2.0 ** -10)
    return settings


def splink(files, out):
    logging.disable(logging.WARNING)
    db = duckdb.connect(config=dict(threads=len(os.sched_getaffinity(0)), temp_directory=str(out / "spilled")))
    db.execute("create table people as select * replace (id::integer as id) from read_csv(?, all_varchar = true)", [list(map(str, files))])
    linker = Linker("people", SettingsCreator(
        link_type="dedupe_only", unique_id_column_name="id", retain_matching_columns=False,
        probability_two_random_records_match=1 / (1 + 2.0 ** -PRIOR), comparisons=list(map(weighted, COMPARE)),
        blocking_rules_to_generate_predictions=[block_on(*rule) for rule in BLOCKING]), DuckDBAPI(db))
    matches = linker.inference.predict(threshold_match_weight=THRESHOLD)
    entities = linker.clustering.cluster_pairwise_predictions_at_threshold(matches)
    (out / "result").mkdir()
    db.sql(f"copy {matches.physical_name} to '{out}/result/matches.csv'")
    db.sql(f"copy (select id, cluster_id entity_id from {entities.physical_name}) to '{out}/result/entities.csv'")


def counts(result):
    with open(result / "matches.csv") as matches, open(result / "entities.csv") as entities:
        return f"{sum(1 for _ in matches) - 1:,} matches, {len({row['entity_id'] for row in csv.DictReader(entities)}):,} entities"


def main(folder, *tools):
    files = sorted(Path(folder, "data").iterdir())
    for tool in tools:
        with tempfile.TemporaryDirectory() as scratch:
            out, start = Path(scratch), time.monotonic()
            if tool == "splink":
                splink(files, out)
            else:
                dedupe(tool, files, out)
            print(f"{tool}: {time.monotonic() - start:.1f} s,", counts(out / "result"),
                  *(f"of {json.loads(report.read_text())['pairs']:,} pairs" for report in out.glob("result/report.json")), flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
