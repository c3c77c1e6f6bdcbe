//! Turns each request into its response.

use std::convert::Infallible;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full};
use hyper::header::{self, HeaderName, HeaderValue};
use hyper::http::request::Parts;
use hyper::{Method, StatusCode};
use tickproof_client::{Query, query_over, start_of};
use tickproof_ops::Pages;
use tickproof_session::harmless;

use crate::failure::Failure;
use crate::hub::Hub;
use crate::once::{self, Format};
use crate::parameters::Parameters;
use crate::place::{EventId, Place};
use crate::reader::{Reader, opening};
use crate::stream::{Claim, END, Stream};
use crate::topic::Topic;
use crate::{Guard, metrics};

type Response = hyper::Response<UnsyncBoxBody<Bytes, Infallible>>;

const EVENTS: &str = "text/event-stream";
const PLAIN: &str = "text/plain; charset=utf-8";

pub(crate) struct Routes {
    hub: Arc<Hub>,
    guard: Guard,
    pages: Pages,
}

impl Routes {
    pub fn new(hub: Arc<Hub>, guard: Guard) -> Self {
        let probed = hub.clone();
        Self { pages: Pages::new(metrics::registry(&hub), move || probed.probe.check()), hub, guard }
    }

    pub async fn answer(&self, request: Parts, claim: &Claim, from: IpAddr) -> Response {
        self.hub.counts.requests.fetch_add(1, Relaxed);
        let (origin, outcome) = match self.guard.check(&request.headers) {
            // A load balancer's check may name no host, which every browser does.
            _ if is_health_check(&request) && !request.headers.contains_key(header::HOST) => {
                (None, self.route(&request, claim, from).await)
            }
            Ok(origin) => (origin, self.route(&request, claim, from).await),
            Err(failure) => (None, Err(failure)),
        };
        let mut response = outcome.unwrap_or_else(|failure| self.explain(failure));
        response.headers_mut().extend(origin.map(|origin| (header::ACCESS_CONTROL_ALLOW_ORIGIN, origin)));
        // A cache would show an old result as fresh.
        with(response, [(header::CACHE_CONTROL, "no-store"), (header::X_CONTENT_TYPE_OPTIONS, "nosniff")])
    }

    async fn route(&self, request: &Parts, claim: &Claim, from: IpAddr) -> Result<Response, Failure> {
        if is_health_check(request) {
            return Ok(self.page(request));
        } else if request.method == Method::OPTIONS {
            return Ok(with(
                empty(),
                [(header::ACCESS_CONTROL_ALLOW_HEADERS, "last-event-id, cache-control")],
            ));
        } else if request.method != Method::GET && request.method != Method::HEAD {
            return Err(Failure(StatusCode::METHOD_NOT_ALLOWED, "use GET; with curl, that is --get".into()));
        }
        match request.uri.path() {
            "/query" => self.query(request, from).await,
            "/watch" => self.watch(request, claim, from).await,
            "/metrics" => Ok(self.page(request)),
            _ => Err(Failure(
                StatusCode::NOT_FOUND,
                "try /query?q=QUERY, /watch?q=QUERY, /metrics, /healthz or /readyz".into(),
            )),
        }
    }

    fn page(&self, request: &Parts) -> Response {
        self.pages.get(request.uri.path()).map(|text| Full::from(text).boxed_unsync())
    }

    async fn query(&self, request: &Parts, from: IpAddr) -> Result<Response, Failure> {
        let parameters =
            Parameters::parse(request.uri.query(), &["q", "format", "start", "end", "incomplete"])?;
        let query = query_over(parameters.query()?, parameters.get("start"), parameters.get("end"));
        let topic = self.topic(query.map_err(Failure::bad)?)?;
        let format = Format::parse(parameters.get("format"), &topic)?;
        let accepts_incomplete = match parameters.get("incomplete") {
            None | Some("refuse") => false,
            Some("accept") => true,
            Some(_) => return Err(Failure::bad("incomplete: expected accept or refuse")),
        };
        let text = once::answer(&self.hub, topic, format, accepts_incomplete, from).await?;
        Ok(whole(StatusCode::OK, format.content_type(), text))
    }

