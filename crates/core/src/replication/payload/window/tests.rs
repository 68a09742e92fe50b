use super::*;
use crate::transcript::Environment;

/// Updates `window` once in each of `update_count` intervals, and returns its size.
fn run_updates(
    window: &mut IntakeWindow,
    update_count: usize,
    load: Load,
    is_limiting: bool,
    is_ordering: bool,
) -> usize {
    let mut environment = Environment::default();
    for _ in 0..update_count {
        (environment.now, window.is_limiting) = (window.update_at, is_limiting);
        window.update_size(&environment.create_context(), load, is_ordering);
    }
    window.byte_count
}

#[test]
fn overload_shrinks_the_window_gradually_and_never_closes_it() {
    let (window, overload) = (&mut IntakeWindow::default(), Load { is_backlog_full: true, ..Load::default() });
    assert_eq!(run_updates(window, 1, overload, true, true), BASE_WINDOW_BYTES / 4 * 3);
    assert_eq!(run_updates(window, 100, overload, true, true), MIN_WINDOW_BYTES);
}

#[test]
fn window_that_limits_the_ordering_grows_up_to_its_maximum() {
    let window = &mut IntakeWindow::default();
    assert_eq!(run_updates(window, 1, Load::default(), true, true), BASE_WINDOW_BYTES / 4 * 5);
    assert_eq!(run_updates(window, 100, Load::default(), true, true), MAX_WINDOW_BYTES);
}

#[test]
fn window_does_not_grow_during_a_stall() {
    assert_eq!(run_updates(&mut IntakeWindow::default(), 100, Load::default(), true, false), BASE_WINDOW_BYTES);
}

#[test]
fn unused_window_returns_to_its_base_size() {
    for byte_count in [MIN_WINDOW_BYTES, MAX_WINDOW_BYTES] {
        let window = &mut IntakeWindow { byte_count, ..IntakeWindow::default() };
        assert!(run_updates(window, 100, Load::default(), false, true).abs_diff(BASE_WINDOW_BYTES) < 4);
    }
}

#[test]
fn window_changes_once_in_each_interval() {
    let (mut window, mut environment) = (IntakeWindow::default(), Environment::default());
    for _ in 0..10 {
        window.update_size(&environment.create_context(), Load { is_backlog_full: true, ..Load::default() }, true);
    }
    assert_eq!(window.byte_count, BASE_WINDOW_BYTES / 4 * 3);
}
