#!/usr/bin/env python3
"""Harvests a running `evenmatch serve`, and then searches for numbers that it has seen.

It prints records a second for one harvester, and the times of SRU searches by number.
"""
import argparse
import http.client
import random
import re
import time
import urllib.parse

NUMBERS = {
    "bath.isbn": rb'tag="020"[^>]*><subfield code="a">([0-9X]{10,13})',
    "local.oclc": rb'<subfield code="a">\(OCoLC\)([0-9]+)<',
    "rec.id": rb'tag="001">([^<]+)',
}


def get(connection, path, **parameters):
    connection.request("GET", f"{path}?{urllib.parse.urlencode(parameters)}")
    response = connection.getresponse()
    body = response.read()
    assert response.status == 200, body
    return body


def harvest(connection, prefix, numbers):
    parameters = {"metadataPrefix": prefix}
    records = size = slowest = 0
    start = time.monotonic()
    while parameters:
        asked = time.monotonic()
        page = get(connection, "/oai", verb="ListRecords", **parameters)
        slowest = max(slowest, time.monotonic() - asked)
        # A deleted record has only a header.
        records += page.count(b"</metadata>")
        size += len(page)
        for index, pattern in NUMBERS.items():
            numbers.setdefault(index, []).extend(re.findall(pattern, page[:100_000]))
        token = re.search(rb"<resumptionToken[^>]*>([^<]+)", page[-1000:])
        parameters = token and {"resumptionToken": token[1].decode()}
    seconds = time.monotonic() - start
    print(f"{prefix}: {records} records, {size / 1e6:.0f} MB, slowest page {slowest:.1f} s, {records / seconds:.0f} records/s")


def search(connection, index, numbers, count):
    times = []
    for number in random.Random(1).choices(numbers, k=2 * count):
        start = time.monotonic()
        answer = get(connection, "/sru", query=f'{index}="{number.decode()}"')
        times.append(1000 * (time.monotonic() - start))
        assert number in answer, (index, number)
    times = sorted(times[count:])
    print(f"{index}: median {times[count // 2]:.1f} ms, 90% {times[count * 9 // 10]:.1f}, 99% {times[count * 99 // 100]:.1f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("port", type=int, help="on loopback")
    parser.add_argument("--harvests", nargs="+", default=["marc21", "marc21", "oai_dc"], help="their formats")
    parser.add_argument("--searches", type=int, default=500, help="timed ones for each index, after as many others")
    options = parser.parse_args()
    connection = http.client.HTTPConnection("127.0.0.1", options.port)
    numbers = {}
    for prefix in options.harvests:
        harvest(connection, prefix, numbers)
    for index, seen in numbers.items():
        if seen and options.searches:
            search(connection, index, seen, options.searches)


if __name__ == "__main__":
    main()
