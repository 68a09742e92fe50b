//! Throttles, delays or reorders the datagrams of one daemon. Routing rules divert them to a TUN device, from which a
//! thread returns them to the kernel. Unlike netem, that needs no kernel module beyond TUN.

mod queue;

use std::fs::{self, File};
use std::io::{ErrorKind, Read, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::OFlags;
use rustix::ioctl::{Opcode, Updater, ioctl, opcode};

use crate::scenario::Action;
use queue::PacketQueue;

/// Set in the environment of the processes in a namespace that [`build_namespace_command`] has created.
const NAMESPACE_VARIABLE: &str = "ORDERCAST_AUDIT_NAMESPACE";
/// In an IPv4 packet without options.
const SOURCE_PORT_RANGE: std::ops::Range<usize> = 20..22;
const MAX_POLL_TIMEOUT: Duration = Duration::from_millis(10);

pub fn is_in_own_namespace() -> bool {
    std::env::var_os(NAMESPACE_VARIABLE).is_some()
}

/// Returns a command that runs its further arguments in a new network namespace, whose links can be impaired.
pub fn build_namespace_command() -> Command {
    // The rule for local addresses must follow those that divert a daemon's packets. A packet that returns from a TUN
    // device has loopback addresses.
    let script = r#"set -e
        ip link set lo up
        ip rule add preference 100 lookup local
        ip rule delete preference 0
        cd /proc/sys/net/ipv4/conf
        echo 1 | tee all/accept_local all/route_localnet >/dev/null
        echo 0 | tee all/rp_filter default/rp_filter >/dev/null
        cd "$OLDPWD"
        exec "$@""#;
    let mut command = Command::new("unshare");
    command.args(["--net", "sh", "-c", script, "sh"]).env(NAMESPACE_VARIABLE, "1");
    command
}

/// Applies `action` to the datagrams from and to the UDP `port` while `hold_fault` runs.
pub fn impair_link(port: u16, action: Action, seed: u64, hold_fault: impl FnOnce()) -> Result<()> {
    ensure!(is_in_own_namespace(), "{action:?} needs the network namespace that `audit run` creates for all hosts");
    let name = format!("audit{port}");
    let device = create_device(&name).with_context(|| format!("cannot create the TUN device {name}"))?;
    run_ip(&format!("link set {name} mtu 65535 txqueuelen 10000 up"))?;
    run_ip(&format!("route add default dev {name} table {port}"))?;
    let change_rules = |verb| {
        let build_rule = |field| format!("rule {verb} preference 10 iif lo ipproto udp {field} {port} lookup {port}");
        ["sport", "dport"].into_iter().try_for_each(|field| run_ip(&build_rule(field)))
    };
    let has_ended = &AtomicBool::new(false);
    thread::scope(|scope| {
        let forwarder = scope.spawn(|| forward_packets(&device, port, action, seed, has_ended));
        let result = change_rules("add").and_then(|()| {
            hold_fault();
            change_rules("delete")
        });
        has_ended.store(true, Ordering::Relaxed);
        forwarder.join().expect("no thread panics").and(result)
    })
}

fn run_ip(arguments: &str) -> Result<()> {
    let status = Command::new("ip").args(arguments.split(' ')).status().context("cannot run ip")?;
    ensure!(status.success(), "`ip {arguments}` failed");
    Ok(())
}

/// The device and its route exist until the file is closed.
#[allow(unsafe_code)]
fn create_device(name: &str) -> Result<File> {
    const TUNSETIFF: Opcode = opcode::write::<std::ffi::c_int>(b'T', 202);
    const IFF_TUN_AND_NO_PI: u16 = 0x1001;
    let flags = OFlags::NONBLOCK.bits() as i32;
    let device = fs::OpenOptions::new().read(true).write(true).custom_flags(flags).open("/dev/net/tun")?;
    let mut request = [0u8; 40];
    request[..name.len()].copy_from_slice(name.as_bytes());
    request[16..18].copy_from_slice(&IFF_TUN_AND_NO_PI.to_ne_bytes());
    // SAFETY: `TUNSETIFF` reads and writes one `ifreq`, which has at most 40 bytes: a name of 16, and then the flags.
    unsafe { ioctl(&device, Updater::<TUNSETIFF, _>::new(&mut request)) }?;
    Ok(device)
}

/// Runs until `has_ended` is set and no packet is queued.
fn forward_packets(mut device: &File, port: u16, action: Action, seed: u64, has_ended: &AtomicBool) -> Result<()> {
    let (mut queue, mut buffer) = (PacketQueue::new(Instant::now(), action, seed), vec![0; 1 << 16]);
    loop {
        while let Some(packet) = queue.pop_due_packet(Instant::now()) {
            device.write_all(&packet).context("cannot write to the TUN device")?;
        }
        match device.read(&mut buffer) {
            Ok(length) => {
                let is_outbound = buffer[SOURCE_PORT_RANGE] == port.to_be_bytes();
                queue.push_packet(Instant::now(), is_outbound, &buffer[..length]);
            }
            Err(error) if error.kind() == ErrorKind::WouldBlock => {
                let timeout = match queue.get_departure_time() {
                    Some(time) => time.saturating_duration_since(Instant::now()),
                    None if has_ended.load(Ordering::Relaxed) => return Ok(()),
                    None => MAX_POLL_TIMEOUT,
                };
                // After an interruption the loop polls again.
                _ = poll(&mut [PollFd::new(device, PollFlags::IN)], Some(&timeout.try_into()?));
            }
            Err(error) => return Err(error).context("cannot read from the TUN device"),
        }
    }
}
