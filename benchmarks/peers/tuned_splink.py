"""Splink on DuckDB, tuned: salted, with cutoffs, and with its last query sent straight to Parquet."""
import logging

from splink import DuckDBAPI, Linker

from model import LEVELS, PRIOR_PROBABILITY


def condition(level, left, right):
    if level is None:
        return "ELSE"
    (kind, limit), = level.items()
    return {"exact": f"{left} = {right}",
            "jaro_winkler": f"jaro_winkler_similarity({left}, {right}, {limit - 1e-4:.4f}) >= {limit}",
            "levenshtein": f"abs(strlen({left}) - strlen({right})) <= {limit} and levenshtein({left}, {right}) <= {limit}",
            "within": f"abs({left} - {right}) <= {limit}"}[kind]


def comparison(field):
    left, right = f"{field}_l", f"{field}_r"
    missing = {"sql_condition": f"{left} IS NULL OR {right} IS NULL", "is_null_level": True}
    return {"output_column_name": field, "comparison_levels": [missing] + [
        {"sql_condition": condition(level, left, right), "m_probability": m, "u_probability": u}
        for level, m, u in LEVELS[field]]}


def run(db, data, out, threads):
    class Streaming(DuckDBAPI):
        def _setup_for_execute_sql(self, sql, physical_name):
            if physical_name.startswith("__splink__df_predict"):
                return (f"copy (select id_l, id_r, match_weight score from ({sql}))"
                        f" to '{out}' (format parquet, per_thread_output)")
            return super()._setup_for_execute_sql(sql, physical_name)

    logging.disable(logging.WARNING)
    db.sql(f"create view recs as from '{data}'")
    settings = {"link_type": "dedupe_only", "unique_id_column_name": "id", "retain_matching_columns": False,
                "probability_two_random_records_match": PRIOR_PROBABILITY,
                "blocking_rules_to_generate_predictions": [
                    {"blocking_rule": "l.bkey = r.bkey", "salting_partitions": threads}, "l.isbn = r.isbn"],
                "comparisons": [comparison(field) for field in LEVELS]}
    Linker("recs", settings, Streaming(db)).inference.predict()
