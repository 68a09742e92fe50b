//! For each predicate, a history that passes, and the same history with one defect that fails the predicate.

use ordercast_checker::{End, FaultKind, RetentionOverflow};
use ordercast_wire::event::{NoticeReason, ViewCause};
use ordercast_wire::limits::DAEMON_GROUP;
use ordercast_wire::request::Service::{Agreed, Safe};

use crate::history::{Item, SentMessage};
use crate::model::{DAEMON_COUNT, Model, SECOND_NS, format_daemon_name};

/// Runs `build` without and with its defect. Connections 0, 1 and 2, on those daemons, are members of group `a`.
#[track_caller]
fn assert_detected(predicate: &str, build: impl Fn(&mut Model, bool)) {
    for has_defect in [false, true] {
        let mut model = Model::new();
        for daemon in 0..3 {
            model.open_member(daemon, &["a"]);
        }
        build(&mut model, has_defect);
        let violations = model.check_history().summary.violations;
        if has_defect {
            assert!(violations.iter().any(|violation| violation.predicate == predicate), "{violations:#?}");
        } else {
            assert_eq!(violations, []);
        }
    }
}

fn stop_cluster(model: &mut Model, reason: NoticeReason) {
    let daemons = Vec::from_iter(0..DAEMON_COUNT);
    model.start_fault(FaultKind::Stop, &daemons);
    model.end_daemon_connections(&daemons, End::Notice(reason));
}

/// Defines one test for each entry. The expression after `=>` runs only in the defective history.
macro_rules! define_tests {
    ($($name:ident($predicate:literal, |$model:ident, $has_defect:tt| { $($build:tt)* } $(=> $defect:expr)?);)*) => {$(
        #[test]
        fn $name() {
            assert_detected($predicate, |$model, has_defect| {
                let $has_defect = has_defect;
                $($build)*
                $(if has_defect { $defect; })?
            });
        }
    )*};
}

/// Changes the message that connection 1 received at `position`.
fn edit_delivery(model: &mut Model, position: u64, edit: impl Fn(&mut SentMessage)) {
    let index = model.clients[1].find_event_index(position);
    let Item::Delivery(_, message) = &mut model.clients[1].items[index].1 else { panic!("{position} is a view") };
    edit(message);
}

fn copy_event(model: &mut Model, position: u64, source: usize, target: usize) {
    let item = model.clients[source].items[model.clients[source].find_event_index(position)].1.clone();
    model.push_item(target, item);
}

fn remove_event_everywhere(model: &mut Model, position: u64) {
    model.clients.iter_mut().for_each(|client| client.items.retain(|(_, item)| item.get_position() != Some(position)));
}

/// Runs `first` and then `second`, or the reverse.
fn run_steps<A, B>(
    model: &mut Model,
    is_reversed: bool,
    first: impl Fn(&mut Model) -> A,
    second: impl Fn(&mut Model) -> B,
) {
    if is_reversed {
        second(model);
        first(model);
    } else {
        first(model);
        second(model);
    }
}

/// Sends one message to each of three groups. Returns three connections that each have two of them. With `has_cycle`,
/// the last one receives its two messages in reverse order.
fn send_to_overlapping_groups(model: &mut Model, has_cycle: bool) -> [usize; 3] {
    let members = [["x", "y"], ["y", "z"], ["z", "x"]].map(|groups| model.open_member(3, &groups));
    let positions = ["x", "y", "z"].map(|group| {
        let sender = model.open_connection(0);
        model.send_message(sender, Agreed, &[group])
    });
    if has_cycle {
        model.clients[members[2]].swap_events(positions[0], positions[2]);
    }
    members
}

fn pause_daemon(model: &mut Model, daemon: usize, suspension_count: usize) {
    model.start_fault(FaultKind::Pause, &[daemon]);
    model.end_fault(2 * SECOND_NS);
    for _ in 0..suspension_count {
        model.order_daemon_views(daemon, ViewCause::Suspended);
        model.order_daemon_views(daemon, ViewCause::Resumed);
    }
}

