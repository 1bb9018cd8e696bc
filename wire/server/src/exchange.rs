//! Reads the parts of a request, and writes refusals, so that every error is a problem.

use std::fmt::Display;

use axum::extract::{FromRequest, FromRequestParts, Path, Query, Request};
use axum::http::request::Parts;
use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use serde::Serialize;
use serde::de::DeserializeOwned;
use stillpoint_api::{Code, Filter, Problem};
use stillpoint_http::{MAX_LABEL_BYTES, new_request_id};

pub const PROBLEM_JSON: &str = "application/problem+json";

/// No name or id is longer: a snapshot's has 63 + 32 + 20 and two dots.
const MAX_NAME_BYTES: usize = 128;
/// A cause can quote the caller's input.
const MAX_CAUSE_CHARS: usize = 400;

pub type Reply<T> = Result<axum::Json<T>, Refusal>;

/// A [`Problem`] on its way out.
#[derive(Serialize)]
pub struct Refusal {
    title: &'static str,
    status: u16,
    #[serde(flatten)]
    problem: Problem,
}

impl Refusal {
    /// `invalid`, where HTTP has a more exact status for it.
    pub fn invalid_as(status: StatusCode, detail: impl Display) -> Self {
        Self::new(status, Problem::invalid(detail))
    }

    pub fn is_retryable(&self) -> bool {
        self.problem.retryable
    }

    pub fn new(status: StatusCode, problem: Problem) -> Self {
        let title = status.canonical_reason().unwrap_or_default();
        Self { title, status: status.as_u16(), problem }
    }
}

impl From<Problem> for Refusal {
    fn from(problem: Problem) -> Self {
        let status = StatusCode::from_u16(problem.code.status()).expect("each code has a status");
        Self::new(status, problem)
    }
}

impl IntoResponse for Refusal {
    fn into_response(self) -> Response {
        let status = StatusCode::from_u16(self.status).expect("it came from a status");
        let mut response = (status, axum::Json(&self)).into_response();
        let mut set = |name, value| {
            response.headers_mut().insert(name, HeaderValue::from_static(value));
        };
        set(header::CONTENT_TYPE, PROBLEM_JSON);
        match self.problem.code {
            Code::Unauthorized => set(header::WWW_AUTHENTICATE, "Bearer"),
            Code::Overloaded => set(header::RETRY_AFTER, "1"),
            _ => {}
        }
        response.extensions_mut().insert(self.problem.code);
        response
    }
}

fn invalid(what: &str, cause: impl Display) -> Refusal {
    Problem::invalid(format!("{what}: {:.MAX_CAUSE_CHARS$}", cause.to_string())).into()
}

/// No body at all stands for `{}`.
pub fn json_of(body: &[u8]) -> &[u8] {
    match body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body).trim_ascii() {
        b"" | b"null" => b"{}",
        json => json,
    }
}

/// A JSON object, whatever the content type says.
pub struct Body<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequest<S> for Body<T> {
    type Rejection = Refusal;

    async fn from_request(request: Request, state: &S) -> Result<Self, Refusal> {
        let bad = |cause: &dyn Display| invalid("bad body", cause);
        let bytes = Bytes::from_request(request, state).await.map_err(|cause| bad(&cause))?;
        let json = json_of(&bytes);
        if !json.starts_with(b"{") {
            return Err(bad(&"it is not a JSON object"));
        }
        let mut reader = serde_json::Deserializer::from_slice(json);
        let value = serde_path_to_error::deserialize(&mut reader).map_err(|cause| bad(&cause))?;
        reader.end().map_err(|cause| bad(&cause))?;
        Ok(Self(value))
    }
}

/// The name or id in the path.
pub struct Name(pub String);

impl<S: Send + Sync> FromRequestParts<S> for Name {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        if let Some(crate::confinement::Checked(id)) = parts.extensions.remove() {
            return Ok(Self(id));
        }
        let path = Path::<String>::from_request_parts(parts, state).await;
        let Path(name) = path.map_err(|cause| invalid("bad path", cause))?;
        Ok(Self(plausible(name)?))
    }
}

fn plausible(name: String) -> Result<String, Problem> {
    let too_long = || Problem::new(Code::NotFound, "nothing has a name or id that long");
    (name.len() <= MAX_NAME_BYTES).then_some(name).ok_or_else(too_long)
}

/// The two names or ids in the path.
pub struct Names(pub String, pub String);

impl<S: Send + Sync> FromRequestParts<S> for Names {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let path = Path::<(String, String)>::from_request_parts(parts, state).await;
        let Path((first, second)) = path.map_err(|cause| invalid("bad path", cause))?;
        let first = parts.extensions.remove().map_or(first, |crate::confinement::Checked(id)| id);
        Ok(Self(plausible(first)?, plausible(second)?))
    }
}

/// The query.
pub struct Options<T>(pub T);

impl<T: DeserializeOwned, S: Send + Sync> FromRequestParts<S> for Options<T> {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, Refusal> {
        let query = Query::try_from_uri(&parts.uri).map_err(|cause| invalid("bad query", cause))?;
        Ok(Self(query.0))
    }
}

/// A list's query.
pub struct Narrowed(pub Filter);

impl<S: Send + Sync> FromRequestParts<S> for Narrowed {
    type Rejection = Refusal;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Refusal> {
        let Options::<Filter>(filter) = Options::from_request_parts(parts, state).await?;
        let given = [
            ("guest", filter.guest.is_some()),
            ("drain", filter.drain.is_some()),
            ("state", filter.state.is_some()),
            ("label", filter.label.is_some()),
            ("oldest_first", filter.oldest_first.is_some()),
        ];
        let is_stray = |key| !narrows(key, parts.uri.path());
        if let Some((key, _)) = given.iter().find(|(key, is_given)| *is_given && is_stray(key)) {
            return Err(invalid("bad query", format!("this list cannot be narrowed by {key}")));
        }
        Ok(Self(filter))
    }
}

/// Whether the list at `path` heeds this key. Any other is refused: a script would take the whole
/// list for the few items that it asked for.
pub fn narrows(key: &str, path: &str) -> bool {
    match key {
        "guest" => !matches!(path, "/v1/hosts" | "/v1/drains" | "/v1/rollouts" | "/v1/rebalances"),
        "drain" | "oldest_first" => path == "/v1/migrations",
        "label" => matches!(path, "/v1/guests" | "/v1/hosts"),
        "state" => path != "/v1/snapshots",
        _ => true,
    }
}

/// Checks text of the caller's choosing that the guest will carry.
pub fn label(key: &str, text: String) -> Result<String, Problem> {
    if (1..=MAX_LABEL_BYTES).contains(&text.len()) {
        return Ok(text);
    }
    Err(Problem::invalid(format!("{key} is 1 to {MAX_LABEL_BYTES} bytes, not {}", text.len())))
}

/// The caller's request id, or a new one.
pub fn request_id(given: Option<String>) -> Result<String, Problem> {
    given.map_or_else(|| Ok(new_request_id()), |id| label("request_id", id))
}
