//! Blocking exchanges with several daemons or hosts at once.

use std::sync::Mutex;
use std::thread;

use anyhow::Result;

/// Calls `exchange` with each of `items`, on `thread_count` threads. A slow call delays only its own thread.
/// Returns the first error once all threads have ended.
pub fn run_in_parallel<T>(
    items: impl Iterator<Item = T> + Send,
    thread_count: usize,
    exchange: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    if thread_count == 1 {
        return items.into_iter().try_for_each(exchange);
    }
    let items = Mutex::new(items);
    let take_item = || items.lock().expect("the iterator does not panic").next();
    thread::scope(|scope| {
        let start_thread = |_| scope.spawn(|| std::iter::from_fn(take_item).try_for_each(&exchange));
        let threads: Vec<_> = (0..thread_count).map(start_thread).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("an exchange does not panic"))
    })
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;

    use super::*;

    #[test]
    fn blocked_exchange_does_not_delay_later_items() {
        let barrier = Barrier::new(2);
        let exchange = |index| {
            if index == 0 || index == 9 {
                barrier.wait();
            }
            Ok(())
        };
        run_in_parallel(0..10, 2, exchange).unwrap();
    }
}
