"""Times searches and a job's look-ups, one at a time over one connection, and checks the answers."""
import csv
import http.client
import json
import re
import ssl
import statistics
import sys
import time
from urllib.parse import urlencode


class Connection:
    def __init__(self, folder):
        tls = ssl.create_default_context(cafile=folder / "credentials/ca.pem")
        tls.load_cert_chain(folder / "credentials/read-only.pem", folder / "credentials/read-only.key")
        address = re.search(r"(?m)^- (.+)", (folder / "read-only.yaml").read_text())[1]
        self.node = http.client.HTTPSConnection(address, context=tls)

    def __call__(self, path, body=None, **parameters):
        self.node.request("POST" if body else "GET", f"/v1/{path}?{urlencode(parameters)}", body)
        answer = self.node.getresponse()
        text = answer.read().decode()
        if answer.status != 200:
            sys.exit(f"{path} failed: {text}")
        return text


def timed(name, records, request):
    """The first half of the requests warms the node. Returns all answers."""
    answers, millis = [], []
    for record in records:
        start = time.monotonic()
        answers.append(request(*record))
        millis.append(1000 * (time.monotonic() - start))
    millis = sorted(millis[len(millis) // 2:])
    print(f"{name}: median {statistics.median(millis):.0f} ms, mean {statistics.mean(millis):.0f},",
          f"slowest tenth from {millis[len(millis) * 9 // 10]:.0f}, slowest {millis[-1]:.0f}", flush=True)
    return answers


def column(table, name):
    return {row[name] for row in csv.DictReader(table.splitlines(keepends=True))}


def require(holds, what, id):
    if not holds:
        sys.exit(f"WRONG: {what} of {id}")


def measure(folder, dataset, job, records):
    """Takes ids with their records, which are five-field ones of the published job."""
    ask = Connection(folder)
    threshold = json.loads(ask(f"jobs/{job}/report"))["threshold"]
    few = records[:len(records) // 5]
    matches = timed("match", records, lambda _, record: ask(f"datasets/{dataset}/match", json.dumps(record).encode(), input_format="jsonl"))
    pairs = timed("a record's pairs", few, lambda id, _: ask(f"jobs/{job}/pairs", record=id, min_score=threshold))
    for (id, _), matched, paired in zip(few, matches, pairs):
        require(column(matched, "match_id") | {id} == column(paired, "id_l") | column(paired, "id_r") | {id}, "the matches", id)
    for field in ("oclc", "title"):
        some = [(id, record[field]) for id, record in few if record.get(field)]
        found = timed(f"find by {field}", some, lambda _, text, field=field: ask(f"datasets/{dataset}/find", where=f"{field}={text}", limit=20))
        for (id, _), table in zip(some, found):
            require(id in column(table, "id") or len(column(table, "id")) == 20, f"the {field}", id)
    entities = timed("a job's entity", few, lambda id, _: json.loads(ask(f"jobs/{job}/entity", record=id)))
    for (id, _), entity in zip(few, entities):
        require(id in entity["members"] or entity["size"] > len(entity["members"]), "the entity", id)
    partners = [(id, next((other for other in entity["members"] if other != id), records[-1][0])) for (id, _), entity in zip(few, entities)]
    timed("explain", partners, lambda one, other: ask(f"jobs/{job}/explanation", id_l=one, id_r=other))