const REMOVAL_NOTICE: End = End::Notice(NoticeReason::DaemonRemoved);

/// Ends connection 0 after a fault of its daemon that lasts `removal_timeout`.
fn end_after_fault(model: &mut Model, kind: FaultKind, end: End) {
    model.start_fault(kind, &[0]);
    model.end_fault(10 * SECOND_NS);
    model.end_connection(0, end, ViewCause::DaemonFailed);
}

fn send_safe_during_fault(model: &mut Model, kind: FaultKind, daemon: usize, is_suspended: bool) {
    model.join_group(0, DAEMON_GROUP);
    model.start_fault(kind, &[daemon]);
    if is_suspended {
        model.order_daemon_views(daemon, ViewCause::Suspended);
    }
    model.send_message(1, Safe, &["a"]);
    model.end_fault(SECOND_NS);
}

/// One generation orders three messages at intervals of `delay_ns`. A second one starts 0.1 s after the first message,
/// and orders one. With `restart_ns`, a killed daemon restarts at that time.
fn alternate_generations(model: &mut Model, delay_ns: u64, restart_ns: Option<u64>) {
    model.send_message(0, Agreed, &["a"]);
    let start_ns = model.time_ns;
    for _ in 0..2 {
        model.time_ns += delay_ns;
        model.send_message(0, Agreed, &["a"]);
    }
    model.start_fault(FaultKind::Degraded, &[0, 1, 2]);
    model.time_ns += 10 * SECOND_NS;
    model.end_daemon_connections(&[0, 1, 2], End::Notice(NoticeReason::NoQuorum));
    model.time_ns = start_ns + SECOND_NS / 10;
    model.start_generation();
    let client = model.open_member(3, &["a"]);
    model.send_message(client, Agreed, &["a"]);
    if let Some(restart_ns) = restart_ns {
        model.start_fault(FaultKind::Kill, &[4]);
        model.end_fault(restart_ns - model.time_ns);
    }
}

