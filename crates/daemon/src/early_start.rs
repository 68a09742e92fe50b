//! Lets a daemon start before its slow lookups have ended, if another daemon of its cluster is admitted.
//!
//! A cold start waits for them, because the host behind a slow name can be the only one that vetoes it.

use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use nix::sys::signal::SigSet;

use crate::config::{Config, LOOKUP_TIMEOUT, is_name_certain};
use crate::ip_version::has_admitted_peer;

/// The second load begins after this time, and its lookups have this timeout.
const EARLY_LOOKUP_TIMEOUT: Duration = Duration::from_millis(500);

/// `load_config` takes the timeout of its lookups. The complete load continues during the early one.
pub fn load_early_config(
    load_config: impl Fn(Duration) -> anyhow::Result<Config> + Clone + Send + 'static,
) -> anyhow::Result<Config> {
    let (sender, receiver) = mpsc::sync_channel(2);
    let spawn_load = move |timeout| {
        let (sender, load_config) = (sender.clone(), load_config.clone());
        thread::Builder::new().name("load".to_owned()).spawn(move || {
            // This thread can outlast the start, and the daemon's own threads must receive every signal.
            _ = SigSet::all().thread_block();
            _ = sender.send((timeout, load_config(timeout)));
        })
    };
    spawn_load(LOOKUP_TIMEOUT)?;
    if let Ok((_, result)) = receiver.recv_timeout(EARLY_LOOKUP_TIMEOUT) {
        return result;
    }
    // Without a further thread, the complete load still ends.
    _ = spawn_load(EARLY_LOOKUP_TIMEOUT);
    drop(spawn_load);
    loop {
        // The survey binds the daemon's port, so it runs on this thread, and has ended before the start.
        let (timeout, result) = receiver.recv()?;
        if timeout == LOOKUP_TIMEOUT || result.as_ref().is_ok_and(can_start_early) {
            return result;
        }
    }
}

fn can_start_early(config: &Config) -> bool {
    is_name_certain(config) && has_admitted_peer(config)
}

#[cfg(test)]
mod tests {
    use std::net::UdpSocket;
    use std::time::Instant;

    use tempfile::TempDir;

    use super::*;
    use crate::{ConfigSource, DaemonHandle, create_key_file, start_daemon};

    /// Starts the first `running_count` of three daemons, and returns the last one's configuration without the second's address.
    fn start_peers(running_count: usize) -> (Config, Vec<DaemonHandle>, TempDir) {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("ordercast.toml");
        create_key_file(&directory.path().join("key")).unwrap();
        // No other test binds this IP address, so the ports stay free.
        let [_, high, middle, low] = std::process::id().to_be_bytes();
        let ip = std::net::Ipv4Addr::new(127, high | (running_count as u8) << 6, middle, low);
        let addresses = [(); 3].map(|()| UdpSocket::bind((ip, 0)).unwrap()).map(|socket| socket.local_addr().unwrap());
        let names = addresses.map(|address| address.to_string());
        std::fs::write(&path, format!("key_file = 'key'\nmetrics_address = 'off'\nhosts = {names:?}")).unwrap();
        let build_source = |index: usize| ConfigSource {
            path: Some(path.clone()),
            name: Some(names[index].clone()),
            socket_path: Some(directory.path().join(format!("{index}.sock"))),
            ..ConfigSource::default()
        };
        let daemons = (0..running_count).map(|index| start_daemon(build_source(index)).unwrap()).collect();
        let mut config = build_source(2).load_config().unwrap();
        config.node.hosts[1].address = None;
        (config, daemons, directory)
    }

    /// Returns whether the result is that of the early load, if the complete one takes `duration`.
    fn is_start_early(config: Config, duration: Duration) -> bool {
        let load_config = move |timeout| {
            if timeout == LOOKUP_TIMEOUT {
                thread::sleep(duration);
                anyhow::bail!("the complete load has ended");
            }
            Ok(config.clone())
        };
        load_early_config(load_config).is_ok()
    }

    fn wait_for_admitted_peer(config: &Config) {
        let started_at = Instant::now();
        while !has_admitted_peer(config) {
            assert!(started_at.elapsed() < LOOKUP_TIMEOUT, "the peers have founded no cluster");
            thread::sleep(Duration::from_millis(50));
        }
    }

    #[test]
    fn start_beside_a_running_cluster_does_not_wait_for_a_slow_lookup() {
        let (mut config, _daemons, _directory) = start_peers(2);
        wait_for_admitted_peer(&config);
        assert!(is_start_early(config.clone(), LOOKUP_TIMEOUT), "the start has waited for the slow lookup");
        config.file.name = None;
        assert!(!is_start_early(config, 4 * EARLY_LOOKUP_TIMEOUT), "only a local address has selected the name");
    }

    #[test]
    fn cold_start_waits_for_a_slow_lookup() {
        let (config, _daemons, _directory) = start_peers(1);
        assert!(!is_start_early(config, 4 * EARLY_LOOKUP_TIMEOUT), "the start has abandoned the slow lookup");
    }
}
