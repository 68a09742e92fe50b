//! Calls into the event loop from other threads.

use std::os::fd::{AsFd, BorrowedFd};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::time::Duration;

use anyhow::anyhow;
use nix::sys::eventfd::{EfdFlags, EventFd};

use super::EventLoop;

/// Bounds each queue, and the calls that one iteration takes from it.
const MAX_QUEUED_CALL_COUNT: usize = 64;

type Call = Box<dyn FnOnce(&mut EventLoop) + Send>;

/// Commands and queries have separate queues, so that requests on the metrics port cannot displace a signal.
#[derive(Clone)]
pub struct Controller {
    commands: SyncSender<Call>,
    queries: SyncSender<Call>,
    event: Arc<EventFd>,
}

fn build_call<T: Send + 'static>(function: impl FnOnce(&mut EventLoop) -> T + Send + 'static) -> (Call, Receiver<T>) {
    let (sender, receiver) = mpsc::sync_channel(1);
    (Box::new(move |event_loop: &mut EventLoop| _ = sender.send(function(event_loop))), receiver)
}

impl Controller {
    /// Runs `function` on the event loop's thread, between two iterations.
    ///
    /// # Errors
    /// Only if the loop has ended.
    pub fn run_command<T: Send + 'static>(
        &self,
        function: impl FnOnce(&mut EventLoop) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (call, result) = build_call(function);
        if self.commands.send(call).is_ok() {
            self.event.write(1)?;
        }
        result.recv().map_err(|_| anyhow!("the event loop has ended"))
    }

    /// Like [`Self::run_command`], but also fails if too many calls are queued, or the loop does not answer within
    /// `timeout`. In the second case `function` may still run.
    pub fn call_function<T: Send + 'static>(
        &self,
        timeout: Duration,
        function: impl FnOnce(&mut EventLoop) -> T + Send + 'static,
    ) -> anyhow::Result<T> {
        let (call, result) = build_call(function);
        if self.queries.try_send(call).is_ok() {
            self.event.write(1)?;
        }
        result.recv_timeout(timeout).map_err(|_| anyhow!("the event loop does not respond"))
    }
}

/// The event loop's end. Its descriptor is readable while calls are queued.
pub struct CallQueue {
    receivers: [Receiver<Call>; 2],
    controller: Controller,
}

impl CallQueue {
    pub fn new() -> nix::Result<Self> {
        let event = Arc::new(EventFd::from_flags(EfdFlags::EFD_CLOEXEC | EfdFlags::EFD_NONBLOCK)?);
        let [(commands, command_receiver), (queries, query_receiver)] =
            [(); 2].map(|()| mpsc::sync_channel(MAX_QUEUED_CALL_COUNT));
        Ok(Self { receivers: [command_receiver, query_receiver], controller: Controller { commands, queries, event } })
    }

    pub fn get_controller(&self) -> Controller {
        self.controller.clone()
    }

    pub fn take_calls(&self) -> Vec<Call> {
        // The only possible error is EAGAIN, after which the counter is also zero.
        _ = self.controller.event.read();
        self.receivers.iter().flat_map(|receiver| receiver.try_iter().take(MAX_QUEUED_CALL_COUNT)).collect()
    }
}

impl AsFd for CallQueue {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.controller.event.as_fd()
    }
}

#[cfg(test)]
mod tests {
    use std::thread;

    use super::*;

    #[test]
    fn command_is_queued_although_queries_have_filled_their_queue() {
        let queue = CallQueue::new().unwrap();
        let controller = queue.get_controller();
        for _ in 0..2 * MAX_QUEUED_CALL_COUNT {
            controller.call_function(Duration::ZERO, |_| ()).unwrap_err();
        }
        queue.controller.event.read().unwrap();
        let caller = thread::spawn(move || controller.run_command(|_| ()));
        while queue.controller.event.read().is_err() {
            assert!(!caller.is_finished(), "the command was dropped");
            thread::yield_now();
        }
        assert_eq!(queue.take_calls().len(), MAX_QUEUED_CALL_COUNT + 1);
    }
}