define_tests! {
    rejects_unsent_message("P1.1", |model, _| { let position = model.send_message(0, Agreed, &["a"]); }
        => edit_delivery(model, position, |message| message.send_index = 7));
    rejects_changed_payload("P1.1", |model, _| { let position = model.send_message(0, Agreed, &["a"]); }
        => edit_delivery(model, position, |message| message.payload[3] ^= 1));
    rejects_changed_service("P1.1", |model, _| { let position = model.send_message(0, Safe, &["a"]); }
        => edit_delivery(model, position, |message| message.service = Agreed));
    rejects_changed_groups("P1.1", |model, _| { let position = model.send_message(0, Agreed, &["a", "b"]); }
        => edit_delivery(model, position, |message| message.groups.truncate(1)));
    rejects_delivery_before_send("P1.1", |model, _| { model.send_message(0, Agreed, &["a"]); }
        => model.clients[1].items.last_mut().unwrap().0 = 0);
    rejects_duplicate_through_two_groups("P1.2", |model, _| {
        model.join_group(1, "b");
        let position = model.send_message(0, Agreed, &["a", "b"]);
    } => copy_event(model, position, 1, 1));
    rejects_duplicate_at_new_position("P1.2", |model, _| {
        let message = model.submit_message(0, Agreed, &["a"], false);
        model.order_message(&message);
    } => model.order_message(&message));
    rejects_delivery_after_leave("P1.3", |model, _| {
        model.leave_group(1, "a");
        let position = model.send_message(0, Agreed, &["a"]);
    } => copy_event(model, position, 0, 1));
    rejects_misdirected_direct_message("P1.3", |model, _| {
        let position = model.send_message(0, Agreed, &[&model.format_direct_address(1)]);
    } => copy_event(model, position, 1, 2));
    rejects_own_message_that_was_declined("P1.3", |model, _| {
        model.clients[0].receives_own_messages = false;
        let position = model.send_message(0, Agreed, &["a"]);
    } => copy_event(model, position, 1, 0));

    rejects_opposite_orders("P2.1", |model, _| {
        let senders = [3, 4].map(|daemon| model.open_connection(daemon));
        let positions = senders.map(|sender| model.send_message(sender, Agreed, &["a"]));
    } => model.clients[2].swap_events(positions[0], positions[1]));
    rejects_three_connection_cycle("P2.2", |model, has_defect| { send_to_overlapping_groups(model, has_defect); });
    rejects_agreed_message_overtaking_safe_message("P2.1", |model, _| {
        let positions = [model.send_message(0, Safe, &["a"]), model.send_message(1, Agreed, &["a"])];
    } => model.clients[2].swap_events(positions[0], positions[1]));
    rejects_opposite_order_on_crashed_daemon("P2.1", |model, _| {
        let positions = [0, 1].map(|sender| model.send_message(sender, Agreed, &["a"]));
        model.crash_daemon(2);
    } => model.clients[2].swap_events(positions[0], positions[1]));
    rejects_causality_cycle("P2.5", |model, _| {
        let (relay, observer) = (model.open_member(3, &["x"]), model.open_member(4, &["x", "y"]));
        let cause = model.send_message(0, Agreed, &["x"]);
        let effect = model.send_message(relay, Agreed, &["y"]);
    } => {
        model.clients[observer].swap_events(cause, effect);
        model.map_positions(|position| if position == effect { cause - 1 } else { position })
    });

    rejects_reordered_sends("P3.1", |model, has_defect| {
        let [first, second] = [Safe, Agreed].map(|service| model.submit_message(0, service, &["a"], false));
        run_steps(model, has_defect, |model| model.order_message(&first), |model| model.order_message(&second));
    });
    rejects_send_ordered_before_join("P3.2", |model, has_defect| {
        model.join_group(1, "b");
        model.push_item(0, Item::Join("b".into()));
        let message = model.submit_message(0, Agreed, &["b"], false);
        let order_join = |model: &mut Model| model.order_view("b", ViewCause::Join, vec![model.get_member(0)]);
        run_steps(model, has_defect, order_join, |model| model.order_message(&message));
    });
    rejects_leave_ordered_before_send("P3.2", |model, has_defect| {
        let message = model.submit_message(0, Agreed, &["a"], false);
        model.push_item(0, Item::Leave("a".into()));
        let order_leave = |model: &mut Model| model.order_view("a", ViewCause::Leave, vec![model.get_member(0)]);
        run_steps(model, has_defect, |model| model.order_message(&message), order_leave);
    });
    rejects_old_message_after_reconnect("P3.3", |model, has_defect| {
        let old = model.open_connection(3);
        let message = model.submit_message(old, Agreed, &["a"], false);
        model.push_item(old, Item::End(End::Closed));
        let new = model.open_connection(3);
        model.clients[new].name = model.clients[old].name.clone();
        let send_new = |model: &mut Model| model.send_message(new, Agreed, &["a"]);
        run_steps(model, has_defect, |model| model.order_message(&message), send_new);
    });

    rejects_gap_at_one_recipient("P4.1", |model, _| {
        let positions = [(); 2].map(|()| model.send_message(0, Agreed, &["a"]));
    } => model.clients[1].remove_event(positions[0]));
    rejects_gap_at_all_recipients("P4.1", |model, _| {
        let positions = [(); 2].map(|()| model.send_message(0, Agreed, &["a"]));
    } => remove_event_everywhere(model, positions[0]));
    rejects_last_message_lost_at_one_recipient("P4.2", |model, _| {
        let position = model.send_message(0, Agreed, &["a"]);
    } => model.clients[1].remove_event(position));
    rejects_lost_last_message("P4.2", |model, _| {
        let sender = model.open_connection(3);
        let position = model.send_message(sender, Agreed, &["a"]);
    } => remove_event_everywhere(model, position));
    rejects_lost_direct_message("P4.2", |model, _| {
        let position = model.send_message(0, Agreed, &[&model.format_direct_address(1)]);
    } => remove_event_everywhere(model, position));
    rejects_partial_delivery_after_sender_crash("P4.3", |model, _| {
        let position = model.send_message(0, Agreed, &["a"]);
        model.crash_daemon(0);
    } => model.clients[1].remove_event(position));
    rejects_gap_before_disconnect("P4.4", |model, _| {
        let positions = [0, 1].map(|sender| model.send_message(sender, Agreed, &["a"]));
        model.crash_daemon(2);
    } => model.clients[2].remove_event(positions[0]));
    rejects_missing_own_message("P4.5", |model, _| { let position = model.send_message(0, Agreed, &["a"]); }
        => model.clients[0].remove_event(position));
    rejects_message_lost_at_client_exit("P4.6", |model, _| {
        let position = model.send_message(0, Agreed, &["a"]);
        model.end_connection(0, End::Closed, ViewCause::Disconnect);
    } => remove_event_everywhere(model, position));
    rejects_message_lost_at_daemon_stop("P4.6", |model, _| {
        let position = model.send_message(0, Agreed, &["a"]);
        model.start_fault(FaultKind::Stop, &[0]);
        model.end_daemon_connections(&[0], End::Notice(NoticeReason::DaemonStopped));
        model.order_daemon_views(0, ViewCause::DaemonStopped);
    } => remove_event_everywhere(model, position));
    rejects_loss_of_message_accepted_during_daemon_stop("P4.6", |model, _| {
        model.start_fault(FaultKind::Stop, &[0]);
        let position = model.send_message(0, Agreed, &["a"]);
        model.end_connection(0, End::Notice(NoticeReason::DaemonStopped), ViewCause::DaemonStopped);
    } => remove_event_everywhere(model, position));
    rejects_message_lost_at_client_exit_before_short_pause("P4.6", |model, has_defect| {
        let sender = model.open_connection(3);
        model.submit_message(sender, Agreed, &["a"], false);
        model.push_item(sender, Item::End(End::Closed));
        model.start_fault(FaultKind::Pause, &[3]);
        model.end_fault(if has_defect { 2 } else { 11 } * SECOND_NS);
    });
    rejects_message_lost_at_client_exit_before_late_outage("P4.6", |model, has_defect| {
        let sender = model.open_connection(3);
        model.submit_message(sender, Agreed, &["a"], false);
        model.push_item(sender, Item::End(End::Closed));
        let recovery_timeout_ns = model.scenario.recovery_timeout_ns;
        model.time_ns += recovery_timeout_ns / 2;
        model.start_fault(FaultKind::Pause, &[0]);
        model.end_fault(recovery_timeout_ns / 4);
        model.time_ns += if has_defect { recovery_timeout_ns } else { recovery_timeout_ns / 2 };
        model.start_fault(FaultKind::Pause, &[3]);
        model.end_fault(11 * SECOND_NS);
    });
    rejects_message_lost_at_client_exit_while_others_are_delivered("P4.6", |model, has_defect| {
        let sender = model.open_connection(3);
        model.submit_message(sender, Agreed, &["a"], false);
        model.push_item(sender, Item::End(End::Closed));
        let recovery_timeout_ns = model.scenario.recovery_timeout_ns;
        model.time_ns += recovery_timeout_ns / 2;
        model.start_fault(FaultKind::Pause, &[0]);
        model.end_fault(recovery_timeout_ns / 4);
        if has_defect {
            model.send_message(1, Agreed, &["a"]);
        }
        model.time_ns += recovery_timeout_ns / 2;
        model.start_fault(FaultKind::Pause, &[3]);
        model.end_fault(11 * SECOND_NS);
    });
    rejects_safe_message_lost_at_client_exit_while_other_safe_ones_are_delivered("P4.6", |model, has_defect| {
        let sender = model.open_connection(3);
        model.submit_message(sender, Safe, &["a"], false);
        model.submit_message(sender, Agreed, &["a"], false);
        model.push_item(sender, Item::End(End::Closed));
        let recovery_timeout_ns = model.scenario.recovery_timeout_ns;
        model.time_ns += recovery_timeout_ns / 2;
        model.start_fault(FaultKind::Pause, &[0]);
        model.end_fault(recovery_timeout_ns / 4);
        model.send_message(1, if has_defect { Safe } else { Agreed }, &["a"]);
        model.time_ns += recovery_timeout_ns / 2;
        model.start_fault(FaultKind::Pause, &[3]);
        model.end_fault(11 * SECOND_NS);
    });
    rejects_stop_notice_after_loss_in_partition("P4.6", |model, has_defect| {
        model.start_fault(FaultKind::Partition, &[0]);
        model.submit_message(0, Agreed, &["a"], false);
        model.start_fault(FaultKind::Stop, &[0]);
        model.time_ns += 10 * SECOND_NS;
        let reason = if has_defect { NoticeReason::DaemonStopped } else { NoticeReason::NoQuorum };
        model.end_daemon_connections(&[0], End::Notice(reason));
        model.order_daemon_views(0, ViewCause::DaemonFailed);
    });
    rejects_message_lost_at_cluster_stop("P4.6", |model, _| {
        let position = model.send_message(0, Agreed, &["a"]);
        stop_cluster(model, NoticeReason::DaemonStopped);
    } => remove_event_everywhere(model, position));
    rejects_notice_before_message_at_cluster_stop("P4.6", |model, _| {
        let position = model.send_message(0, Agreed, &["a"]);
        stop_cluster(model, NoticeReason::DaemonStopped);
    } => model.clients[1].remove_event(position));
    rejects_lost_quorum_at_cluster_stop("P4.6", |model, has_defect| {
        stop_cluster(model, if has_defect { NoticeReason::NoQuorum } else { NoticeReason::DaemonStopped });
    });

    rejects_refusal_without_overload("P5.1", |model, _| { model.submit_message(0, Agreed, &["a"], true); }
        => model.scenario.liveness_timeout_ns = Some(SECOND_NS));
    rejects_delivered_refused_message("P5.2", |model, _| {
        let message = model.submit_message(0, Agreed, &["a"], true);
    } => model.order_message(&message));
    rejects_gap_in_sends_of_crashed_sender("P5.3", |model, _| {
        let positions = [(); 2].map(|()| model.send_message(0, Agreed, &["a"]));
        model.submit_message(0, Agreed, &["a"], false);
        model.crash_daemon(0);
    } => remove_event_everywhere(model, positions[0]));

    rejects_close_without_notice("P6.1", |model, has_defect| {
        model.start_fault(FaultKind::Stop, &[0]);
        let end = if has_defect { End::ConnectionLost } else { End::Notice(NoticeReason::DaemonStopped) };
        model.end_connection(0, end, ViewCause::DaemonStopped);
    });
    rejects_close_without_notice_after_payload_loss("P6.1", |model, has_defect| {
        end_after_fault(model, FaultKind::PayloadLoss, if has_defect { End::ConnectionLost } else { REMOVAL_NOTICE });
    });
    rejects_close_without_notice_after_divergence("P6.1", |model, has_defect| {
        end_after_fault(model, FaultKind::Divergence, if has_defect { End::ConnectionLost } else { REMOVAL_NOTICE });
    });
    rejects_event_after_notice("P6.1", |model, _| {
        model.clients[0].is_slow_reader = true;
        model.send_message(1, Agreed, &["a"]);
        model.end_connection(0, End::Notice(NoticeReason::SlowReader), ViewCause::SlowReader);
        let item_count = model.clients[0].items.len();
    } => model.clients[0].items.swap(item_count - 2, item_count - 1));
    rejects_partial_message("P6.1", |model, has_defect| {
        model.end_connection(0, if has_defect { End::InvalidFrame } else { End::Closed }, ViewCause::Disconnect);
    });
    rejects_slow_reader_without_notice("P6.2", |model, has_defect| {
        model.clients[0].is_slow_reader = true;
        let end = if has_defect { End::ConnectionLost } else { End::Notice(NoticeReason::SlowReader) };
        model.end_connection(0, end, ViewCause::SlowReader);
    });
    rejects_unreported_permanent_pause("P6.3", |model, has_defect| {
        model.start_fault(FaultKind::Pause, &[0]);
        model.time_ns += 10 * SECOND_NS;
        let end = if has_defect { End::DrainTimeout } else { End::DaemonSilent };
        model.end_connection(0, end, ViewCause::DaemonFailed);
    });
    rejects_disconnect_of_fast_reader("P6.4", |model, has_defect| {
        model.clients[0].is_slow_reader = !has_defect;
        model.end_connection(0, End::Notice(NoticeReason::SlowReader), ViewCause::SlowReader);
    });
    rejects_disconnect_of_every_client("P6.4", |model, has_defect| {
        model.start_fault(FaultKind::Kill, if has_defect { &[4] } else { &[0, 3, 4] });
        model.end_daemon_connections(&[0, 1, 2], End::Notice(NoticeReason::NoQuorum));
    });

    rejects_safe_delivery_during_pause_of_daemon_without_member("P7.1", |model, has_defect| {
        send_safe_during_fault(model, FaultKind::Pause, 4, !has_defect);
    });
    rejects_safe_delivery_during_partition("P7.1", |model, has_defect| {
        send_safe_during_fault(model, FaultKind::Partition, 3, !has_defect);
    });
    rejects_safe_message_at_only_some_survivors("P7.3", |model, _| {
        let position = model.send_message(0, Safe, &["a"]);
        model.crash_daemon(0);
    } => model.clients[1].remove_event(position));
    rejects_safe_message_only_on_crashed_daemon("P7.4", |model, _| {
        let position = model.send_message(0, Safe, &["a"]);
        model.crash_daemon(0);
    } => model.clients[1..].iter_mut().for_each(|client| client.remove_event(position)));
    rejects_suspension_that_skips_a_group("P7.5", |model, has_defect| {
        model.join_group(0, DAEMON_GROUP);
        model.order_member_views(ViewCause::Suspended, |member| {
            if has_defect { member.name == "@daemon-2" } else { member.name.ends_with("@daemon-2") }
        });
        model.send_message(0, Safe, &["a"]);
    });

    rejects_view_overtaking_message("P8.1", |model, _| {
        let positions = [model.send_message(0, Agreed, &["a"]), model.leave_group(1, "a")];
    } => model.clients[2].swap_events(positions[0], positions[1]));
    rejects_different_views_with_one_id("P8.2", |model, _| { let position = model.leave_group(1, "a"); }
        => model.clients[2].get_view_mut(position).changed[0].id -= 1);
    rejects_incomplete_snapshot("P8.2", |model, _| { let client = model.open_member(3, &["a"]); }
        => model.clients[client].get_view_mut(model.position).snapshot.remove(0));
    rejects_snapshot_that_omits_every_other_member("P8.2", |model, _| {
        model.join_group(0, "b");
        let position = model.join_group(1, "b");
    } => { model.clients[0].remove_event(position); model.clients[1].get_view_mut(position).snapshot.remove(0) });
    rejects_missing_view("P8.3", |model, _| { model.open_member(3, &["a"]); }
        => model.clients[0].remove_event(model.position));
    rejects_view_after_own_leave("P8.4", |model, _| {
        model.leave_group(1, "a");
        let position = model.leave_group(2, "a");
    } => copy_event(model, position, 0, 1));
    rejects_ignored_join("P8.4", |model, has_defect| {
        model.push_item(0, Item::Join("b".into()));
        if !has_defect { model.push_item(0, Item::JoinRefusal("b".into())) };
    });
    rejects_view_for_duplicate_join("P8.4", |model, _| { model.join_group(0, "a"); }
        => model.order_view("a", ViewCause::Join, vec![model.get_member(0)]));
    rejects_missing_removal("P8.5", |model, _| { model.end_connection(0, End::Closed, ViewCause::Disconnect); }
        => remove_event_everywhere(model, model.position));
    rejects_missing_removal_of_member_known_only_from_snapshot("P8.5", |model, has_defect| {
        model.join_group(0, "b");
        model.start_fault(FaultKind::Kill, &[0]);
        model.end_daemon_connections(&[0], End::ConnectionLost);
        model.join_group(1, "b");
        model.order_daemon_views(0, ViewCause::DaemonFailed);
        if has_defect { remove_event_everywhere(model, model.position) };
    });
    rejects_second_removal("P8.5", |model, _| { model.end_connection(0, End::Closed, ViewCause::Disconnect); }
        => model.order_view("a", ViewCause::Disconnect, vec![model.get_member(0)]));
    rejects_wrong_removal_cause("P8.5", |model, has_defect| {
        model.end_connection(0, End::Closed, if has_defect { ViewCause::DaemonFailed } else { ViewCause::Disconnect });
    });
    rejects_removal_of_open_connection("P8.5", |model, _| {}
        => model.order_view("a", ViewCause::SlowReader, vec![model.get_member(0)]));
    rejects_message_after_removal("P8.5", |model, has_defect| {
        let message = model.submit_message(0, Agreed, &["a"], false);
        model.push_item(0, Item::End(End::Closed));
        let order_removal = |model: &mut Model| model.order_view("a", ViewCause::Disconnect, vec![model.get_member(0)]);
        run_steps(model, has_defect, |model| model.order_message(&message), order_removal);
    });

    rejects_survivor_of_crash("P9.1", |model, has_defect| {
        model.start_fault(FaultKind::Kill, &[if has_defect { 0 } else { 4 }]);
    });
    rejects_earlier_message_at_new_connection("P9.1", |model, _| {
        let position = model.send_message(0, Agreed, &["a"]);
        let client = model.open_connection(3);
    } => copy_event(model, position, 0, client));
    rejects_reused_connection_id("P9.3", |model, _| { let client = model.open_connection(3); }
        => model.clients[client].id = model.clients[0].id);
    rejects_reused_position("P9.3", |model, _| {
        let positions = [model.join_group(0, "b"), model.send_message(1, Agreed, &[&model.format_direct_address(2)])];
    } => model.map_positions(|position| if position == positions[1] { positions[0] } else { position }));
    rejects_message_from_previous_generation("P9.3", |model, _| {
        let message = model.submit_message(0, Agreed, &["a"], false);
        model.start_fault(FaultKind::Kill, &[0, 1, 2]);
        model.end_daemon_connections(&[0, 1, 2], End::ConnectionLost);
        model.start_generation();
        model.open_member(3, &["a"]);
    } => model.order_message(&message));

    rejects_ordering_on_both_sides_of_partition("P10.1", |model, has_defect| {
        model.start_fault(FaultKind::Partition, &[2]);
        model.send_message(0, Agreed, &["a"]);
        let message = model.submit_message(2, Agreed, &["a"], false);
        run_steps(model, has_defect, |model| model.end_fault(SECOND_NS), |model| model.order_message(&message));
    });
    rejects_concurrent_generations("P10.1", |model, has_defect| {
        alternate_generations(model, if has_defect { SECOND_NS } else { 0 }, None);
    });
    rejects_return_to_generation_before_restart("P10.1", |model, has_defect| {
        let restart_ns = if has_defect { 3 * SECOND_NS / 2 } else { SECOND_NS / 2 };
        alternate_generations(model, SECOND_NS, Some(restart_ns));
    });
    rejects_survivors_in_two_generations("P10.1", |model, has_defect| {
        if has_defect { model.start_generation() };
        model.open_member(3, &["a"]);
    });
    rejects_disconnect_after_short_pause("P10.2", |model, has_defect| {
        model.start_fault(FaultKind::Pause, &[0]);
        model.end_fault(if has_defect { 2 } else { 11 } * SECOND_NS);
        model.end_connection(0, End::Notice(NoticeReason::DaemonRemoved), ViewCause::DaemonFailed);
    });
    rejects_disconnect_for_retention_overflow_of_another_daemon("P10.2", |model, has_defect| {
        pause_daemon(model, 0, 0);
        let daemon_names = vec![format_daemon_name(usize::from(has_defect))];
        model.scenario.retention_overflows.push(RetentionOverflow { daemon_names, period_ns: 0..model.time_ns });
        model.end_connection(0, REMOVAL_NOTICE, ViewCause::DaemonFailed);
    });
    rejects_disconnect_long_after_outage("P10.2", |model, has_defect| {
        model.start_fault(FaultKind::Degraded, &[0]);
        model.end_fault(11 * SECOND_NS);
        model.time_ns += if has_defect { 23 } else { 21 } * SECOND_NS;
        model.end_connection(0, REMOVAL_NOTICE, ViewCause::DaemonFailed);
    });
    rejects_disconnect_early_in_long_partition("P10.2", |model, has_defect| {
        model.start_fault(FaultKind::Partition, &[0]);
        model.time_ns += if has_defect { 5 } else { 10 } * SECOND_NS;
        model.end_connection(0, End::Notice(NoticeReason::NoQuorum), ViewCause::DaemonFailed);
    });
    rejects_disconnect_after_long_mild_fault("P10.2", |model, has_defect| {
        model.start_fault(if has_defect { FaultKind::MildlyDegraded } else { FaultKind::Degraded }, &[0]);
        model.time_ns += 10 * SECOND_NS;
        model.end_connection(0, End::Notice(NoticeReason::NoQuorum), ViewCause::DaemonFailed);
    });
    rejects_lost_quorum_after_payload_loss("P10.2", |model, has_defect| {
        let end = if has_defect { End::Notice(NoticeReason::NoQuorum) } else { REMOVAL_NOTICE };
        end_after_fault(model, FaultKind::PayloadLoss, end);
    });
    rejects_lost_generation_after_short_pause_of_majority("P10.2", |model, has_defect| {
        model.start_fault(FaultKind::Pause, &[0, 3, 4]);
        model.end_fault(if has_defect { 2 } else { 11 } * SECOND_NS);
        model.end_daemon_connections(&[0, 1, 2], End::Notice(NoticeReason::NoQuorum));
    });
    rejects_second_suspension("P10.3", |model, has_defect| {
        model.join_group(0, DAEMON_GROUP);
        pause_daemon(model, 2, if has_defect { 2 } else { 1 });
    });
    rejects_suspension_of_another_daemon("P10.3", |model, _| {
        model.join_group(0, DAEMON_GROUP);
        pause_daemon(model, 2, 1);
    } => model.order_daemon_views(3, ViewCause::Suspended));
    rejects_third_reformation("P10.3", |model, has_defect| {
        pause_daemon(model, 2, 1);
        model.scenario.reformation_count = Some(if has_defect { 3 } else { 2 });
    });
    rejects_drain_timeout("P10.4", |model, _| {} => model.push_item(0, Item::End(End::DrainTimeout)));
    rejects_stall_after_fault("P10.4", |model, has_defect| {
        model.scenario.liveness_timeout_ns = Some(SECOND_NS);
        let message = model.submit_message(0, Agreed, &["a"], false);
        pause_daemon(model, 2, 0);
        model.time_ns += if has_defect { 2 * SECOND_NS } else { 0 };
        model.order_message(&message);
    });
}

#[test]
fn names_connections_and_messages_of_cycle() {
    let mut model = Model::new();
    let members = send_to_overlapping_groups(&mut model, true);
    let mut cycle = model.check_history().summary.violations.remove(0);
    cycle.connection_ids.sort_unstable();
    assert_eq!(cycle.connection_ids, members.map(|member| model.clients[member].id));
    assert_eq!(cycle.messages.len(), 3);
}

#[test]
fn bounds_violation_list() {
    let mut model = Model::new();
    let client = model.open_member(0, &["a"]);
    for _ in 0..100 {
        let message = model.submit_message(client, Agreed, &["a"], true);
        model.order_message(&message);
    }
    let summary = model.check_history().summary;
    assert_eq!((summary.violation_count, summary.violations.len()), (100, 8));
}
