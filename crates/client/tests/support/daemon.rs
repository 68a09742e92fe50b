/// A daemon in a thread of the test process. Dropping it has the effect of a crash.
pub struct TestDaemon {
    pub handle: ordercast_daemon::DaemonHandle,
    pub socket_path: std::path::PathBuf,
    #[allow(dead_code, reason = "only some tests restart a daemon")]
    pub directory: tempfile::TempDir,
}

impl TestDaemon {
    /// `config` is the text of its configuration file, without `socket_path`, `metrics_address` and `key_file`.
    pub fn start(config: &str) -> Self {
        let directory = tempfile::tempdir().unwrap();
        let config_path = directory.path().join("daemon.toml");
        let key_path = directory.path().join("cluster.key");
        ordercast_daemon::create_key_file(&key_path).unwrap();
        // The daemons of a pair need the same key. With that of another pair, they would share its generation files.
        let hosts_line = config.lines().find(|line| line.starts_with("hosts"));
        let hasher = std::hash::BuildHasherDefault::<std::hash::DefaultHasher>::default();
        std::fs::write(key_path, format!("{:064x}", std::hash::BuildHasher::hash_one(&hasher, hosts_line))).unwrap();
        let common_config = "socket_path = 'daemon.sock'\nmetrics_address = 'off'\nkey_file = 'cluster.key'";
        let default_hosts = if hosts_line.is_some() { "" } else { "hosts = []" };
        std::fs::write(&config_path, format!("{common_config}\n{default_hosts}\n{config}")).unwrap();
        Self::start_in_directory(directory)
    }

    /// `directory` has the files that [`Self::start`] writes.
    pub fn start_in_directory(directory: tempfile::TempDir) -> Self {
        let config_path = directory.path().join("daemon.toml");
        let handle = ordercast_daemon::start_daemon(ordercast_daemon::ConfigSource::from_path(config_path)).unwrap();
        Self { socket_path: handle.get_socket_path().to_owned(), handle, directory }
    }
}
