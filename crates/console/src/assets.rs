//! The page's files, compiled in. They hold nothing of the cluster, so anyone may have them.

use axum::Router;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;

use crate::Shared;

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: &[(&str, &str, &str)] = &[
    ("/", "text/html; charset=utf-8", include_str!("../assets/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../assets/style.css")),
    ("/icon.svg", "image/svg+xml", include_str!("../assets/icon.svg")),
    ("/main.js", SCRIPT, include_str!("../assets/main.js")),
    ("/dom.js", SCRIPT, include_str!("../assets/dom.js")),
    ("/format.js", SCRIPT, include_str!("../assets/format.js")),
    ("/history.js", SCRIPT, include_str!("../assets/history.js")),
    ("/chart.js", SCRIPT, include_str!("../assets/chart.js")),
    ("/graph.js", SCRIPT, include_str!("../assets/graph.js")),
    ("/job.js", SCRIPT, include_str!("../assets/job.js")),
    ("/tasks.js", SCRIPT, include_str!("../assets/tasks.js")),
    ("/log.js", SCRIPT, include_str!("../assets/log.js")),
    ("/groups.js", SCRIPT, include_str!("../assets/groups.js")),
    ("/pipeline.js", SCRIPT, include_str!("../assets/pipeline.js")),
    ("/search.js", SCRIPT, include_str!("../assets/search.js")),
    ("/typed.js", SCRIPT, include_str!("../assets/typed.js")),
    ("/streams.js", SCRIPT, include_str!("../assets/streams.js")),
];

pub fn routes() -> Router<Shared> {
    FILES.iter().fold(Router::new(), |routes, &(path, kind, content)| {
        routes.route(path, get(async move || ([(CONTENT_TYPE, kind)], content)))
    })
}
