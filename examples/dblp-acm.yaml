# Links the papers of the DBLP-ACM benchmark (Köpcke, Thor and Rahm, VLDB 2010).
#
#   evenmatch load papers DBLP2.csv --source dblp --encoding latin1
#   evenmatch load papers ACM.csv --source acm
#   evenmatch evaluate "$(evenmatch run examples/dblp-acm.yaml)" DBLP-ACM_perfectMapping.csv
dataset: papers

fields:
  title:     {from: title, normalize: [letters, fold, keywords]}
  title_key: {from: title, normalize: [squeeze, {prefix: 8}]}
  authors:   {from: authors, normalize: [letters, fold]}
  source:    {from: id, normalize: [{prefix: 3}]}

blocking:
  - [title_key, year]
  - [authors, year]

prior: -10

compare:
  - field: title
    levels:
      - {exact: true,        weight: 10}
      - {levenshtein: 3,     weight: 8}
      - {token_overlap: 1,   weight: 7}
      - {token_jaccard: 0.6, weight: 6}
    else: -5
  - field: authors
    levels:
      - {token_jaccard: 0.5, weight: 4}
      - {token_overlap: 0.5, weight: 3}
    else: -5
  - field: source             # neither file has duplicates of its own
    levels: [{exact: true, weight: -20}]
