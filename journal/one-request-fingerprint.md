# One fingerprint for a keyed request

## The problem

A key must take its own request again, and refuse any other. Each kind of request listed by hand what tells the two apart: a job added one to a digest for `full`, a publish wrote `max_churn` into a sentence, and a load appended a word for each option.
An option that was left out of such a list failed silently and unsafely: the key confirmed a request that had never been applied. Loads gained five options in this release alone.

## Options

| option | outcome |
| --- | --- |
| Hash the method, the URL and the raw body | Wrong for retries. A multipart boundary, `position` and `seen` change between attempts, and a source that a bundle passed over comes again alone under the same key. |
| Store one more number beside every answer in `RequestTable`, and check it in `UnlessKeyUsed` | It covers every kind, but deletes nothing. Answers are kept by count, not by age, so each kind's own check must stay for old answers and old log entries. Jobs and publishes also read their answer outside the log, and would need a second check. |
| **Make the fingerprint in the API, and let each kind store it where it stored its own** | Chosen. No command of the log changes, so old entries replay as they did. |

These were weighed on paper, and only the last was built.

`api/Fingerprints` takes every variable and parameter of a request. A parameter that it does not know counts as written, so forgetting one now errs on the safe side: at worst a default that is spelled out is refused.
It names only the exceptions, which are the four parameters of an attempt and those with several spellings. The route and the data set are left out, since each has keys of its own.

| kind | stores | an answer from before format 8 |
| --- | --- | --- |
| job | the fingerprint with the job file | has the same number, or for a full job one that `OlderFingerprints` knows |
| override | the fingerprint with the parsed body, so that the JSON's layout does not count | has the same number |
| publish, revert, trim, drop of publications | the fingerprint, in the receipt | is known by its words, in `OlderFingerprints` |
| load, bundle, deletion | its own checksums, with the fingerprint's other options added | has the same checksums |

A request without options has the digest of its body as its fingerprint. That was chosen so that most old numbers stay valid.

## What did not join

- **Loads join only in part.** Their body is streamed and cut into files, a bundle's part must equal a lone load, and the content's digest also tells whether a dump is loaded again. So `load/Fingerprint` keeps the files, the options for reading and `max_shrink`. Every other parameter, present or future, reaches it through the shared fingerprint.
- **Undo, the drop of a data set and changes of credentials have no fingerprint.** The state machine compares the command's own fields, and must go on doing so for replay. A number beside that would add a stored field and remove nothing.
- **Previews and trainings** save nothing. Their key finds the run by its whole input while it lasts.

`RequestKeysIT` guards the first two. It takes the keyed routes and their parameters from `openapi.yaml`, and fails for a parameter that has no sample. It repeats each of the 13 requests with every parameter changed and respelled, on two nodes.

## The upgrade

Release 0.7.0 saved twelve requests: a dump, a bundle, a deletion, an undo, an override, two jobs, two publishes, a revert, a trim and a credential. After the upgrade each repeat got the same answer byte for byte, and five requests with another option were refused.
