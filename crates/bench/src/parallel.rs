//! Blocking exchanges with several daemons or hosts at once.

use std::thread;

use anyhow::Result;

/// Calls `exchange` with each of `items`, on one thread each. Returns the first error once all calls have ended.
pub fn run_in_parallel<T: Send>(
    items: impl IntoIterator<Item = T>,
    exchange: impl Fn(T) -> Result<()> + Sync,
) -> Result<()> {
    thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| exchange(item))).collect();
        threads.into_iter().try_for_each(|thread| thread.join().expect("an exchange does not panic"))
    })
}
