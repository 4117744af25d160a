"""What Schemathesis checks in place of "no status of 500 or more"."""

import schemathesis


@schemathesis.check
def no_fault_of_the_server(ctx, response, case):
    """A gateway that has lost the log must say so where an old answer would mislead. Nothing else is excused."""
    is_waiting = response.status_code == 503 and response.json()["code"] == "catching_up"
    assert response.status_code < 500 or is_waiting, f"status {response.status_code}"
