//! The daemon of the build that the upgrade tests install. It supports one more protocol version than `ordercast`.

use std::path::PathBuf;

use clap::Parser;
use ordercast_daemon::ConfigSource;

#[derive(Parser)]
enum Command {
    Daemon {
        #[arg(long)]
        config: PathBuf,
    },
}

fn main() -> anyhow::Result<()> {
    let Command::Daemon { config } = Command::parse();
    ordercast_daemon::enable_next_version();
    ordercast_daemon::run_daemon(ConfigSource::from_path(config), || {})
}
