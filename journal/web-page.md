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
users. The proxy passes on only GET, and inherits the client's moves between nodes.

## The page

It is plain ES modules with no build step. One function makes all elements, and it can only append text
nodes; a content security policy is the second line.

At 1,000 nodes a table is useless. Workers are sorted bars, which read as one shape against the 1.25
line, and nodes are a grid of squares above a table of the 15 most urgent. In the first screenshot dead and
healthy nodes differed only in hue, red against green, so healthy ones are now pale.

Only the leader reports cluster-wide metrics. Otherwise one scrape of 1,000 nodes would send it 2,000 queries.
