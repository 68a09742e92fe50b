use super::*;

const SMALL: &str = include_str!("../../../../workloads/small.toml");

pub fn load_small_workload(overrides: &[&str]) -> Result<Workload> {
    Workload::parse(SMALL, &overrides.iter().map(|text| text.parse()).collect::<Result<Vec<_>>>()?)
}

fn assert_error_contains(result: Result<Workload>, expected: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected), "{message:?} does not contain {expected:?}");
}

#[test]
fn every_bundled_workload_is_valid() {
    let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../workloads");
    let entries = [directory.join("faults"), directory].into_iter().flat_map(|path| path.read_dir().unwrap());
    let paths = entries.map(|entry| entry.unwrap().path()).filter(|path| path.extension() == Some("toml".as_ref()));
    let workloads: Vec<_> = paths.map(|path| Workload::load(&path, &[]).unwrap()).collect();
    assert!(workloads.len() > 8);
}

#[test]
fn example_in_the_format_description_is_valid() {
    let (_, text) = include_str!("../../../../workloads/FORMAT.md").split_once("```toml\n").unwrap();
    crate::plan::Plan::new(Workload::parse(text.split_once("```").unwrap().0, &[]).unwrap()).unwrap();
}

#[test]
fn byte_order_mark_and_crlf_change_nothing() {
    let text = format!("\u{feff}{}", SMALL.replace('\n', "\r\n"));
    assert_eq!(Workload::parse(&text, &[]).unwrap(), load_small_workload(&[]).unwrap());
}

#[test]
fn overrides_reach_nested_keys_and_array_elements() {
    let overrides = ["network.loss_percent=2", "group_class.depot.safe_share = 0.5", "fault.1.action=stop"];
    let workload = load_small_workload(&overrides).unwrap();
    assert_eq!(workload.network.loss_percent, 2.0);
    assert_eq!(workload.group_classes[1].safe_share, 0.5);
    assert_eq!(workload.faults[1].action, Action::Stop);
}

#[test]
fn errors_name_the_key() {
    assert_error_contains(Workload::parse(&SMALL.replace("jitter_us", "jitter_ms"), &[]), "jitter_ms");
    assert_error_contains(Workload::parse(&SMALL.replace("at_s = 11", "at_s = 110"), &[]), "fault.1: at_s is 110");
    for (change, expected) in [
        ("mesage_rate=1", "mesage_rate"),
        ("message_rate=fast", "message_rate"),
        ("message_rate=nan", "message_rate is NaN"),
        ("daemon_count=0", "daemon_count is 0"),
        ("client_count=10", "member_count.max is 60"),
        ("group_class.truck.traffic_share=0.5", "traffic_share"),
        ("group_class.van.safe_share=1", "\"van\""),
        ("slow_reader.0.class=van", "\"van\""),
        ("fault.0.action=loss", "requires loss_percent"),
        ("fault.0.target=previous", "previous"),
    ] {
        assert_error_contains(load_small_workload(&[change]), expected);
    }
}

#[test]
fn faults_are_expanded_in_time_order_up_to_the_duration() {
    let workload = load_small_workload(&["fault.0.repeat={count=5, interval_s=5}", "duration_s=15"]).unwrap();
    let start_times: Vec<_> = workload.expand_faults().iter().map(|fault| fault.at_s).collect();
    assert_eq!(start_times, [4.0, 9.0, 11.0, 14.0]);
}
