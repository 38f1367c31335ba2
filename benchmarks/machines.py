"""Reads the measurements that night.sh collects on each machine."""
import bisect
import gzip

TICKS_A_SECOND = 100
# The columns of a sample of usage. The first is the time.
MACHINE, NODE, PAGES, NODE_USER, DISK, IDLE, STOLEN = range(1, 8)
USAGE_WIDTH = 8


def rows(file):
    return [line.split() for line in gzip.decompress(file.read_bytes()).decode().splitlines()]


def samples(file, width):
    return [tuple(map(float, row)) for row in rows(file) if len(row) == width]


def around(series, start, end):
    """The samples from the last one before the start to the first one after the end."""
    return series[max(bisect.bisect(series, (start,)) - 1, 0):bisect.bisect(series, (end,)) + 1]


def seconds(usage, column, start, end):
    """Ticks are spread evenly between two samples. A counter falls only when the node restarts."""
    near = around(usage, start, end)
    return sum(max(new[column] - old[column], 0) * (min(new[0], end) - max(old[0], start)) / (new[0] - old[0])
               for old, new in zip(near, near[1:])) / TICKS_A_SECOND
