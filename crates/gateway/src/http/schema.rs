//! The parts of the OpenAPI schema that belong to no single route.

use utoipa::{
    OpenApi,
    openapi::{self, Content, Ref, ResponseBuilder},
};

use crate::{api, problem::CONTENT_TYPE};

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
        ("503", "This gateway is catching up or busy. Try again, here or elsewhere."),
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
                response.content.insert(CONTENT_TYPE.into(), problem.into());
            } else if response.description.is_empty() {
                response.description = operation.summary.clone().unwrap_or_default();
            }
        }
    }
}
