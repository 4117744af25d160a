"""What Schemathesis checks in place of "no status of 500 or more"."""

import schemathesis


@schemathesis.check
def no_fault_of_the_server(ctx, response, case):
    """A gateway that has heard nothing from the log for 2 s must say so, whatever it was asked."""
    is_waiting = response.status_code == 503 and response.json()["code"] == "catching_up"
    assert response.status_code < 500 or is_waiting, f"status {response.status_code}"
