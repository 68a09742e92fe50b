//! A ring member's second thread, which seals and sends large batches. See `journal/ring-member-threads.md`.

use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::{io, thread};

use ordercast_core::Batch;

use super::Sender;

/// Once the thread has this many jobs, the event loop waits for one, which takes no longer than sending it would.
const MAX_PENDING_JOB_COUNT: usize = 8;

/// The batches of one iteration of the event loop.
type Job = Vec<Batch<'static>>;

pub struct FanOutThread {
    open_job: Job,
    submitted_jobs: mpsc::SyncSender<Job>,
    /// The event loop frees them, so that the reference counts of the log's entries stay in its cache.
    finished_jobs: mpsc::Receiver<Job>,
    pending_job_count: usize,
}

impl FanOutThread {
    /// The thread inherits the caller's priority, and ends after the result is dropped.
    pub fn spawn_thread(sender: Arc<Mutex<Sender>>) -> io::Result<Self> {
        let (submitted_jobs, jobs) = mpsc::sync_channel::<Job>(MAX_PENDING_JOB_COUNT);
        let (results, finished_jobs) = mpsc::sync_channel(MAX_PENDING_JOB_COUNT);
        thread::Builder::new().name("fan-out".to_owned()).spawn(move || {
            jobs.into_iter().try_for_each(|job| {
                for batch in &job {
                    let mut sender = lock_sender(&sender);
                    sender.push_batch(batch);
                    sender.flush_datagrams();
                }
                results.send(job)
            })
        })?;
        Ok(Self { open_job: Job::new(), submitted_jobs, finished_jobs, pending_job_count: 0 })
    }

    /// Whether some batch may not have been sent yet.
    pub fn is_busy(&mut self) -> bool {
        self.pending_job_count -= self.finished_jobs.try_iter().count();
        self.pending_job_count > 0 || !self.open_job.is_empty()
    }

    pub fn push_batch(&mut self, batch: Batch<'_>) {
        self.open_job.push(batch.into_owned());
    }

    pub fn submit_job(&mut self) {
        if !self.is_busy() || self.open_job.is_empty() {
            return;
        }
        if self.pending_job_count == MAX_PENDING_JOB_COUNT {
            self.finished_jobs.recv().expect("the fan-out thread is running");
            self.pending_job_count -= 1;
        }
        self.submitted_jobs.send(std::mem::take(&mut self.open_job)).expect("the fan-out thread is running");
        self.pending_job_count += 1;
    }
}

pub fn lock_sender(sender: &Mutex<Sender>) -> MutexGuard<'_, Sender> {
    sender.lock().expect("a panic aborts the daemon")
}
