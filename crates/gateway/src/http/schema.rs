//! The parts of the OpenAPI schema that belong to no single route.

use client::api::{self, PROBLEM_JSON};
use serde_json::{Map, Value, json};
use utoipa::{
    OpenApi,
    openapi::{self, Content, Ref, ResponseBuilder},
};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "custody",
        description = "A gateway of a custody federation. Amounts are satoshis, keys and hashes are hex, and times \
                       are Unix milliseconds. Each answer carries the log position that it reflects."
    ),
    components(schemas(api::Problem, api::Event, api::DepositStatus, api::AccountName))
)]
struct Base;

pub(super) fn base() -> openapi::OpenApi {
    Base::openapi()
}

/// Gives every route the errors that any call can get, every error its body, and every success the description
/// without which the schema is invalid.
pub(super) fn complete_responses(schema: &mut openapi::OpenApi) {
    let common = [
        ("400", "The call is malformed, or has an unknown parameter."),
        (
            "503",
            "This gateway cannot show that it has the present, lacks that past, or is busy. Try again, here or elsewhere.",
        ),
    ];
    for operation in
        schema.paths.paths.values_mut().flat_map(|path| [&mut path.get, &mut path.post]).flatten()
    {
        let responses = &mut operation.responses.responses;
        for (status, description) in common {
            responses
                .entry(status.into())
                .or_insert_with(|| ResponseBuilder::new().description(description).into());
        }
        for (status, response) in responses {
            let openapi::RefOr::T(response) = response else { continue };
            if status != "200" {
                let problem = Content::new(Some(Ref::from_schema_name("Problem")));
                response.content.insert(PROBLEM_JSON.into(), problem.into());
            } else if response.description.is_empty() {
                response.description = operation.summary.clone().unwrap_or_default();
            }
        }
    }
}

/// The schema as it is served. Generators of clients leave out a union whose variants have no names, or that is joined
/// with other fields. So each variant gets a name, and each kind of event gets the fields that all events have.
pub(super) fn for_generators(schema: &openapi::OpenApi) -> Value {
    let mut schema = json!(schema);
    let named = schema["components"]["schemas"].as_object_mut().expect("there are components");
    let stamp = named["Event"]["allOf"][1].take();
    named["Event"] = named.remove("EventPayload").expect("an event has one");
    named.insert("EventStamp".into(), stamp);
    name_variants(named, "Event", |variant| json!({"allOf": [Ref::from_schema_name("EventStamp"), variant]}));
    name_variants(named, "Purpose", |variant| variant);
    name_variants(named, "Control", |variant| variant);
    name_variants(named, "Found", |variant| variant);
    schema
}

fn name_variants(named: &mut Map<String, Value>, union: &str, complete: fn(Value) -> Value) {
    let mut variants = named[union]["oneOf"].take();
    for variant in variants.as_array_mut().into_iter().flatten() {
        let tag = variant["properties"]["type"]["enum"][0].as_str().or(variant["required"][0].as_str());
        if let Some(name) = tag.map(|tag| format!("{union}_{tag}")) {
            let reference = json!(Ref::from_schema_name(&name));
            named.insert(name, complete(std::mem::replace(variant, reference)));
        }
    }
    named[union]["oneOf"] = variants;
}
