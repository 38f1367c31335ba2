# Loads waited without a limit

**Found by** a tester, with 2,500 writers, and with 4,000 on ten nodes.

**How it showed.** Loads waited up to 180 s, and none was refused. On ten nodes, a quarter of the refusals were time-outs.

**Cause.** The lines for a node's threads and for parsing had no bound. The leader's queue was bounded by its length alone, which a slow leader cannot serve before its callers give up.

**Fix.** A `WaitingLine` refuses a request after 20 s, and at once while another has waited for 10 s. The leader queues only one group while its oldest load has waited for 5 s.
Dumps still wait without a limit, as all may come at once, but take only half of the threads.
A load that has no harvested record no longer makes a table of versions, whose release needed a handshake with every thread. That gain was not measured by itself.

With 2,500 writers on a smaller data set, a refusal then took 0.5 s in the median and 20 s at most. The slowest load took 51 s with its repeats. Ten nodes were not tried again.

**Tests.** `WaitingLineTest` and `ThreadLinesTest`.

**Cost.** A request that would have got a thread after 20 s must be sent again.
