"""The fastest peer: DuckDB SQL with big blocks split by hand.

Big blocks are cut into strips, each a cross join run from a thread pool. A text field with few
values in a big block is scored once for each pair of values. No table of candidate pairs is made.
"""
from concurrent.futures import ThreadPoolExecutor

from model import PRIOR, WEIGHTS

TEXT_FIELDS = ["title", "author", "publisher"]
BIG = 1000
STRIP = 128

# Tests on a field's measure with the level that each gives, commonest first.
TESTS = {
    "title": [("< 0.88e0", 3), ("< 0.95e0", 2), ("< 2", 1), ("= 2", 0)],
    "author": [("= 0", 0), ("> 2", 2), ("<= 2", 1)],
    "publisher": [("< 0.9e0", 2), ("< 2", 1), ("= 2", 0)],
    "year": [("> 1", 2), ("= 1", 1), ("= 0", 0)],
    "pages": [("> 2", 1), ("<= 2", 0)],
}
# Just below the lowest threshold, since a cutoff equal to it changes answers.
CUTOFFS = {"title": "0.8799e0", "publisher": "0.8999e0"}


def measure(field, left, right):
    if field == "author":
        return (f"case when {left} = {right} then 0 when abs(strlen({left}) - strlen({right})) > 2 then 3"
                f" else levenshtein({left}, {right}) end")
    if field in CUTOFFS:
        return f"case when {left} = {right} then 2e0 else jaro_winkler_similarity({left}, {right}, {CUTOFFS[field]}) end"
    return f"abs({left} - {right})"


def weight(field, value):
    cases = " ".join(f"when {value} {test} then {WEIGHTS[field][level]:.17e}" for test, level in TESTS[field])
    return f"case {cases} else 0e0 end"


def scored(pairs, looked_up=(), in_strip=False):
    columns = {field: f"l.{field}_row[r.{field}_code]" if field in looked_up
               else measure(field, f"l.{field}", f"r.{field}") for field in WEIGHTS}
    if in_strip:
        # DuckDB's kernel for a constant side is twice as slow on titles, so hide that it is constant.
        columns["title"] = columns["title"].replace("similarity(l.title, r.title", "similarity(r.title, [l.title][r.one]")
    total = " + ".join([f"{PRIOR:.17e}"] + [field if field in looked_up else weight(field, field) for field in WEIGHTS])
    measures = ", ".join(f"{sql} as {field}" for field, sql in columns.items())
    return f"select id_l, id_r, {total} score from (select l.id id_l, r.id id_r, {measures} from {pairs})"


def strips(db, block, size):
    """Prepares a big block's tables, and returns its strips as (height, name, query)."""
    looked_up = [field for field in TEXT_FIELDS
                 if 4 * db.execute(f"select count(distinct {field}) from big where blk = {block}").fetchone()[0] <= size]
    codes = joins = rows = row_joins = ""
    for field in looked_up:
        values, weights = f"d{block}{field}", f"m{block}{field}"
        db.execute(f"create table {values} as select v, row_number() over ()::int code"
                   f" from (select distinct {field} v from big where blk = {block})")
        db.execute(f"create table {weights} as select lc, list({weight(field, 'x')} order by rc) ws from (select l.code lc,"
                   f" r.code rc, {measure(field, 'l.v', 'r.v')} x from {values} l, {values} r) group by lc")
        codes += f", {values}.code {field}_code"
        joins += f" join {values} on {values}.v is not distinct from {field}"
        rows += f", {weights}.ws {field}_row"
        row_joins += f" join {weights} on {weights}.lc = {field}_code"
    members = f"b{block}"
    db.execute(f"create table {members} as select big.*, 1::bigint as one{codes} from big {joins}"
               f" where blk = {block} order by pos")
    return [(size - top - STRIP, f"s{block}_{top}.parquet",
             scored(f"(from {members} where pos >= {top + STRIP}) r cross join (select {members}.*{rows} from {members}"
                    f"{row_joins} where pos >= {top} and pos < {top + STRIP}) l", looked_up, in_strip=True))
            for top in range(0, size - STRIP, STRIP)]


def run(db, data, out, threads):
    def copy(name, query, options=""):
        db.cursor().execute(f"copy ({query}) to '{out}/{name}' (format parquet, compression snappy{options})")

    db.execute("attach ':memory:' as m (row_group_size 8192)")
    db.execute(f"create table m.recs as select * replace (id::int as id) from '{data}'")
    db.execute("create table keys as select bkey, count(*) n, row_number() over () blk from m.recs"
               f" where bkey is not null group by 1 having n > {BIG}")
    db.execute("create table m.big as select recs.*, blk, row_number() over (partition by blk order by id) - 1 pos"
               " from m.recs join keys using (bkey); create view big as from m.big")
    rest = " union all ".join(map(scored, [
        "m.recs l join m.recs r on l.isbn = r.isbn and l.id < r.id where not coalesce(l.bkey = r.bkey, false)",
        "(from m.recs anti join keys using (bkey)) l join m.recs r on l.bkey = r.bkey and l.id < r.id",
        f"big l join big r on l.blk = r.blk and l.pos // {STRIP} = r.pos // {STRIP} and l.id < r.id"]))
    with ThreadPoolExecutor(threads) as pool:
        blocks = db.execute("select blk, n from keys").fetchall()
        others = pool.submit(copy, "rest", rest, ", per_thread_output")
        tasks = sorted(sum(pool.map(lambda block: strips(db.cursor(), *block), blocks), []), reverse=True)
        list(pool.map(lambda task: copy(*task[1:]), tasks))
        others.result()
