"""What Schemathesis checks in place of "no status of 500 or more"."""

import time

import schemathesis
from schemathesis.specs.openapi.checks import content_type_conformance, response_schema_conformance, status_code_conformance

PATIENCE_S = 60


def is_catching_up(response):
    return response.status_code == 503 and response.json()["code"] == "catching_up"


@schemathesis.check
def no_fault_of_the_server(ctx, response, case):
    """A gateway that has lost the log must say so. We then do as a client should, and send the same request again."""
    deadline = time.monotonic() + PATIENCE_S
    while is_catching_up(response) and time.monotonic() < deadline:
        time.sleep(0.5)
        response = case.call()
        # The fuzzer's other checks see only the first answer.
        for check in (status_code_conformance, content_type_conformance, response_schema_conformance):
            check(ctx, response, case)
    assert response.status_code < 500, f"status {response.status_code}"
