# Rights belong to the route

Supersedes the paragraph "One table opens routes" of [source-credentials](source-credentials.md).

## The problem

Who may call a route was said in two places. The read-only credential went by a flag that followed from the HTTP method, unless the route was made with the bare constructor.
Libraries went by `SourceRights`, which repeated 23 routes as strings. A renamed route fell out of that table silently, and a new one was closed to libraries without anybody deciding so.
The protocols that are to come add many routes that libraries must reach.

## Options

| option | why not |
| --- | --- |
| Keep the table, and test that each of its strings is a route | It catches a rename, but nobody has to think about a new route. |
| A builder step such as `.openTo(...)`, with a closed default | It is safe, and as easily forgotten. |
| A set of roles and a predicate on each route | Only six combinations occur, and a set allows senseless ones, such as a change that the read-only credential may make. |
| **An enum, `Rights`, as a required argument of `Route.get`, `post` and `delete`** | Chosen. A route without it does not compile. |

`Route.changes` now follows from the rights: what the read-only credential may call changes nothing. So the five routes that needed the bare constructor no longer do.

The table's merit was that it showed all rights on one screen. `rights.txt` beside `RightsTest` does that now, for all credentials.

## How I know that nothing changed

`RightsTest` came first, in a commit of its own. It calls each of the 79 routes over TLS with each credential, a library's with its own source, another's and none, and with both kinds of export.
It passes with the same list before and after. On the way it caught a slip: I had given the two routes that renew and end an export's lease the rights of their twins for jobs, which would have broken a library's long `merged`.
