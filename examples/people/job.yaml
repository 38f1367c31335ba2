# Links two lists of people. The weights are 0 until `evenmatch train` fits them.
dataset: people
fields:
  plain_name:
    from: name
    normalize:
      - fold
      - replace: {bob: robert, bill: william, liz: elizabeth, peggy: margaret,
                  kate: katherine, jim: james, dick: richard, jenny: jennifer}
      - sort_words  # "ASHBY, Bob" and "Robert Ashby" both become "ashby robert"
  sound:  {from: plain_name, normalize: [metaphone]}
  born:   {from: born, normalize: [{date: [yyyy-MM-dd, dd/MM/yyyy, d MMM yyyy]}]}
  street: {from: street, normalize: [fold, {replace: {st: street, rd: road}}]}
  email:  {from: email, normalize: [{extract: '[^<> ]+@[^<> ]+'}, lower]}
blocking:
  - [sound]
  - [born]
  - [street]
  - [email]
link: across_sources
entities: {one_per_source: true}  # neither list has a person twice
compare:
  - field: plain_name
    levels:
      - {exact: true, weight: 0}
      - {damerau_levenshtein: 1, weight: 0}
  - field: born
    levels:
      - {within: 0, weight: 0}
      - {within: 1, weight: 0}  # one day
  - field: street
    levels: [{exact: true, weight: 0}]
  - field: town
    levels: [{exact: true, weight: 0}]
  - field: email
    levels: [{exact: true, weight: 0}]
