//! The HTTP/JSON transport. `openapi.json` describes it.

use std::sync::Arc;

use axum::body::{Body, Bytes};
use axum::extract::{DefaultBodyLimit, FromRequest, FromRequestParts, Path, Query, State};
use axum::http::request::Parts;
use axum::http::{HeaderValue, Method, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response as HttpResponse};
use axum::routing::{MethodFilter, MethodRouter, get, on, post};
use axum::{Json, Router, middleware};
use futures::future::join_all;
use nestsig_proto::limits::MAX_REQUEST_BYTES;
use nestsig_proto::v1::call::Request;
use nestsig_proto::v1::reply::Response;
use nestsig_proto::v1::{
    CounterpartySignRequest, Error, ErrorCode, ExplainSessionRequest, GetFundingKeyRequest,
    GetKeyRequest, GetNonceEpochRequest, ListNoncesRequest, ListSessionsRequest, NonceRequest,
    ReserveNonceRequest, SessionRequest, SignRequest,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Api;
use crate::convert::create_invalid_request_error;
use crate::metering::{RoutePolicy, Transport, meter_request};
use crate::origin::Origin;

/// The most nonces in one batch request.
const MAX_BATCH_SIZE: usize = 1_000;
const OPENAPI_DOCUMENT: &str = include_str!("../openapi.json");

pub(crate) fn build_router(api: Api) -> Router {
    use MethodFilter as M;
    let key = route_call(M::GET, |tree, input| Request::GetKey(GetKeyRequest { tree, ..input }));
    let funding_key = route_call(M::GET, |tree, input| {
        Request::GetFundingKey(GetFundingKeyRequest { tree, ..input })
    });
    let nonce_epoch = route_call(M::GET, |tree, input| {
        Request::GetNonceEpoch(GetNonceEpochRequest { tree, ..input })
    });
    let list_nonces =
        route_call(M::GET, |tree, input| Request::ListNonces(ListNoncesRequest { tree, ..input }));
    let sign =
        route_call(M::PUT, |session_id, input| Request::Sign(SignRequest { session_id, ..input }));
    let get_session = route_call(M::GET, |session_id, input| {
        Request::GetSession(SessionRequest { session_id, ..input })
    });
    let list_sessions = route_call(M::GET, |tree, input| {
        Request::ListSessions(ListSessionsRequest { tree, ..input })
    });
    let explain_session = route_call(M::GET, |session_id, input| {
        Request::ExplainSession(ExplainSessionRequest { session_id, ..input })
    });
    let erase_session = route_call(M::DELETE, |session_id, input| {
        Request::EraseSession(SessionRequest { session_id, ..input })
    });
    let sign_with_counterparty = route_call(M::PUT, |session_id, input| {
        Request::SignWithCounterparty(CounterpartySignRequest { session_id, ..input })
    });
    let reserve_nonce = route_call(M::PUT, |nonce_id, input| {
        Request::ReserveNonce(ReserveNonceRequest { nonce_id, ..input })
    });
    let get_nonce =
        route_call(M::GET, |nonce_id, input| Request::GetNonce(NonceRequest { nonce_id, ..input }));
    let release_nonce = route_call(M::DELETE, |nonce_id, input| {
        Request::ReleaseNonce(NonceRequest { nonce_id, ..input })
    });
    let reserve_nonces = route_batch(|NewReservation { nonce_id, tree, channel }, timeout_ms| {
        Request::ReserveNonce(ReserveNonceRequest {
            nonce_id,
            tree,
            channel: Some(channel),
            timeout_ms,
        })
    });
    let get_nonces = route_batch(|NonceReference { nonce_id }, timeout_ms| {
        Request::GetNonce(NonceRequest { nonce_id, timeout_ms })
    });
    let release_nonces = route_batch(|NonceReference { nonce_id }, timeout_ms| {
        Request::ReleaseNonce(NonceRequest { nonce_id, timeout_ms })
    });

    let transport = Transport {
        get_route_policy: |path| RoutePolicy {
            is_public: matches!(path, "/v1/ping" | "/v1/openapi.json"),
            stream_buffer_bytes: None,
        },
        encode_error: HttpError::into_response,
    };

    Router::new()
        .route("/v1/trees/{tree}/key", key)
        .route("/v1/trees/{tree}/funding-key", funding_key)
        .route("/v1/trees/{tree}/nonce-epoch", nonce_epoch)
        .route("/v1/trees/{tree}/nonces", list_nonces)
        .merge(route_id("/v1/sessions/", sign.merge(get_session).merge(erase_session)))
        .route("/v1/trees/{tree}/sessions", list_sessions)
        .merge(route_id("/v1/session-details/", explain_session))
        .merge(route_id("/v1/counterparty-sessions/", sign_with_counterparty))
        .merge(route_id("/v1/nonces/", reserve_nonce.merge(get_nonce).merge(release_nonce)))
        .route("/v1/nonce-batches/reserve", reserve_nonces)
        .route("/v1/nonce-batches/query", get_nonces)
        .route("/v1/nonce-batches/release", release_nonces)
        .route("/v1/ping", get(answer_ping))
        .route("/v1/status", route_call(M::GET, |_, input| Request::GetStatus(input)))
        .route(
            "/v1/openapi.json",
            get(([(header::CONTENT_TYPE, "application/json")], OPENAPI_DOCUMENT)),
        )
        .fallback(reject_route)
        .method_not_allowed_fallback(reject_method)
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .layer(middleware::from_fn_with_state((api.clone(), transport), meter_request))
        .layer(middleware::map_response_with_state(api.clone(), report_unavailability))
        .with_state(api)
}

/// Lets clients tell an unavailable coordinator, which they should wait out, from an overload.
async fn report_unavailability(State(api): State<Api>, mut response: HttpResponse) -> HttpResponse {
    if !api.is_available() || api.get_shutdown_token().is_cancelled() {
        response.headers_mut().insert("nestsig-unavailable", HeaderValue::from_static("true"));
    }
    response
}

/// Treats everything after `prefix` as the ID, so that an empty ID or one with a slash is
/// reported as an invalid ID.
fn route_id(prefix: &str, methods: MethodRouter<Api>) -> Router<Api> {
    Router::new().route(prefix, methods.clone()).route(&format!("{prefix}{{*id}}"), methods)
}

/// Routes a call that `build_request` builds from the path parameter and the other parameters.
fn route_call<T>(method: MethodFilter, build_request: fn(String, T) -> Request) -> MethodRouter<Api>
where
    T: DeserializeOwned + Send + 'static,
{
    on(method, move |State(api): State<Api>, input: Input<T>| async move {
        let request = build_request(input.path_parameter, input.parameters);
        match api.execute_call(&input.origin, request).await {
            Response::Error(error) => Err(HttpError::from(error)),
            response => Ok(Json(response)),
        }
    })
}

/// Routes a batch of independent calls. Each has its own result, in the order of the request.
fn route_batch<T>(build_request: fn(T, Option<u32>) -> Request) -> MethodRouter<Api>
where
    T: DeserializeOwned + Send + 'static,
{
    post(move |State(api): State<Api>, input: Input<Batch<T>>| async move {
        let Batch { nonces, timeout_ms } = input.parameters;
        if nonces.len() > MAX_BATCH_SIZE {
            let message =
                format!("nonces: expected at most {MAX_BATCH_SIZE} items, got {}", nonces.len());
            return Err(HttpError::from(create_invalid_request_error(message)));
        }
        let calls = nonces
            .into_iter()
            .map(|item| api.execute_call(&input.origin, build_request(item, timeout_ms)));
        let results = join_all(calls).await.into_iter().map(|response| match response {
            Response::Error(error) => ResultBody::Failure { error },
            response => ResultBody::Success(response),
        });
        Ok(Json(BatchResults { results: results.collect() }))
    })
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Batch<T> {
    nonces: Vec<T>,
    timeout_ms: Option<u32>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NewReservation {
    nonce_id: String,
    tree: String,
    channel: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct NonceReference {
    nonce_id: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct EmptyQuery {}

#[derive(Serialize)]
struct BatchResults {
    results: Vec<ResultBody>,
}

#[derive(Serialize)]
#[serde(untagged)]
enum ResultBody {
    Success(Response),
    Failure { error: Error },
}

/// A parsed request. `PUT` and `POST` take `parameters` from the body, others from the query.
struct Input<T> {
    origin: Arc<Origin>,
    path_parameter: String,
    parameters: T,
}

impl<T: DeserializeOwned> FromRequest<Api> for Input<T> {
    type Rejection = HttpError;

    async fn from_request(request: axum::extract::Request, api: &Api) -> Result<Self, HttpError> {
        let (mut parts, body) = request.into_parts();
        let origin: Arc<Origin> = (parts.extensions.remove())
            .ok_or_else(|| Error::new(ErrorCode::Unauthorized, "expected an origin"))?;
        let uri = parts.uri.clone();
        (Self::parse(origin.clone(), parts, body).await)
            .inspect_err(|error| api.audit_undecoded_request(&origin, uri.path(), &error.1))
    }
}

impl<T: DeserializeOwned> Input<T> {
    async fn parse(origin: Arc<Origin>, mut parts: Parts, body: Body) -> Result<Self, HttpError> {
        let path_parameter = Option::<Path<String>>::from_request_parts(&mut parts, &())
            .await
            .map_err(|rejection| create_invalid_request_error(rejection.body_text()))?
            .map_or_else(String::new, |path| path.0);
        let (method, uri) = (parts.method.clone(), parts.uri.clone());
        let body = read_body(axum::extract::Request::from_parts(parts, body)).await?;
        let parameters = if method == Method::PUT || method == Method::POST {
            parse_query::<EmptyQuery>(&uri)?;
            parse_json_object(&body)?
        } else if body.is_empty() {
            parse_query(&uri)?
        } else {
            let message = format!("body: expected none, because {method} takes query parameters");
            return Err(create_invalid_request_error(message).into());
        };
        Ok(Self { origin, path_parameter, parameters })
    }
}

async fn answer_ping(uri: Uri) -> Result<Json<serde_json::Value>, HttpError> {
    parse_query::<EmptyQuery>(&uri)?;
    Ok(Json(serde_json::json!({})))
}

async fn read_body(request: axum::extract::Request) -> Result<Bytes, HttpError> {
    Bytes::from_request(request, &()).await.map_err(|rejection| {
        let message = match rejection.status() {
            StatusCode::PAYLOAD_TOO_LARGE => {
                format!("body: expected at most {MAX_REQUEST_BYTES} bytes")
            }
            _ => rejection.body_text(),
        };
        HttpError(rejection.status(), create_invalid_request_error(message))
    })
}

fn parse_query<T: DeserializeOwned>(uri: &Uri) -> Result<T, Error> {
    match Query::try_from_uri(uri) {
        Ok(Query(parameters)) => Ok(parameters),
        Err(rejection) => Err(describe_rejection("query", &rejection)),
    }
}

/// Ignores `Content-Type`, because JSON is the only format and `curl -d` declares another.
fn parse_json_object<T: DeserializeOwned>(body: &[u8]) -> Result<T, Error> {
    // serde would also accept an array, with the fields by position.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(create_invalid_request_error("body: expected a JSON object"));
    }
    match Json::from_bytes(body) {
        Ok(Json(parameters)) => Ok(parameters),
        Err(rejection) => Err(describe_rejection("body", &rejection)),
    }
}

/// Keeps the parser's message, which names the field, without axum's generic prefix.
fn describe_rejection(location: &str, rejection: &dyn std::error::Error) -> Error {
    create_invalid_request_error(format!("{location}: {}", rejection.source().unwrap_or(rejection)))
}

async fn reject_route(uri: Uri) -> HttpError {
    let message = format!("unknown path {:?}; /v1/openapi.json lists the paths", uri.path());
    Error::new(ErrorCode::NotFound, message).into()
}

async fn reject_method(method: Method, uri: Uri) -> HttpError {
    let message = format!("the method {method} is not allowed for the path {:?}", uri.path());
    HttpError(StatusCode::METHOD_NOT_ALLOWED, create_invalid_request_error(message))
}

pub(crate) struct HttpError(pub(crate) StatusCode, pub(crate) Error);

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        // Recorded outcomes are 4xx, because proxies and retry policies treat 5xx as an outage.
        let status = match error.code() {
            ErrorCode::InvalidRequest => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthorized => StatusCode::FORBIDDEN,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::Conflict => StatusCode::CONFLICT,
            ErrorCode::Erased | ErrorCode::Expired => StatusCode::GONE,
            ErrorCode::Failed | ErrorCode::NonceLost => StatusCode::FAILED_DEPENDENCY,
            ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
        };
        Self(status, error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> HttpResponse {
        (self.0, Json(ResultBody::Failure { error: self.1 })).into_response()
    }
}
