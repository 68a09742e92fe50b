//! A ring member's second thread, which seals and sends large stream batches. See `journal/ring-member-threads.md`.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::{io, thread};

use super::Sender;

/// Once the thread has this many jobs, the event loop waits for one, which takes no longer than sending it would.
const MAX_PENDING_JOB_COUNT: usize = 4;
/// A job is submitted early at this size.
const MAX_JOB_BYTES: usize = 256 << 10;

/// Plaintext datagrams.
#[derive(Default)]
struct Job {
    bytes: Vec<u8>,
    /// The destination and the size of each.
    datagrams: Vec<(SocketAddr, usize)>,
}

impl Job {
    fn send_datagrams(&mut self, sender: &mut Sender) {
        let mut start = 0;
        for batch in self.datagrams.chunk_by(|first, second| first.0 == second.0) {
            sender.begin_datagrams(&[batch[0].0]);
            for &(_, size) in batch {
                sender.push_datagram(&[], &self.bytes[start..start + size]);
                start += size;
            }
            sender.flush_datagrams();
        }
        self.bytes.clear();
        self.datagrams.clear();
    }
}

pub struct FanOutThread {
    open_job: Job,
    submitted_jobs: mpsc::SyncSender<Job>,
    finished_jobs: mpsc::Receiver<Job>,
    free_jobs: Vec<Job>,
}

impl FanOutThread {
    /// The thread ends after the result is dropped.
    pub fn spawn_thread(sender: Arc<Mutex<Sender>>) -> io::Result<Self> {
        let (submitted_jobs, jobs) = mpsc::sync_channel::<Job>(MAX_PENDING_JOB_COUNT);
        let (results, finished_jobs) = mpsc::sync_channel(MAX_PENDING_JOB_COUNT);
        thread::Builder::new().name("fan-out".to_owned()).spawn(move || {
            jobs.into_iter().try_for_each(|mut job| {
                job.send_datagrams(&mut lock_sender(&sender));
                results.send(job)
            })
        })?;
        let free_jobs = std::iter::repeat_with(Job::default).take(MAX_PENDING_JOB_COUNT).collect();
        Ok(Self { open_job: Job::default(), submitted_jobs, finished_jobs, free_jobs })
    }

    /// Whether some datagram has not been sent yet.
    pub fn is_busy(&mut self) -> bool {
        self.free_jobs.extend(self.finished_jobs.try_iter());
        !self.open_job.datagrams.is_empty() || self.free_jobs.len() < MAX_PENDING_JOB_COUNT
    }

    pub fn push_datagram(&mut self, destination: SocketAddr, header: &[u8], body: &[u8]) {
        self.open_job.bytes.extend_from_slice(header);
        self.open_job.bytes.extend_from_slice(body);
        self.open_job.datagrams.push((destination, header.len() + body.len()));
        if self.open_job.bytes.len() >= MAX_JOB_BYTES {
            self.submit_job();
        }
    }

    pub fn submit_job(&mut self) {
        if !self.open_job.datagrams.is_empty() {
            let free_job = self.free_jobs.pop().or_else(|| self.finished_jobs.recv().ok());
            let job = std::mem::replace(&mut self.open_job, free_job.expect("the fan-out thread is running"));
            self.submitted_jobs.send(job).expect("the fan-out thread is running");
        }
    }
}

pub fn lock_sender(sender: &Mutex<Sender>) -> MutexGuard<'_, Sender> {
    sender.lock().expect("a panic aborts the daemon")
}
