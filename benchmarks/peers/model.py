"""The scoring model that Evenmatch and its peers all run."""
import json
import math

PRIOR_PROBABILITY = 1e-4
PRIOR = math.log2(PRIOR_PROBABILITY / (1 - PRIOR_PROBABILITY))

# For each field, its levels as (condition, m, u). The last one is "else".
LEVELS = {
    "title": [({"exact": True}, .7, .001), ({"jaro_winkler": .95}, .2, .002),
              ({"jaro_winkler": .88}, .07, .01), (None, .03, .987)],
    "author": [({"exact": True}, .8, .005), ({"levenshtein": 2}, .15, .01), (None, .05, .985)],
    "publisher": [({"exact": True}, .7, .01), ({"jaro_winkler": .9}, .2, .02), (None, .1, .97)],
    "year": [({"exact": True}, .8, .01), ({"within": 1}, .15, .02), (None, .05, .97)],
    "pages": [({"within": 2}, .9, .01), (None, .1, .99)],
}
WEIGHTS = {field: [math.log2(m / u) for _, m, u in levels] for field, levels in LEVELS.items()}


def job_file(dataset):
    """The model as a job file. JSON is YAML."""
    compare = [{"field": field, "else": WEIGHTS[field][-1],
                "levels": [{**level[0], "weight": weight} for level, weight in zip(levels[:-1], WEIGHTS[field])]}
               for field, levels in LEVELS.items()]
    return json.dumps({"dataset": dataset, "blocking": [["bkey"], ["isbn"]], "prior": PRIOR, "compare": compare})
