"""The schema is valid OpenAPI, and describes every event that the devnet has had."""

import json

import devnet as devnets
from jsonschema import Draft202012Validator
from openapi_spec_validator import validate


def past_events(devnet):
    end = devnet.get("status")["position"]
    # This makes sure of an event after the end.
    devnet.withdraw(devnet.request())
    with devnets.HTTP.open(f"{devnet.gateway}/v1/events", timeout=30) as stream:
        for event in (json.loads(line[5:]) for line in stream if line.startswith(b"data:")):
            if event["position"] > end:
                return
            yield event


def check(devnet):
    schema = devnets.call(f"{devnet.gateway}/openapi.json")
    validate(schema)
    events = Draft202012Validator({"$ref": "#/components/schemas/Event", "components": schema["components"]})
    samples = {}
    for event in past_events(devnet):
        samples.setdefault((event["type"], str(event.get("transaction", {}).get("purpose"))[:8]), event)
    for event in samples.values():
        events.validate(event)
        stamp = {name: event[name] for name in ("position", "index", "time", "type")}
        assert not events.is_valid(stamp), f"the schema does not describe the payload of {event['type']}"
    print(f"schema: valid, and true of {len(samples)} kinds of event")
