//! The OpenAPI document, made from the routes and from the policy that guards them.

use std::sync::Arc;

use axum::Json;
use axum::http::Method;
use serde_json::Value;
use stillpoint_api::Problem;
use utoipa::OpenApi as _;
use utoipa::openapi::path::{Operation, ParameterBuilder, ParameterIn};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::openapi::{
    Content, ObjectBuilder, OpenApi, Ref, RefOr, Required, ResponseBuilder, Type,
};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

use crate::exchange::{PROBLEM_JSON, narrows};
use crate::policy::Policy;
use crate::{Api, constraints};

#[derive(utoipa::OpenApi)]
#[openapi(info(title = "Stillpoint", description = "Live migration, holds and drains."))]
#[openapi(components(schemas(Problem)))]
struct Preamble;

pub fn routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::new().routes(routes!(describe_api))
}

/// Read this document
#[utoipa::path(get, path = "/v1/openapi.json", responses((status = OK, body = Object)))]
async fn describe_api() -> Json<Value> {
    Json(openapi())
}

/// The API's description, as OpenAPI 3.1.
pub fn openapi() -> Value {
    let mut guarded = super::guarded_routes().into_openapi();
    for_each_operation(&mut guarded, |method, path, operation| {
        let scope = Policy::of(method, path).scope.to_string();
        operation.security = Some(vec![SecurityRequirement::new("token", [scope])]);
    });
    let mut document =
        Preamble::openapi().merge_from(guarded).merge_from(super::health::routes().into_openapi());
    for_each_operation(&mut document, |_, path, operation| complete(path, operation));
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    document.components.get_or_insert_default().add_security_scheme("token", bearer);
    let mut document = serde_json::to_value(document).expect("it has only string keys");
    constraints::add(&mut document);
    document
}

fn for_each_operation(document: &mut OpenApi, visit: impl Fn(&Method, &str, &mut Operation)) {
    for (path, item) in &mut document.paths.paths {
        for (method, slot) in [
            (Method::GET, &mut item.get),
            (Method::POST, &mut item.post),
            (Method::PUT, &mut item.put),
            (Method::PATCH, &mut item.patch),
            (Method::DELETE, &mut item.delete),
        ] {
            slot.iter_mut().for_each(|operation| visit(&method, path, operation));
        }
    }
}

/// Adds what all routes have alike: a tag, the keys that apply, the name in the path, and refusals.
fn complete(path: &str, operation: &mut Operation) {
    let collection = path.strip_prefix("/v1/").and_then(|rest| rest.split('/').next());
    let tag = collection.filter(|name| name.ends_with('s')).unwrap_or("daemon");
    operation.tags = Some(vec![tag.into()]);
    if let Some(parameters) = &mut operation.parameters {
        parameters.retain(|it| !matches!(it, RefOr::T(key) if !narrows(&key.name, path)));
    }
    for (name, _) in path.split('{').filter_map(|rest| rest.split_once('}')) {
        let parameter = ParameterBuilder::new()
            .name(name)
            .parameter_in(ParameterIn::Path)
            .required(Required::True)
            .description((name == "guest").then_some("A name or an id"))
            .schema(Some(ObjectBuilder::new().schema_type(Type::String).min_length(Some(1))));
        operation.parameters.get_or_insert_default().push(parameter.build().into());
    }
    for response in operation.responses.responses.values_mut() {
        if let RefOr::T(response) = response
            && response.description.is_empty()
        {
            response.description = "Success".into();
        }
    }
    let refusal = ResponseBuilder::new()
        .description("A refusal")
        .content(PROBLEM_JSON, Content::new(Some(Ref::from_schema_name("Problem"))))
        .build();
    for statuses in ["4XX", "5XX"] {
        operation.responses.responses.insert(statuses.into(), refusal.clone().into());
    }
}
