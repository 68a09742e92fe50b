//! A generator thread: one event loop for some of the clients, with the settings of Ordercast's generator.

use std::collections::VecDeque;
use std::num::NonZero;
use std::time::Duration;

use anyhow::Result;
use nix::time::{ClockId, clock_gettime};
use rustix::event::epoll::{self, EventData, EventFlags};

use super::{Client, Delivery, Message, PROBE_INDEX, hash_payload};
use crate::args::GeneratorArgs;
use crate::clock::{Clock, MILLISECOND_NS, SECOND_NS};
use crate::histogram::Histogram;
use crate::interrupt::check_interruption;
use crate::payload::{Header, PayloadPool};
use crate::plan::Plan;
use crate::readiness::wait_for_events;

/// Most sends of one client, and most ready descriptors, of one iteration.
const BATCH_SIZE: usize = 128;
/// The wait before a send that flow control has refused is tried again.
const RETRY_INTERVAL_NS: u64 = 200_000;
const MAX_WAIT_NS: u64 = 20 * MILLISECOND_NS;
/// A message that has not arrived this long after the load is missing.
const DRAIN_TIMEOUT_NS: u64 = 3 * SECOND_NS;

pub struct Load<'a> {
    pub plan: &'a Plan,
    pub messages: &'a [Message],
    pub options: &'a GeneratorArgs,
    pub start_ns: u64,
}

impl Load<'_> {
    fn get_scheduled_ns(&self, message_index: u32) -> u64 {
        self.start_ns + u64::from(self.messages[message_index as usize].scheduled_us) * 1000
    }
}

#[derive(Default)]
pub struct GeneratorOutcome {
    /// The index and content hash of each message that the peer accepted.
    pub sends: Vec<(u32, u32)>,
    /// Each client's index and deliveries.
    pub histories: Vec<(u32, Vec<Delivery>)>,
    pub send_lag: Histogram,
    /// Over the warm-up, the measured interval and the drain.
    pub cpu_cores: f64,
    pub failure: Option<String>,
}

struct SimulatedClient<C> {
    client_index: u32,
    connection: C,
    /// The indices of the messages that the peer has not accepted yet, due or not.
    unsent_indices: VecDeque<u32>,
    has_unflushed_sends: bool,
    deliveries: Vec<Delivery>,
    expected_delivery_count: usize,
}

pub struct Generator<C> {
    clients: Vec<SimulatedClient<C>>,
    payloads: PayloadPool,
}

impl<C: Client> Generator<C> {
    pub fn new(plan: &Plan) -> Self {
        Self { clients: Vec::new(), payloads: PayloadPool::new(&plan.workload) }
    }

    pub fn add_client(&mut self, plan: &Plan, messages: &[Message], client_index: u32, connection: C) {
        let is_member: Vec<_> = plan.groups.iter().map(|group| group.members.contains(&client_index)).collect();
        let own_messages = (0..).zip(messages).filter(|(_, message)| message.sender_index == client_index);
        let expected_delivery_count = messages.iter().filter(|message| is_member[message.group_index as usize]).count();
        // Written once now, so that no page fault delays a delivery.
        let mut deliveries = vec![Delivery::from_payload(&[]); expected_delivery_count];
        deliveries.clear();
        self.clients.push(SimulatedClient {
            client_index,
            connection,
            unsent_indices: own_messages.map(|(index, _)| index).collect(),
            has_unflushed_sends: false,
            deliveries,
            expected_delivery_count,
        });
    }

    /// A client's error, such as a disconnect under overload, ends this generator's load and is in the outcome.
    pub fn run_load(&mut self, load: &Load<'_>) -> Result<GeneratorOutcome> {
        let mut outcome = GeneratorOutcome::default();
        outcome.failure = self.run_event_loop(load, &mut outcome).err().map(|error| format!("{error:#}"));
        check_interruption()?;
        let cpu_time = Duration::from(clock_gettime(ClockId::CLOCK_THREAD_CPUTIME_ID)?);
        outcome.cpu_cores =
            cpu_time.as_nanos() as f64 / Clock::default().read_ns().saturating_sub(load.start_ns).max(1) as f64;
        let histories =
            self.clients.iter_mut().map(|client| (client.client_index, std::mem::take(&mut client.deliveries)));
        Ok(GeneratorOutcome { histories: histories.collect(), ..outcome })
    }

