//! The cluster of a measurement, and what each measurement costs it.

use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ordercast::{ConnectOptions, Connection, Service};
use ordercast_bench::{ClusterOptions, LocalCluster, RingSize};
use ordercast_daemon::admin::Role;
use tempfile::TempDir;

use crate::TIMEOUT;

pub const DAEMON_COUNT: usize = 5;
const RING_SIZE: usize = 3;
/// Indices into [`Meter::indices`].
pub const LEAF_INDEX: usize = 0;
pub const OTHER_LEAF_INDEX: usize = 1;
pub const MEMBER_INDEX: usize = DAEMON_COUNT - 1;
const ROUND_TRIP_INTERVAL: Duration = Duration::from_millis(5);

pub struct Meter {
    pub cluster: LocalCluster,
    /// The cluster's indices of the running daemons, leaves first.
    pub indices: Vec<usize>,
    /// Counts after the formation, or after an intended fault.
    pub expected_faults: Faults,
    _directory: TempDir,
}

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Faults {
    pub suspension_count: u64,
    pub reformation_count: u64,
    pub eviction_count: u64,
}

pub fn print_header() {
    println!("| Measurement | Count | Time, ms | Each, µs | Daemon CPU, ms | Unrelated client, ms | Faults |");
    println!("| --- | --- | --- | --- | --- | --- | --- |");
}

/// Returns the longest round trip of a client that takes no part in the measurement.
fn time_unrelated_client(mut connection: Connection, is_done: &AtomicBool) -> Result<Duration> {
    let (address, mut max_duration) = (connection.get_direct_address(), Duration::ZERO);
    while !is_done.load(Ordering::Relaxed) {
        let start = Instant::now();
        connection.send_blocking(Service::Agreed, &[&address], b"", TIMEOUT)?;
        connection.receive_ref(TIMEOUT)?;
        max_duration = max_duration.max(start.elapsed());
        thread::sleep(ROUND_TRIP_INTERVAL);
    }
    Ok(max_duration)
}

impl Meter {
    pub fn start(executable: &Path) -> Result<Self> {
        let _directory = TempDir::new()?;
        let options = ClusterOptions::new(executable, _directory.path(), DAEMON_COUNT);
        let mut cluster =
            LocalCluster::start(ClusterOptions { ring_size: Some(RingSize::Count(RING_SIZE)), ..options })?;
        cluster.wait_until_formed(Duration::from_secs(60))?;
        let mut indices = cluster.get_local_indices();
        indices
            .sort_by_cached_key(|&index| cluster.query_metrics(index).is_ok_and(|metrics| metrics.role != Role::Leaf));
        let mut meter = Self { cluster, indices, expected_faults: Faults::default(), _directory };
        // A new cluster orders no client request for a few suspicion timeouts.
        meter.connect_member(LEAF_INDEX, "warm-up")?;
        meter.expected_faults = meter.count_faults()?;
        Ok(meter)
    }

    pub fn connect_client(&self, index: usize) -> Result<Connection> {
        Ok(ConnectOptions::new().track_views(false).connect(self.cluster.get_socket_path(self.indices[index]))?)
    }

    pub fn connect_member(&self, index: usize, group: &str) -> Result<Connection> {
        let mut connection = self.connect_client(index)?;
        connection.join(group)?;
        connection.receive_ref(TIMEOUT)?;
        Ok(connection)
    }

    /// Prints one row. `action` returns the duration of the part that it times.
    pub fn measure(
        &mut self,
        name: &str,
        count: usize,
        action: impl FnOnce(&mut Self) -> Result<Duration>,
    ) -> Result<()> {
        let (unrelated_client, is_done) = (self.connect_client(OTHER_LEAF_INDEX)?, AtomicBool::new(false));
        let (initial_faults, initial_cpu_times) = (self.count_faults()?, self.read_cpu_times());
        let (duration, max_round_trip) = thread::scope(|scope| {
            let unrelated_client = scope.spawn(|| time_unrelated_client(unrelated_client, &is_done));
            let duration = action(self);
            is_done.store(true, Ordering::Relaxed);
            (duration, unrelated_client.join().expect("a panic aborts"))
        });
        let cpu_times = self.read_cpu_times().into_iter().zip(initial_cpu_times);
        let cpu_time: Duration = cpu_times.map(|(time, initial_time)| time.saturating_sub(initial_time)).sum();
        let faults = self.count_faults()?;
        let fault_counts = [
            (faults.suspension_count - initial_faults.suspension_count, "suspensions"),
            (faults.reformation_count - initial_faults.reformation_count, "reformations"),
            (faults.eviction_count - initial_faults.eviction_count, "evictions"),
        ];
        let descriptions =
            fault_counts.iter().filter(|(count, _)| *count > 0).map(|(count, kind)| format!("{count} {kind}"));
        let description = descriptions.collect::<Vec<_>>().join(", ");
        let milliseconds =
            duration.map_err(|error| error.context(format!("{name} ({description})")))?.as_secs_f64() * 1e3;
        let (microseconds_each, cpu_ms) = (milliseconds * 1e3 / count as f64, cpu_time.as_millis());
        let round_trip_ms = max_round_trip?.as_millis();
        println!(
            "| {name} | {count} | {milliseconds:.1} | {microseconds_each:.2} | {cpu_ms} | {round_trip_ms} | {description} |"
        );
        Ok(())
    }

    /// Fails if a measurement has caused a fault.
    pub fn check_cluster(&self) -> Result<()> {
        let (faults, expected_faults) = (self.count_faults()?, self.expected_faults);
        let events = self.cluster.query_status(self.indices[OTHER_LEAF_INDEX])?.recent_events;
        let last_events = &events[events.len().saturating_sub(8)..];
        ensure!(
            faults == expected_faults,
            "{faults:?}, expected {expected_faults:?}. The last events are {last_events:?}"
        );
        Ok(())
    }

    fn read_cpu_times(&self) -> Vec<Duration> {
        (0..DAEMON_COUNT).map(|index| self.cluster.read_cpu_time(index).unwrap_or_default()).collect()
    }

    fn count_faults(&self) -> Result<Faults> {
        let protocol = self.cluster.query_metrics(self.indices[OTHER_LEAF_INDEX])?.protocol;
        let count_evictions = |&index| Ok(self.cluster.query_metrics(index)?.clients.slow_reader_count);
        Ok(Faults {
            suspension_count: protocol.suspension_count,
            reformation_count: protocol.reformation_count,
            eviction_count: self.indices.iter().map(count_evictions).sum::<Result<_>>()?,
        })
    }
}
