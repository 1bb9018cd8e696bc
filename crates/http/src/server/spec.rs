//! The OpenAPI document, made from the routes themselves.

/// The API's description, as OpenAPI 3.1.
pub fn openapi() -> utoipa::openapi::OpenApi {
    super::routes().into_openapi()
}
