//! One call into the event loop for all HTTP requests that wait for the same result.

use std::sync::{Mutex, PoisonError};
use std::thread;
use std::time::{Duration, Instant};

/// The least time between the end of a call and the next one. It bounds the event loop's share for any number of requests.
const MIN_CALL_INTERVAL: Duration = Duration::from_millis(10);

struct Call<T> {
    started_at: Instant,
    ended_at: Instant,
    result: Result<T, String>,
}

pub struct SharedQuery<T>(Mutex<Option<Call<T>>>);

impl<T> Default for SharedQuery<T> {
    fn default() -> Self {
        Self(Mutex::new(None))
    }
}

impl<T: Clone> SharedQuery<T> {
    /// Returns the result of a `call` that has started after `requested_at`, or that has failed after it.
    pub fn get_result(&self, requested_at: Instant, call: impl FnOnce() -> anyhow::Result<T>) -> Result<T, String> {
        let mut last_call = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        if let Some(Call { started_at, ended_at, result }) = &*last_call {
            if requested_at < if result.is_ok() { *started_at } else { *ended_at } {
                return result.clone();
            }
            thread::sleep(MIN_CALL_INTERVAL.saturating_sub(ended_at.elapsed()));
        }
        let started_at = Instant::now();
        let result = call().map_err(|error| error.to_string());
        last_call.insert(Call { started_at, ended_at: Instant::now(), result }).result.clone()
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn result_is_shared_only_with_requests_that_precede_its_call() {
        let (query, early_time) = (SharedQuery::default(), Instant::now() - MIN_CALL_INTERVAL);
        let mut late_time = early_time;
        let first_result = query.get_result(early_time, || {
            late_time = Instant::now();
            Ok(1)
        });
        assert_eq!([first_result, query.get_result(early_time, || Ok(2))], [Ok(1), Ok(1)]);
        assert_eq!(query.get_result(late_time, || Ok(3)), Ok(3));
    }

    /// Each waiting request would otherwise add its own timeout.
    #[test]
    fn failure_is_shared_with_requests_during_its_call() {
        let (query, mut requested_at) = (SharedQuery::default(), Instant::now());
        let result = query.get_result(requested_at, || {
            requested_at = Instant::now();
            thread::sleep(Duration::from_millis(1));
            Err(anyhow!("timeout"))
        });
        assert_eq!(query.get_result(requested_at, || Ok(1)), result);
        assert_eq!(query.get_result(Instant::now(), || Ok(2)), Ok(2));
    }
}
