import threading

import httpx

from evenmatch.exchange import Exchange


def test_a_request_stays_at_a_node_that_is_finishing_it():
    refused = threading.Semaphore(0)

    def node(request):
        if request.url.path == "/ready":
            refused.release()
            return httpx.Response(503, headers={"Evenmatch-Stopping": "true"})
        for _ in range(2):
            refused.acquire()
        return httpx.Response(200)

    with httpx.Client(transport=httpx.MockTransport(node)) as http:
        exchange = Exchange(http, httpx.URL("https://127.0.0.1/v1/x"), grace=0)
        assert exchange.run("GET", {}, None).is_success
