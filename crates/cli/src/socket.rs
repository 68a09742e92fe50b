//! The arguments that select a daemon, and the requests that subcommands make on its client socket.

use std::hash::{BuildHasher, RandomState};
use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::bail;
use ordercast::{ConnectOptions, ReconnectingConnection};
use ordercast_daemon::admin::{
    self, ClientStatus, GroupStatus, Metrics, Query, Reply, StatusReport, StopOutcome, SurveyEntry, Topic,
};

use crate::client::Client;

const QUERY_TIMEOUT: Duration = Duration::from_secs(5);
const SURVEY_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, clap::Args)]
pub struct SocketArgs {
    /// The daemon's client socket. ORDERCAST_SOCKET sets the default
    #[arg(long, value_name = "PATH", default_value_os_t = ordercast::get_default_socket_path())]
    pub socket: PathBuf,
}

/// Replaces `SocketArgs` in the commands that wait for a daemon, whose first start can change the default socket.
#[derive(clap::Args)]
pub struct OptionalSocketArgs {
    /// The daemon's client socket. ORDERCAST_SOCKET sets the default
    #[arg(long, value_name = "PATH")]
    pub socket: Option<PathBuf>,
}

impl OptionalSocketArgs {
    pub fn select_socket(&self) -> SocketArgs {
        SocketArgs { socket: self.socket.clone().unwrap_or_else(ordercast::get_default_socket_path) }
    }
}

/// Defines a method that makes one kind of query and returns the content of its reply.
macro_rules! define_query {
    ($method:ident, $variant:ident, $reply:ty) => {
        pub fn $method(&self) -> anyhow::Result<$reply> {
            match admin::query_daemon(&self.socket, &Query::$variant, QUERY_TIMEOUT)? {
                Reply::$variant(reply) => Ok(reply),
                reply => bail!("unexpected reply to the query {:?}: {reply:?}", Query::$variant),
            }
        }
    };
}

impl SocketArgs {
    define_query!(query_status, Status, Box<StatusReport>);
    define_query!(query_groups, Groups, Vec<GroupStatus>);
    define_query!(query_clients, Clients, Vec<ClientStatus>);
    define_query!(query_stop_outcome, StopOutcome, Option<StopOutcome>);
    define_query!(query_metrics, Metrics, Box<Metrics>);

    pub fn allow_daemon_group(&self, connection_id: u64) -> anyhow::Result<()> {
        admin::query_daemon(&self.socket, &Query::AllowDaemonGroup { connection_id }, QUERY_TIMEOUT).map(drop)
    }

    pub fn request_cluster_stop(&self) -> anyhow::Result<()> {
        admin::query_daemon(&self.socket, &Query::StopCluster, QUERY_TIMEOUT).map(drop)
    }

    pub fn query_survey(&self, topic: Topic) -> anyhow::Result<Vec<SurveyEntry>> {
        match admin::query_daemon(&self.socket, &Query::Survey(topic), SURVEY_TIMEOUT)? {
            Reply::Survey(entries) => Ok(entries),
            reply => bail!("unexpected reply to a survey: {reply:?}"),
        }
    }
}

#[derive(clap::Args)]
pub struct ConnectArgs {
    #[command(flatten)]
    daemon: OptionalSocketArgs,
    /// The client name that other members see [default: a unique name]
    #[arg(long)]
    name: Option<String>,
    /// Wait for the daemon, and continue through its restart or crash, with every message exactly once
    #[arg(long)]
    reconnect: bool,
}

impl ConnectArgs {
    pub fn connect_client(&self, options: ConnectOptions) -> Result<Client, ordercast::Error> {
        let mut options = options.track_views(false);
        if let Some(name) = &self.name {
            options = options.name(name);
        }
        match (self.reconnect, &self.daemon.socket) {
            (true, Some(socket)) => ReconnectingConnection::new(socket, options.resume(true)).map(Client::Resuming),
            (true, None) => ReconnectingConnection::with_default_socket(options.resume(true)).map(Client::Resuming),
            (false, _) => options.connect(self.daemon.select_socket().socket).map(Client::Plain),
        }
    }
}

#[derive(clap::Args)]
pub struct ReportArgs {
    #[command(flatten)]
    pub daemon: SocketArgs,
    /// Print JSON
    #[arg(long)]
    pub json: bool,
}

#[derive(clap::Args)]
pub struct RateReportArgs {
    #[command(flatten)]
    pub report: ReportArgs,
    /// The time over which rates are measured
    #[arg(long, value_name = "DURATION", default_value = "500ms", value_parser = humantime::parse_duration)]
    pub interval: Duration,
    /// Ask every daemon, and list the top entries of the whole cluster
    #[arg(long)]
    pub cluster: bool,
}

/// Two replies to one query, from which rates follow.
pub struct SamplePair<T> {
    pub earlier: T,
    pub later: T,
    pub elapsed: Duration,
}

impl RateReportArgs {
    pub fn query_twice<T>(
        &self,
        mut query: impl FnMut(&SocketArgs) -> anyhow::Result<T>,
    ) -> anyhow::Result<SamplePair<T>> {
        let earlier = query(&self.report.daemon)?;
        let start_time = Instant::now();
        thread::sleep(self.interval);
        let later = query(&self.report.daemon)?;
        Ok(SamplePair { earlier, later, elapsed: start_time.elapsed() })
    }
}

/// Returns an id that distinguishes this command's measurement from concurrent ones.
pub fn draw_measurement_id() -> u64 {
    RandomState::new().hash_one(std::process::id())
}

/// Returns a counter's increase per second. A counter that decreased has restarted from zero.
pub fn compute_rate(earlier_count: u64, later_count: u64, elapsed: Duration) -> f64 {
    let increase = later_count.checked_sub(earlier_count).unwrap_or(later_count);
    increase as f64 / elapsed.as_secs_f64().max(1e-6)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_allows_for_a_restarted_counter() {
        assert_eq!(compute_rate(100, 150, Duration::from_millis(500)), 100.0);
        assert_eq!(compute_rate(100, 10, Duration::from_secs(2)), 5.0);
    }
}
