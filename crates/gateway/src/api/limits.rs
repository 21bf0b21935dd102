//! Tells users how much their tokens have left, in the headers that OpenAI's clients know.

use std::time::Duration;

use axum::{
    extract::Request,
    http::{HeaderMap, HeaderName, HeaderValue, Method, StatusCode, header::RETRY_AFTER},
    middleware::Next,
    response::Response,
};

use super::{admission::Allowance, state::Shared};

const fn name(text: &'static str) -> HeaderName {
    HeaderName::from_static(text)
}

const OF_REQUESTS: [HeaderName; 3] = [
    name("x-ratelimit-limit-requests"),
    name("x-ratelimit-remaining-requests"),
    name("x-ratelimit-reset-requests"),
];
const OF_TOKENS: [HeaderName; 3] = [
    name("x-ratelimit-limit-tokens"),
    name("x-ratelimit-remaining-tokens"),
    name("x-ratelimit-reset-tokens"),
];
const BUDGET_LEFT: HeaderName = name("hearthmesh-budget-remaining");
/// OpenAI's and Anthropic's clients would otherwise repeat any 429.
const SHOULD_RETRY: HeaderName = name("x-should-retry");

/// All that it may set, which browsers have to be allowed to read.
pub fn header_names() -> impl Iterator<Item = HeaderName> {
    OF_REQUESTS.into_iter().chain(OF_TOKENS).chain([BUDGET_LEFT, SHOULD_RETRY])
}

/// Adds them to the response to each `POST` with a good token. Just after a start, it also has
/// a token with a budget wait until the gateway knows what that has used.
pub async fn tell(api: Shared, request: Request, next: Next) -> Response {
    if request.method() != Method::POST {
        return next.run(request).await;
    }
    let (asked, usage) = (request.headers().clone(), &api.admission.usage);
    if !usage.is_loaded() && api.caller(&asked).is_ok_and(|it| it.budget.is_some()) {
        usage.loaded().await;
    }
    let mut response = next.run(request).await;
    let status = response.status();
    // Good tokens are remembered, but a stranger's would cost a second check of its signature.
    let Some(Ok(grant)) = (status != StatusCode::UNAUTHORIZED).then(|| api.caller(&asked)) else {
        return response;
    };
    let (headers, [requests, tokens]) = (response.headers_mut(), api.admission.allowances(&grant));
    set(headers, OF_REQUESTS, requests);
    set(headers, OF_TOKENS, tokens);
    if let Some(left) = usage.left(&grant) {
        headers.insert(BUDGET_LEFT, left.into());
        if left == 0 && status == StatusCode::TOO_MANY_REQUESTS {
            headers.insert(SHOULD_RETRY, HeaderValue::from_static("false"));
            headers.remove(RETRY_AFTER);
        }
    }
    response
}

fn set(headers: &mut HeaderMap, [limit, remaining, reset]: [HeaderName; 3], to: Option<Allowance>) {
    let Some(allowance) = to else { return };
    headers.insert(limit, allowance.limit.into());
    headers.insert(remaining, allowance.remaining.into());
    headers.insert(reset, spell(allowance.full_in).parse().expect("it is ASCII"));
}

/// As Go does, and so OpenAI: `20ms`, `1.5s` or `6m0s`.
fn spell(time: Duration) -> String {
    let ms = time.as_micros().div_ceil(1_000);
    let (minutes, seconds) = (ms / 60_000, (ms % 60_000) as f64 / 1_000.0);
    match ms {
        1..1_000 => format!("{ms}ms"),
        0..60_000 => format!("{seconds}s"),
        _ => format!("{minutes}m{seconds}s"),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_are_spelled_as_openai_does_and_never_too_short() {
        let spelled =
            [0, 19_001, 1_500_000, 360_000_000].map(|it| spell(Duration::from_micros(it)));
        assert_eq!(spelled, ["0s", "20ms", "1.5s", "6m0s"]);
    }
}
