//! A local cluster in a temporary directory.

use std::fs;
use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::process::Command;

use nix::sys::signal::Signal;
use ordercast_bench::{ClusterOptions, LocalCluster};
use ordercast_daemon::ConfigFile;
use ordercast_daemon::admin::{Metrics, Role, StatusReport};
use tempfile::TempDir;

use super::{EXECUTABLE, Load, Process, TIMEOUT, build_command, run_command, wait_for_value, wait_until};

pub struct TestCluster {
    cluster: LocalCluster,
    pub directory: TempDir,
}

impl TestCluster {
    /// Returns a formed cluster. `settings` are `KEY=VALUE` changes to the default configuration.
    pub fn start(daemon_count: usize, settings: &[&str]) -> Self {
        Self::start_executable(EXECUTABLE, daemon_count, settings)
    }

    pub fn start_executable(executable: impl Into<PathBuf>, daemon_count: usize, settings: &[&str]) -> Self {
        let directory = TempDir::new().unwrap();
        let options = ClusterOptions {
            daemon_overrides: settings.iter().map(|setting| setting.parse().unwrap()).collect(),
            ..ClusterOptions::new(executable, directory.path(), daemon_count)
        };
        let mut cluster = Self { cluster: LocalCluster::start(options).unwrap(), directory };
        cluster.wait_until_formed(TIMEOUT).unwrap();
        cluster
    }

    /// Returns `ordercast ARGUMENTS --socket PATH` for one daemon.
    pub fn build_command(&self, index: usize, arguments: &[&str]) -> Command {
        let mut command = build_command(arguments);
        command.arg("--socket").arg(self.get_socket_path(index));
        command
    }

    /// Runs a subcommand that must succeed, and returns its output.
    #[track_caller]
    pub fn run_command(&self, index: usize, arguments: &[&str], input: &[u8]) -> String {
        run_command(&mut self.build_command(index, arguments), input).expect_success()
    }

    /// Starts `ordercast listen ARGUMENTS`, and waits for its first join.
    pub fn start_listener(&self, index: usize, arguments: &[&str]) -> Process {
        let listener = Process::start(&mut self.build_command(index, &[&["listen"], arguments].concat()));
        listener.wait_for_lines(1);
        listener
    }

    pub fn start_load(&self) -> Load {
        Load::start(self.get_local_indices().into_iter().map(|index| self.get_socket_path(index)))
    }

    /// Stops a daemon gracefully.
    pub fn stop_daemon(&mut self, index: usize) {
        self.send_signal(index, Signal::SIGTERM).unwrap();
        let status = self.wait_for_exit(index, TIMEOUT).unwrap();
        assert!(status.success(), "{}", self.describe_exit(index, status));
    }

    /// Compiles C `source` for `LD_PRELOAD`, and returns the path of `NAME.so`.
    pub fn compile_library(&self, name: &str, source: &str) -> PathBuf {
        let library_path = self.directory.path().join(format!("{name}.so"));
        let mut compiler = Command::new("cc");
        compiler.args(["-shared", "-fPIC", "-x", "c", "-", "-o"]).arg(&library_path);
        run_command(&mut compiler, source.as_bytes()).expect_success();
        library_path
    }

    pub fn read_config(&self, index: usize) -> ConfigFile {
        toml::from_str(&fs::read_to_string(self.get_config_path(index)).unwrap()).unwrap()
    }

    pub fn edit_config(&self, index: usize, edit: impl FnOnce(&mut ConfigFile)) {
        let mut config = self.read_config(index);
        edit(&mut config);
        self.write_config(&config);
    }

    /// Writes `NAME.toml`, where the name is `config.name`, and returns its path.
    pub fn write_config(&self, config: &ConfigFile) -> PathBuf {
        let path = self.directory.path().join(format!("{}.toml", config.name.as_ref().unwrap()));
        fs::write(&path, config.format_toml().unwrap()).unwrap();
        path
    }

    pub fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_log_path(index)).unwrap()
    }

    #[track_caller]
    pub fn wait_for_status(&self, index: usize, description: &str, condition: impl Fn(&StatusReport) -> bool) {
        wait_until(description, || self.query_status(index).is_ok_and(|report| condition(&report)));
    }

    pub fn query_metrics(&self, index: usize) -> Metrics {
        wait_for_value("the metrics", || self.cluster.query_metrics(index).ok())
    }
}

pub fn select_daemons(cluster: &TestCluster, role: Role, count: usize, excluded_indices: &[usize]) -> Vec<usize> {
    wait_for_value(&format!("{count} daemons with the role {role:?}"), || {
        let mut indices = cluster.get_local_indices();
        indices.retain(|index| !excluded_indices.contains(index) && cluster.query_metrics(*index).role == role);
        indices.get(..count).map(<[_]>::to_vec)
    })
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.cluster
    }
}

impl DerefMut for TestCluster {
    fn deref_mut(&mut self) -> &mut LocalCluster {
        &mut self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if std::thread::panicking() {
            for index in self.get_local_indices() {
                eprintln!("log of daemon-{}:\n{}", index + 1, self.read_log(index));
            }
        }
    }
}
