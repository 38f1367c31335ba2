# A proxy with a secret path for the web page

## Problem

Nodes accept only clients with a certificate, and installing one in a browser at 3 a.m. is not on.

## Options

None of the rejected ones was built.

| option | why not |
| --- | --- |
| A second port on nodes, with a token | A new way into every node, and a certificate warning or plain HTTP. |
| A loopback proxy without a secret | Any local user, and any site that rebinds a name to 127.0.0.1, could read the records. |
| A proxy with the secret in a cookie | Browsers send cookies to every port of a host, so another local server would learn it. |
| A proxy with the secret in the path | Chosen. The page uses relative addresses, and sends no referrer. |

The browser is opened on a private file that redirects, because a command line is visible to other
users. The proxy passes on only GET (and, [later](cataloguer-page.md), overrides), and inherits the client's moves between nodes.

## The page

It is plain ES modules with no build step. One function makes all elements, and it can only append text
nodes; a content security policy is the second line.

At 1,000 nodes a table is useless. Workers are sorted bars, which read as one shape against the 1.25
line, and nodes are a grid of squares above a table of the 15 most urgent. In the first screenshot dead and
healthy nodes differed only in hue, red against green, so healthy ones are now pale.

Only the leader reports cluster-wide metrics. Otherwise one scrape of 1,000 nodes would send it 2,000 queries.

## What watching costs

On five one-thread nodes, at a machine load of about 80, a job of 1.3 billion pairs took 11.0, 9.6, 9.5
and 9.9 s alone, and 10.0, 9.4, 8.5 and 10.8 s while polled and scraped. That noise hides 2%, so the cost
was also counted in the nodes' processor time: about 85 ms for one poll of the job page and 95 ms for a
scrape of all five, a third of it compilation and much of the rest linearizable reads. At one poll in 2 s
and one scrape in 15 s that is 1% of five cores. The page polls less often the more workers a job has.
