//! The dashboard's files and the API's description, which are built into the binary.

use axum::{Router, http::header, routing::get};

/// The browser is to load nothing from anywhere else, so a token typed here stays here.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'";

macro_rules! built_in {
    ($path:expr) => {
        include_str!(concat!(env!("CARGO_MANIFEST_DIR"), "/../../", $path))
    };
}

macro_rules! web {
    ($($name:literal),* $(,)?) => {
        [$((concat!("/web/", $name), built_in!(concat!("web/", $name)))),*]
    };
}

pub fn routes() -> Router {
    let styles = web!["base.css", "chat.css", "dashboard.css"];
    let scripts = web![
        "answers.js",
        "app.js",
        "cases.js",
        "chat.js",
        "conversation.js",
        "dom.js",
        "gateway.js",
        "map.js",
        "markdown.js",
        "overview.js",
        "plot.js",
        "receipt.js",
        "reply.js",
        "token.js",
        "traffic.js",
        "vendor/markdown-it.js",
        "verdict.js",
        "volunteer.js",
    ];
    let by_type: [(_, &[_]); _] = [
        ("text/html; charset=utf-8", &[("/", built_in!("web/index.html"))]),
        ("application/json", &[("/openapi.json", built_in!("docs/openapi.json"))]),
        ("image/svg+xml", &web!["icon.svg"]),
        ("text/plain; charset=utf-8", &web!["vendor/LICENSES.txt"]),
        ("text/css; charset=utf-8", &styles),
        ("text/javascript; charset=utf-8", &scripts),
    ];
    let mut routes = Router::new();
    for (media_type, files) in by_type {
        let headers = [
            (header::CONTENT_TYPE, media_type),
            (header::CACHE_CONTROL, "no-cache"),
            (header::CONTENT_SECURITY_POLICY, POLICY),
        ];
        for (path, text) in files {
            routes = routes.route(path, get((headers.clone(), *text)));
        }
    }
    routes
}

#[cfg(test)]
mod tests {
    use hearthmesh_model::Class;
    use serde_json::{Value, json};

    #[test]
    fn the_apis_description_knows_every_class() {
        let described: Value = serde_json::from_str(built_in!("docs/openapi.json")).unwrap();
        let known = described["components"]["schemas"]["Class"]["enum"].as_array().unwrap();
        for class in [&Class::ALL[..], &Class::LANGUAGE, &[Class::Exact]].concat() {
            assert!(known.contains(&json!(class)), "{class:?}");
        }
    }
}
