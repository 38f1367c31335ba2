# What a decider has seen

## The problem

A request from the page lists the decisions that its user has seen, and the log refuses to end any other. Two cases got past that.

- Two people split one published entity of four records in different ways. Neither split ends the other, and the page showed none, so the entity fell into four.
- After a refusal, the page read the rival's decision and at once counted it as seen. A second Enter, 200 ms later, replaced it.

## Splits

| option | verdict |
| --- | --- |
| Only show the decisions among the members | Two people who open the entity at the same time still cross. |
| Refuse any second split before a publication | A giant entity is rightly taken apart in several splits. |
| The request lists all decisions among the members | An entity may have thousands. |
| The request must list the newest of them | Chosen. Whoever has seen that one was shown the list when all others stood. |

The log entry checks it, so rivals on different nodes are ordered. A new field turns the check on, and older entries replay without it.
The command line lists nothing as seen, and is not checked.

## Seeing

A delay after the refusal would have stopped the second Enter, but not a held key or a slower hand. A rival's decision now counts as seen only after a press on a button of its own,
which the focus never reaches by itself. Until then the cluster refuses each repeat. One piece of the page does this for pairs and for entities.
