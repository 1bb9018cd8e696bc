//! Refuses a query or a body on a route that takes none. Its sender would think that it was heeded.

use std::collections::HashMap;

use axum::http::Method;
use axum::http::request::Parts;
use stillpoint_api::Problem;
use utoipa::openapi::path::{Operation, ParameterIn};
use utoipa::openapi::{OpenApi, RefOr};

use crate::exchange::json_of;

struct Takes {
    method: Method,
    query: bool,
    body: bool,
}

/// What each route takes, by its description. Its handler checks the keys.
pub struct Inputs(HashMap<String, Vec<Takes>>);

impl Inputs {
    pub fn of(document: &OpenApi) -> Self {
        let takes = |(method, operation): (Method, &Option<Operation>)| {
            let Operation { parameters, request_body, .. } = operation.as_ref()?;
            let query = (parameters.iter().flatten())
                .any(|it| matches!(it, RefOr::T(key) if key.parameter_in == ParameterIn::Query));
            Some(Takes { method, query, body: request_body.is_some() })
        };
        let routes = document.paths.paths.iter().map(|(route, item)| {
            let operations = [
                (Method::HEAD, &item.get),
                (Method::GET, &item.get),
                (Method::POST, &item.post),
                (Method::PUT, &item.put),
                (Method::PATCH, &item.patch),
                (Method::DELETE, &item.delete),
            ];
            (route.clone(), operations.into_iter().filter_map(takes).collect())
        });
        Self(routes.collect())
    }

    pub fn check(&self, route: &str, request: &Parts, body: &[u8]) -> Result<(), Problem> {
        let mut methods = self.0.get(route).into_iter().flatten();
        let Some(takes) = methods.find(|it| it.method == request.method) else { return Ok(()) };
        let is_keyless = || {
            let inside = json_of(body).strip_prefix(b"{").and_then(|rest| rest.strip_suffix(b"}"));
            inside.is_some_and(|inside| inside.trim_ascii().is_empty())
        };
        match request.uri.query() {
            Some(query) if !takes.query && !query.is_empty() => {
                Err(Problem::invalid(format!("this call takes no query, and got {query:.200}")))
            }
            _ if !takes.body && !is_keyless() => Err(Problem::invalid("this call takes no body")),
            _ => Ok(()),
        }
    }
}
