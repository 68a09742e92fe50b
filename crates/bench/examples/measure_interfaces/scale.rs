//! The measurements with many clients or many groups.

use std::path::Path;
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use nix::sys::signal::Signal;
use ordercast::{ConnectOptions, Connection, EventRef, Service, Transport};

use crate::library::{receive_messages, retry_request};
use crate::meter::{DAEMON_COUNT, LEAF_INDEX, MEMBER_INDEX, Meter, OTHER_LEAF_INDEX};
use crate::population::{Population, Request};
use crate::{GROUP, MIB, TIMEOUT};

const GROUPS_PER_CLIENT: usize = 10_000;
const PROCESSES_PER_DAEMON: usize = 5;

#[derive(Clone, Copy)]
pub enum Scenario {
    /// One group with this many members, spread over all daemons.
    LargeGroup(Transport, usize),
    /// One group with this many members, all on one leaf.
    OneDaemon(Transport, usize),
    /// Messages at full speed to members that are all on one leaf.
    FanOut { transport: Transport, message_count: usize, payload_bytes: usize, member_count: usize },
    /// This many groups of one member each, spread over all daemons.
    ManyGroups(usize),
    /// One client of a leaf in this many groups.
    LargeClient(usize),
    /// Messages at full speed, each to this many groups.
    GroupsPerSend(usize),
}

pub fn list_scenarios() -> Vec<Scenario> {
    let list_for_transport = |transport| {
        [
            Scenario::LargeGroup(transport, 2500),
            Scenario::LargeGroup(transport, 10_000),
            Scenario::OneDaemon(transport, 1250),
            Scenario::OneDaemon(transport, 5000),
            Scenario::FanOut { transport, message_count: 80, payload_bytes: MIB, member_count: 150 },
            Scenario::FanOut { transport, message_count: 12, payload_bytes: MIB, member_count: 1000 },
            Scenario::FanOut { transport, message_count: 40, payload_bytes: 100_000, member_count: 750 },
            Scenario::FanOut { transport, message_count: 40, payload_bytes: 100_000, member_count: 3000 },
            Scenario::FanOut { transport, message_count: 10_000, payload_bytes: 1, member_count: 500 },
            Scenario::FanOut { transport, message_count: 10_000, payload_bytes: 1, member_count: 2000 },
        ]
    };
    let scenarios = [Transport::SharedMemory, Transport::Socket].into_iter().flat_map(list_for_transport);
    scenarios
        .chain([
            Scenario::ManyGroups(50_000),
            Scenario::ManyGroups(200_000),
            Scenario::LargeClient(990_000),
            Scenario::GroupsPerSend(64),
        ])
        .collect()
}

/// Prints the row of a step that is timed as a whole.
fn time_step(meter: &mut Meter, name: &str, count: usize, step: impl FnOnce(&mut Meter) -> Result<()>) -> Result<()> {
    meter.measure(name, count, |meter| {
        let start = Instant::now();
        step(meter).map(|()| start.elapsed())
    })
}

/// The sender shares the unrelated client's daemon.
fn send_to_population(meter: &Meter, population: &mut Population, count: usize, payload_bytes: usize) -> Result<()> {
    let (mut sender, payload) = (meter.connect_client(OTHER_LEAF_INDEX)?, vec![0; payload_bytes]);
    (0..count).try_for_each(|_| sender.send_blocking(Service::Agreed, &[GROUP], &payload, TIMEOUT))?;
    population.execute_request(&Request::Receive(count))
}

/// Receives views until `count` members have been removed.
fn wait_for_removals(observer: &mut Connection, mut count: usize) -> Result<()> {
    while count > 0 {
        if let EventRef::View(view) = observer.receive_ref(TIMEOUT)? {
            count -= if view.cause.is_removal() { view.changed.count() } else { 0 };
        }
    }
    Ok(())
}

impl Scenario {
    pub fn get_name(self) -> String {
        match self {
            Self::LargeGroup(transport, member_count) => format!("large-group {transport:?} {member_count}"),
            Self::OneDaemon(transport, member_count) => format!("one-daemon {transport:?} {member_count}"),
            Self::FanOut { transport, member_count, .. } => format!("fan-out {transport:?} {member_count}"),
            Self::LargeClient(group_count) => format!("large-client {group_count}"),
            Self::ManyGroups(group_count) => format!("many-groups {group_count}"),
            Self::GroupsPerSend(group_count) => format!("groups-per-send {group_count}"),
        }
    }

