//! What the daemon records about itself, and the HTTP endpoints that publish it.

mod activity;
mod history;
mod http;
mod path;
mod prometheus;
mod shared_query;

pub use activity::{Activity, ClientBaseline, ClientRates};
pub use history::History;
pub use http::{HttpServer, bind_metrics_listener};