    async fn watch(&self, request: &Parts, claim: &Claim, from: IpAddr) -> Result<Response, Failure> {
        let parameters = Parameters::parse(request.uri.query(), &["q", "from", "after"])?;
        let topic = self.topic(parameters.query()?.parse().map_err(Failure::bad)?)?;
        // That status tells a browser not to connect again.
        let Some(place) = self.place(request, &parameters, &topic)? else { return Ok(empty()) };
        if matches!(place, Place::After(_)) && topic.due(place).is_none() {
            let event = Box::pin(once::rewrite(&self.hub, &topic, place, from)).await?;
            let text = event.map(|event| [opening(place).as_bytes(), &event, END].concat());
            return Ok(text.map_or_else(empty, |text| whole(StatusCode::OK, EVENTS, text.into())));
        }
        let reader = Reader::new(self.hub.clone(), topic, place, from)?;
        // Without the second, nginx holds events back.
        let headers = [
            (header::CONTENT_TYPE, EVENTS),
            (HeaderName::from_static("x-accel-buffering"), "no"),
            (header::CONNECTION, "close"),
        ];
        Ok(with(Response::new(Stream::body(reader, request.version, claim.clone()).boxed_unsync()), headers))
    }

    fn topic(&self, query: Query) -> Result<Arc<Topic>, Failure> {
        Topic::new(&self.hub.feed, query).map(Arc::new).map_err(Failure::bad)
    }

    /// `None` if no result is left for a new reader. The header wins, since a browser repeats the URL when it connects again.
    fn place(
        &self,
        request: &Parts,
        parameters: &Parameters<'_>,
        topic: &Topic,
    ) -> Result<Option<Place>, Failure> {
        let from = parameters.get("from").map(|from| start_of(from.parse()?, &self.hub.feed));
        let from = from.transpose().map_err(|error| Failure::bad(format!("from: {error}")))?;
        let last = request.headers.get("last-event-id").map(|id| String::from_utf8_lossy(id.as_bytes()));
        match last.as_deref().filter(|id| !id.is_empty()).or(parameters.get("after")) {
            Some(id) => {
                let id: EventId = id.parse().map_err(Failure::bad)?;
                if self.hub.probe.timeline().is_some_and(|present| id.timeline() > present) {
                    return Err(Failure::bad(
                        "this feed has had no such timeline, so that id is not from it",
                    ));
                }
                Ok(Some(Place::After(id)))
            }
            None => Ok(topic.first_place(from.and_then(|from| from.epoch()))),
        }
    }

    fn explain(&self, Failure(status, reason): Failure) -> Response {
        let text = String::from_iter(reason.lines().map(|line| harmless(line) + "\n"));
        let response = whole(status, PLAIN, text.into());
        match status {
            StatusCode::SERVICE_UNAVAILABLE => {
                self.hub.counts.unavailable.fetch_add(1, Relaxed);
                with(response, [(header::RETRY_AFTER, "1")])
            }
            StatusCode::METHOD_NOT_ALLOWED => with(response, [(header::ALLOW, "GET, HEAD, OPTIONS")]),
            _ => response,
        }
    }
}

fn is_health_check(request: &Parts) -> bool {
    matches!(request.uri.path(), "/healthz" | "/readyz")
}

fn whole(status: StatusCode, content_type: &'static str, text: Bytes) -> Response {
    let mut response = Response::new(Full::from(text).boxed_unsync());
    *response.status_mut() = status;
    with(response, [(header::CONTENT_TYPE, content_type)])
}

fn empty() -> Response {
    whole(StatusCode::NO_CONTENT, PLAIN, Bytes::new())
}

fn with<const N: usize>(mut response: Response, headers: [(HeaderName, &'static str); N]) -> Response {
    response.headers_mut().extend(headers.map(|(name, value)| (name, HeaderValue::from_static(value))));
    response
}
