//! `ordercast wait`.

use std::cell::OnceCell;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use ordercast_daemon::admin::State;

use crate::escape::join_names;
use crate::output::VariantName;
use crate::socket::OptionalSocketArgs;
use crate::status::{describe_host_change, describe_joint_cold_start, describe_settings_change};

pub const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct WaitArgs {
    #[command(flatten)]
    daemon: OptionalSocketArgs,
    /// Also wait for at least this many active daemons. Non-voters count only once every listed host is active
    #[arg(long, value_name = "N", default_value_t = 1)]
    daemons: usize,
    /// The time after which the command fails
    #[arg(long, value_name = "DURATION", default_value = "60s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

pub fn run_wait(args: WaitArgs) -> anyhow::Result<()> {
    // The next stop of a rolling restart could otherwise leave a quorum that depends on this daemon, and stall all sends.
    let voter_deadline = OnceCell::new();
    retry_until_timeout(args.timeout, || {
        let voter_wait = check_readiness(&args)?;
        // Later admissions do not extend the wait, which would otherwise never end while daemons keep restarting.
        let remaining_time = *voter_deadline.get_or_init(|| Instant::now() + voter_wait) - Instant::now();
        let remaining_ms = remaining_time.as_millis();
        ensure!(remaining_time.is_zero(), "an admitted or added host counts for quorum only after {remaining_ms} ms");
        Ok(())
    })
}

/// Returns the first success of `attempt`, or its last error.
pub fn retry_until_timeout<T>(timeout: Duration, attempt: impl Fn() -> anyhow::Result<T>) -> anyhow::Result<T> {
    let start_time = Instant::now();
    loop {
        let result = attempt();
        if result.is_ok() || start_time.elapsed() >= timeout {
            return result.with_context(|| format!("timeout after {}", humantime::format_duration(timeout)));
        }
        thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the time until the daemon counts for quorum.
fn check_readiness(args: &WaitArgs) -> anyhow::Result<Duration> {
    let report = args.daemon.select_socket().query_status()?;
    ensure!(!report.is_reloading, "the daemon is reloading its configuration");
    if let Some(error) = &report.reload_error {
        bail!("the daemon refused its last reload: {error}");
    }
    if let Some(description) = describe_joint_cold_start(&report) {
        bail!("the daemon's state is searching, expected active; {description}");
    }
    let status = report.status;
    let (active_count, expected_count) = (status.active_daemon_count, args.daemons);
    ensure!(status.state == State::Active, "the daemon's state is {}, expected active", VariantName(status.state));
    ensure!(report.faults.is_empty(), "the daemon cannot serve clients: {}", report.faults.join("; "));
    ensure!(active_count >= expected_count, "{active_count} daemons are active, expected {expected_count}");
    let (host_count, expected_count) =
        (status.count_active_hosts(), expected_count.min(status.configured_daemon_count));
    ensure!(host_count >= expected_count, "{host_count} listed hosts are active, expected {expected_count}");
    let retired_names = join_names(&status.retired_replicas);
    ensure!(retired_names.is_empty(), "these retired hosts are still replicas: {retired_names}");
    ensure!(!status.has_retired_holder, "the replicas have not yet copied the payloads of the retired hosts");
    ensure!(status.is_ring_complete, "the ring is incomplete, with {} members", status.ring.len());
    ensure!(!status.is_ring_uneven, "the ring is not yet spread over the failure domains");
    if let Some(description) = describe_host_change(&status) {
        ensure!(report.absent_hosts.is_empty(), "{description}; absent hosts: {}", join_names(&report.absent_hosts));
        bail!(description);
    }
    if let Some(description) = describe_settings_change(&status) {
        bail!(description);
    }
    Ok(Duration::from_millis(status.voter_wait_ms))
}

#[cfg(test)]
mod tests {
    use std::io::Write;
    use std::os::unix::net::UnixListener;

    use ordercast::wire::handshake::Answer;
    use serde_json::{Value, json};

    use super::*;

    /// The reply of a daemon of 1f108d6 that is the only host of its cluster.
    fn read_stored_status() -> Value {
        serde_json::from_str(include_str!("../../daemon/fixtures/status.json")).unwrap()
    }

    fn check_status(status: Value) -> anyhow::Result<Duration> {
        let directory = tempfile::tempdir().unwrap();
        let socket = directory.path().join("daemon.sock");
        let listener = UnixListener::bind(&socket).unwrap();
        let _daemon = thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            stream.write_all(&Answer::Reply(json!({ "status": status }).to_string().as_bytes()).encode()).unwrap();
            stream
        });
        let daemon = OptionalSocketArgs { socket: Some(socket) };
        check_readiness(&WaitArgs { daemon, daemons: 1, timeout: Duration::ZERO })
    }

    #[test]
    fn daemon_of_the_previous_release_is_ready() {
        check_status(read_stored_status()).unwrap();
    }

    #[test]
    fn cluster_with_a_retired_holder_is_not_ready() {
        let mut status = read_stored_status();
        status["has_retired_holder"] = true.into();
        assert!(check_status(status).unwrap_err().to_string().contains("payloads of the retired hosts"));
    }
}