    pub fn measure(self, executable: &Path) -> Result<()> {
        let (meter, name) = (&mut Meter::start(executable)?, &self.get_name());
        let all_paths: Vec<_> = meter.indices.iter().map(|&index| meter.cluster.get_socket_path(index)).collect();
        let leaf_paths = vec![all_paths[LEAF_INDEX].clone(); PROCESSES_PER_DAEMON];
        match self {
            Self::LargeGroup(transport, count) => {
                measure_group(meter, name, count, || Population::connect(&all_paths, transport, count))?
            }
            Self::OneDaemon(transport, count) => {
                measure_group(meter, name, count, || Population::connect(&leaf_paths, transport, count))?
            }
            Self::FanOut { transport, message_count, payload_bytes, member_count } => {
                let mut population = Population::connect(&leaf_paths, transport, member_count)?;
                population.execute_request(&Request::Join)?;
                time_step(
                    meter,
                    &format!("{name}: deliver {payload_bytes} B"),
                    message_count * member_count,
                    |meter| send_to_population(meter, &mut population, message_count, payload_bytes),
                )?;
            }
            Self::ManyGroups(group_count) => measure_many_groups(meter, name, group_count, executable)?,
            Self::LargeClient(group_count) => measure_large_client(meter, name, group_count, executable)?,
            Self::GroupsPerSend(group_count) => measure_groups_per_send(meter, name, group_count)?,
        }
        meter.check_cluster()
    }
}

/// The count of a row is its number of deliveries: each change of a member goes to every member.
fn measure_group(meter: &mut Meter, name: &str, count: usize, connect: impl Fn() -> Result<Population>) -> Result<()> {
    const MESSAGE_COUNT: usize = 1000;
    let view_count = count * (count + 1) / 2;
    let mut population = None;
    time_step(meter, &format!("{name}: connect"), count, |_| connect().map(|connected| population = Some(connected)))?;
    let mut population = population.expect("the step has succeeded");
    time_step(meter, &format!("{name}: join"), view_count, |_| population.execute_request(&Request::Join))?;
    time_step(meter, &format!("{name}: deliver 1 B"), MESSAGE_COUNT * count, |meter| {
        send_to_population(meter, &mut population, MESSAGE_COUNT, 1)
    })?;
    time_step(meter, &format!("{name}: leave"), view_count, |_| population.execute_request(&Request::Leave))?;
    population.execute_request(&Request::Join)?;
    let mut observer = meter.connect_member(OTHER_LEAF_INDEX, GROUP)?;
    time_step(meter, &format!("{name}: disconnect"), count, |_| {
        drop(population);
        wait_for_removals(&mut observer, count)
    })
}

/// Each daemon has one recipient, which is a member of every group.
fn measure_groups_per_send(meter: &mut Meter, name: &str, group_count: usize) -> Result<()> {
    const MESSAGE_COUNT: usize = 100_000;
    let groups = Vec::from_iter((0..group_count).map(|index| format!("{GROUP}/{index}")));
    let mut readers = Vec::new();
    for index in 0..DAEMON_COUNT {
        let mut member = meter.connect_client(index)?;
        groups.iter().try_for_each(|group| retry_request(&mut member, |member| member.join(group)))?;
        member.flush(TIMEOUT)?;
        readers.push(thread::spawn(move || receive_messages(&mut member, MESSAGE_COUNT)));
    }
    time_step(meter, &format!("{name}: send 1 B"), MESSAGE_COUNT, |meter| {
        let mut sender = meter.connect_client(LEAF_INDEX)?;
        (0..MESSAGE_COUNT).try_for_each(|_| sender.send_blocking(Service::Agreed, &groups, b"x", TIMEOUT))?;
        readers.into_iter().try_for_each(|reader| reader.join().expect("a panic aborts"))
    })
}

