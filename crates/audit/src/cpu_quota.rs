//! Limits the CPU time of one process, with a cgroup of version 1.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result};

const PERIOD_US: u32 = 100_000;

/// Dropping it ends the limit.
pub struct CpuQuota {
    /// A child of the agent's own cgroup, whose limits therefore still apply.
    directory: PathBuf,
    process_id: u32,
}

impl CpuQuota {
    /// Limits `process_id` to `percent` of one core.
    pub fn limit_process(process_id: u32, percent: u32) -> Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let own_path = find_cpu_path(&memberships).context("cpu_quota needs the cpu controller of cgroup v1")?;
        let directory = PathBuf::from(format!("/sys/fs/cgroup/cpu{own_path}")).join(format!("audit-{process_id}"));
        fs::create_dir(&directory).with_context(|| format!("cannot create {directory:?}"))?;
        let quota = Self { directory, process_id };
        let quota_us = PERIOD_US / 100 * percent;
        for (name, value) in
            [("cpu.cfs_period_us", PERIOD_US), ("cpu.cfs_quota_us", quota_us), ("cgroup.procs", process_id)]
        {
            let path = quota.directory.join(name);
            fs::write(&path, value.to_string()).with_context(|| format!("cannot write {value} to {path:?}"))?;
        }
        Ok(quota)
    }
}

impl Drop for CpuQuota {
    fn drop(&mut self) {
        // This fails if the process has exited, which the sampler reports.
        _ = fs::write(self.directory.with_file_name("cgroup.procs"), self.process_id.to_string());
        _ = fs::remove_dir(&self.directory);
    }
}

/// `memberships` is the text of `/proc/self/cgroup`.
fn find_cpu_path(memberships: &str) -> Option<&str> {
    memberships.lines().find_map(|line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        controllers.split(',').any(|controller| controller == "cpu").then_some(path)
    })
}

#[test]
fn cpu_path_belongs_to_the_cpu_controller() {
    assert_eq!(find_cpu_path("3:cpuset:/a\n2:cpu,cpuacct:/b\n0::/c\n"), Some("/b"));
    assert_eq!(find_cpu_path("0::/c\n"), None);
}