    /// Returns once every client has sent and received all its messages, or the drain has timed out.
    fn run_event_loop(&mut self, load: &Load<'_>, outcome: &mut GeneratorOutcome) -> Result<()> {
        load.options.generator_cpus.map_or(Ok(()), |cpus| cpus.restrict_current_thread())?;
        rustix::thread::set_current_timer_slack(NonZero::new(1))?;
        rustix::process::setpriority_process(None, load.options.generator_nice)?;
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        for (local_index, client) in (0_u64..).zip(&self.clients) {
            for (descriptor_index, descriptor) in (0..).zip(client.connection.list_descriptors()) {
                epoll::add(
                    &epoll,
                    descriptor,
                    EventData::new_u64(local_index << 32 | descriptor_index),
                    EventFlags::IN,
                )?;
            }
        }
        let (clock, workload) = (Clock::default(), &load.plan.workload);
        let end_ns = load.start_ns + workload.convert_to_load_time_us(workload.duration_s) * 1000 + DRAIN_TIMEOUT_NS;
        let (mut events, mut batch) = (Vec::with_capacity(BATCH_SIZE), Vec::new());
        while clock.read_ns() < end_ns && !self.clients.iter().all(SimulatedClient::is_finished) {
            check_interruption()?;
            let mut wake_ns = u64::MAX;
            for client in &mut self.clients {
                wake_ns = wake_ns.min(client.send_due_messages(load, &mut self.payloads, outcome)?);
            }
            let timeout = Duration::from_nanos(wake_ns.saturating_sub(clock.read_ns()).min(MAX_WAIT_NS));
            wait_for_events(&epoll, &mut events, timeout)?;
            for token in events.iter().map(|event| event.data.u64()) {
                let SimulatedClient { connection, deliveries, .. } = &mut self.clients[(token >> 32) as usize];
                connection.read_deliveries(token as u32 as usize, &mut batch)?;
                deliveries.extend(batch.drain(..).filter(|delivery| delivery.message_index != PROBE_INDEX));
            }
        }
        Ok(())
    }
}

impl<C: Client> SimulatedClient<C> {
    fn is_finished(&self) -> bool {
        self.unsent_indices.is_empty()
            && !self.has_unflushed_sends
            && self.deliveries.len() >= self.expected_delivery_count
    }

    /// A refused message is tried again, which gives the peer an unlimited send buffer. Returns the next time to call.
    fn send_due_messages(
        &mut self,
        load: &Load<'_>,
        payloads: &mut PayloadPool,
        outcome: &mut GeneratorOutcome,
    ) -> Result<u64> {
        let (now_ns, mut is_refused) = (Clock::default().read_ns(), false);
        for _ in 0..BATCH_SIZE {
            let is_due = |&&index: &&u32| load.get_scheduled_ns(index) <= now_ns;
            let Some(&send_index) = self.unsent_indices.front().filter(is_due) else { break };
            let Message { scheduled_us, group_index, payload_bytes, .. } = load.messages[send_index as usize];
            let payload = payloads.build_payload(Header { send_index, scheduled_us }, payload_bytes as usize);
            is_refused = !self.connection.try_send(group_index, payload)?;
            if is_refused {
                break;
            }
            self.unsent_indices.pop_front();
            self.has_unflushed_sends = true;
            outcome.sends.push((send_index, hash_payload(payload)));
            if u64::from(scheduled_us) >= load.plan.workload.convert_to_load_time_us(0.0) {
                outcome.send_lag.record_samples(Some((now_ns - load.get_scheduled_ns(send_index)) / 1000), 1);
            }
        }
        self.has_unflushed_sends = self.has_unflushed_sends && !self.connection.flush_sends()?;
        Ok(match is_refused || self.has_unflushed_sends {
            true => now_ns + RETRY_INTERVAL_NS,
            false => self.unsent_indices.front().map_or(u64::MAX, |&index| load.get_scheduled_ns(index)),
        })
    }
}