fn measure_many_groups(meter: &mut Meter, name: &str, group_count: usize, executable: &Path) -> Result<()> {
    let format_group = |index: usize| format!("{GROUP}/{index}");
    let mut members = Vec::new();
    time_step(meter, &format!("{name}: join"), group_count, |meter| {
        for client_index in 0..group_count / GROUPS_PER_CLIENT {
            let mut member = meter.connect_client(client_index % DAEMON_COUNT)?;
            for group in (0..GROUPS_PER_CLIENT).map(|index| format_group(client_index * GROUPS_PER_CLIENT + index)) {
                retry_request(&mut member, |member| member.join(&group))?;
            }
            members.push(member);
        }
        Ok(members.iter_mut().try_for_each(|member| member.flush(TIMEOUT))?)
    })?;
    time_step(meter, &format!("{name}: send to each"), group_count, |meter| {
        let mut sender = meter.connect_client(LEAF_INDEX)?;
        for group in (0..group_count).map(format_group) {
            sender.send_blocking(Service::Agreed, &[group], b"x", TIMEOUT)?;
        }
        Ok(sender.flush(TIMEOUT)?)
    })?;
    // The unrelated client's daemon answers, so that its round trip shows a stall of the event loop.
    time_step(meter, &format!("{name}: `groups`"), group_count / DAEMON_COUNT, |meter| {
        let socket_path = meter.cluster.get_socket_path(meter.indices[OTHER_LEAF_INDEX]);
        let mut command = Command::new(executable);
        command.args(["groups", "--json", "--socket"]).arg(socket_path).stdout(Stdio::null());
        ensure!(command.status()?.success(), "`groups` has failed");
        Ok(())
    })?;
    meter.check_cluster()?;
    time_step(meter, &format!("{name}: replace a killed ring member"), group_count, |meter| {
        let killed_index = meter.indices.remove(MEMBER_INDEX);
        let killed_name = meter.cluster.query_status(killed_index)?.status.name;
        meter.cluster.send_signal(killed_index, Signal::SIGKILL)?;
        meter.cluster.wait_for_status(meter.indices.clone(), Duration::from_secs(60), |status| {
            status.is_ring_complete && !status.ring.contains(&killed_name)
        })
    })?;
    // One reformation takes the member off the ring, and one promotes a leaf.
    meter.expected_faults.suspension_count += 1;
    meter.expected_faults.reformation_count += 2;
    time_step(meter, &format!("{name}: disconnect"), group_count, |meter| {
        let mut observers = Vec::new();
        for client_index in (0..members.len()).filter(|index| index % DAEMON_COUNT != MEMBER_INDEX) {
            observers.push(meter.connect_member(OTHER_LEAF_INDEX, &format_group(client_index * GROUPS_PER_CLIENT))?);
        }
        drop(members);
        observers.iter_mut().try_for_each(|observer| wait_for_removals(observer, 1))
    })
}

fn measure_large_client(meter: &mut Meter, name: &str, group_count: usize, executable: &Path) -> Result<()> {
    let format_group = |index: usize| format!("{GROUP}/{index:07}");
    let (daemon_index, socket_path) =
        (meter.indices[LEAF_INDEX], meter.cluster.get_socket_path(meter.indices[LEAF_INDEX]));
    let mut member = ConnectOptions::new().track_views(false).receive_limit_bytes(64 << 20).connect(&socket_path)?;
    let receive_views =
        |member: &mut Connection, count| (0..count).try_for_each(|_| member.receive_ref(TIMEOUT).map(drop));
    time_step(meter, &format!("{name}: join"), group_count, |_| {
        for first_index in (0..group_count).step_by(GROUPS_PER_CLIENT) {
            for group in (first_index..first_index + GROUPS_PER_CLIENT).map(format_group) {
                retry_request(&mut member, |member| member.join(&group))?;
            }
            receive_views(&mut member, GROUPS_PER_CLIENT)?;
        }
        Ok(())
    })?;
    time_step(meter, &format!("{name}: `groups`"), group_count, |_| {
        let mut command = Command::new(executable);
        ensure!(
            command.args(["groups", "--socket"]).arg(&socket_path).stdout(Stdio::null()).status()?.success(),
            "`groups` has failed"
        );
        Ok(())
    })?;
    time_step(meter, &format!("{name}: pause its daemon"), 2 * group_count, |meter| {
        meter.cluster.send_signal(daemon_index, Signal::SIGSTOP)?;
        thread::sleep(Duration::from_millis(500));
        meter.cluster.send_signal(daemon_index, Signal::SIGCONT)?;
        Ok(receive_views(&mut member, 2 * group_count)?)
    })?;
    meter.expected_faults.suspension_count += 1;
    // The groups are left in the order of their names.
    let mut observer = meter.connect_member(OTHER_LEAF_INDEX, &format_group(group_count - 1))?;
    time_step(meter, &format!("{name}: disconnect"), group_count, |_| {
        drop(member);
        wait_for_removals(&mut observer, 1)
    })
}
