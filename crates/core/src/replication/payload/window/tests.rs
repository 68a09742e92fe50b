use super::*;
use crate::format::messages::load::QueueDelay;
use crate::transcript::Environment;

const PATH_DELAY: Duration = Duration::from_millis(20);

#[derive(Default)]
struct Sender {
    window: IntakeWindow,
    environment: Environment,
}

/// Returns the load of a cluster with followers, two of whose members lag by `delay_ms`.
fn build_load(delay_ms: u16) -> Load {
    Load { member_delays: [QueueDelay(delay_ms / 2); 2], has_intake: true, ..Load::default() }
}

impl Sender {
    /// Sends one window in each of `cycle_count` cycles, and returns the window's size.
    fn run_cycles(&mut self, cycle_count: usize, load: Load, is_limited: bool) -> usize {
        for _ in 0..cycle_count {
            let (taken_at, window) = (self.environment.now + PATH_DELAY, &mut self.window);
            self.environment.now = taken_at + PATH_DELAY;
            let context = self.environment.create_context();
            window.compute_batch_bytes(&context, &load, 0);
            window.limited_at = if is_limited { taken_at } else { Time(0) };
            let batch_bytes = window.byte_count / BATCHES_PER_WINDOW;
            (0..BATCHES_PER_WINDOW).for_each(|_| window.record_batch(&context, taken_at, batch_bytes, Duration::ZERO));
        }
        self.window.byte_count
    }

    fn get_batch_bytes(&mut self, delay: Duration, load: Load) -> usize {
        self.environment.now = self.environment.now + delay;
        self.window.compute_batch_bytes(&self.environment.create_context(), &load, 0)
    }
}

#[test]
fn overload_shrinks_the_window_in_proportion_and_never_closes_it() {
    let [slight, severe] = [120, 800].map(|delay_ms| Sender::default().run_cycles(1, build_load(delay_ms), true));
    assert!((BASE_WINDOW_BYTES * 7 / 8..BASE_WINDOW_BYTES).contains(&slight), "slight = {slight}");
    assert!((BASE_WINDOW_BYTES / 2..BASE_WINDOW_BYTES * 5 / 8).contains(&severe), "severe = {severe}");
    assert_eq!(Sender::default().run_cycles(100, build_load(800), true), MIN_WINDOW_BYTES);
}

#[test]
fn window_that_limits_the_ordering_doubles_up_to_its_maximum() {
    let mut sender = Sender::default();
    assert_eq!(sender.run_cycles(1, Load::default(), true) / BASE_WINDOW_BYTES, 2);
    assert_eq!(sender.run_cycles(100, Load::default(), true), MAX_WINDOW_BYTES);
}

#[test]
fn unused_window_returns_to_its_base_size() {
    for byte_count in [MIN_WINDOW_BYTES, MAX_WINDOW_BYTES] {
        let mut sender = Sender { window: IntakeWindow { byte_count, ..IntakeWindow::default() }, ..Sender::default() };
        assert!(sender.run_cycles(500, Load::default(), false).abs_diff(BASE_WINDOW_BYTES) < 100);
    }
}

#[test]
fn ordered_batches_occupy_the_window_for_the_cluster_delay() {
    let (mut sender, load) = (Sender::default(), build_load(200));
    let window_bytes = sender.run_cycles(1, load, true);
    assert_eq!(sender.get_batch_bytes(Duration::from_millis(199), load), 0);
    assert_eq!(sender.get_batch_bytes(Duration::from_millis(1), load), window_bytes / BATCHES_PER_WINDOW);
}

#[test]
fn full_memory_stops_the_batches() {
    assert_eq!(Sender::default().get_batch_bytes(PATH_DELAY, Load { memory_percent: 100, ..Load::default() }), 0);
}

#[test]
fn one_lagging_member_does_not_shrink_the_window() {
    let member = Load { member_delays: [QueueDelay(400), QueueDelay(0)], has_intake: true, ..Load::default() };
    assert!(Sender::default().run_cycles(1, member.merge(build_load(0)), true) > BASE_WINDOW_BYTES);
    assert!(Sender::default().run_cycles(1, member.merge(member), true) < BASE_WINDOW_BYTES);
}
