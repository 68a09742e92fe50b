//! Bug 3302: reads from sources whose queues are longer than the first timeout.

use super::*;
use crate::format::datagram::append_encoded;
use crate::transcript::{Environment, get_address};

const SPAN: Span = Span { after: 0, through: 10 };
const QUEUE_DELAY: Duration = Duration::from_millis(60);

/// The initial window has space for two of the reads.
struct Reader {
    environment: Environment,
    outbox: Outbox,
    window: Window,
    reads: Vec<Read>,
}

impl Reader {
    fn start_reads() -> Self {
        let mut outbox = Outbox::new(1, 1);
        let create_read = |index| Read::new(&mut outbox, (get_address(index), Duration::ZERO), Shard::Log, SPAN);
        let reads = (1..=8).map(create_read).collect();
        let mut reader = Self { environment: Environment::default(), outbox, window: Window::new(u64::MAX), reads };
        reader.poll_after(Duration::ZERO);
        reader
    }

    fn poll_after(&mut self, duration: Duration) {
        self.environment.now = self.environment.now + duration;
        let context = &mut self.environment.create_context();
        poll_reads(context, &mut self.outbox, &mut self.window, &Selection::default(), &mut self.reads);
    }

    /// Answers the first request of the read with `index`.
    fn receive_reply(&mut self, index: usize) {
        let read = &mut self.reads[index];
        let (id, mut bytes) = (RequestId { request_count: 1, ..read.id }, Vec::new());
        append_encoded(&mut bytes, &PageEnd { position: SPAN.through, queue_delay: QUEUE_DELAY, ..read.end });
        if read.is_awaiting(id) {
            let part = ReplyPart { id, index: 0, count: 1, bytes };
            read.handle_part(&mut self.environment.create_context(), &mut self.window, part);
        }
    }
}

#[test]
fn reply_after_a_timeout_completes_its_read_and_shows_no_slow_path() {
    let mut reader = Reader::start_reads();
    reader.poll_after(QUEUE_DELAY);
    assert_eq!((reader.reads[0].timeout_count, reader.reads[0].id.request_count), (1, 1));
    reader.receive_reply(0);
    assert!(reader.reads[0].is_complete());
    assert_eq!(reader.reads[0].get_path_sample().delay, Duration::ZERO);
}

#[test]
fn wait_at_one_source_extends_the_timeouts_of_the_other_reads() {
    let mut reader = Reader::start_reads();
    reader.environment.now = reader.environment.now + QUEUE_DELAY;
    reader.receive_reply(0);
    reader.poll_after(QUEUE_DELAY);
    assert_eq!(reader.reads[1].timeout_count, 0);
}
