"""Writes the inputs of load-and-read.sh into a folder: inputs.py FOLDER"""
import sys
from pathlib import Path

import duckdb

import catalog
import model

if __name__ == "__main__":
    folder = Path(sys.argv[1])
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "job.yaml").write_text(model.job_file("books"))
    catalog.write(folder / "small.parquet", giant=0, small=20_000_000)
    for extension in "csv", "jsonl":
        duckdb.sql(f"copy (from '{folder}/small.parquet') to '{folder}/small.{extension}'")
    catalog.write(folder / "giant.parquet", giant=150_000, small=0)
    catalog.write(folder / "medium.parquet", giant=15_000, small=0)
    # Only three records have a key.
    duckdb.sql(f"""copy (select * replace (if(id < 3, 'key', null) as bkey, null::varchar as isbn)
                   from '{folder}/small.parquet') to '{folder}/keyless.parquet'""")
