//! The rate of replays, and the transfer of their filters.

use ordercast_wire::request::Service;

use super::*;

const FEED: &str = "feed";

/// A cluster in which only one client, on a leaf, sends.
struct FeedCluster {
    cluster: HistoryCluster,
    sender: ConnectionIndex,
}

impl FeedCluster {
    fn start_cluster(parameters: Parameters) -> Self {
        let mut simulation = Simulation::form_cluster(parameters);
        simulation.wait_until("the followers are complete", 10 * SECOND, has_all_replicas);
        let host = simulation.cluster.list_hosts_with_role(Role::Leaf)[0];
        let sender = simulation.cluster.connect_client(host, "sender").unwrap();
        simulation.run_for(SECOND);
        let cursor = simulation.cluster.get_status(0).position;
        Self { cluster: HistoryCluster { simulation, cursor, reader_count: 0 }, sender }
    }

    /// Sends 400 kB/s to `group`.
    fn send_for(&mut self, group: &str, duration: Duration) {
        for _ in 0..duration.as_millis() / 5 {
            assert!(self.cluster.simulation.cluster.send_message(self.sender, Service::Agreed, &[group], 2000));
            self.cluster.simulation.run_for(5 * MILLISECOND);
        }
    }

    fn list_sent_bytes(&self) -> Vec<u64> {
        (0..18).map(|host| self.cluster.get_counters(host).history_sent_bytes).collect()
    }

    /// Replays [`FEED`] and `group_count` quiet groups on each of `hosts`, and returns the number of messages of each.
    fn replay_groups(&mut self, hosts: &[HostIndex], group_count: usize) -> Vec<usize> {
        let groups = Vec::from_iter((0..group_count).map(|index| format!("quiet/{index}")));
        let patterns = Vec::from_iter(groups.iter().map(String::as_str).chain([FEED]));
        let cursor = Some(self.cluster.cursor);
        let replays = Vec::from_iter(hosts.iter().map(|&host| self.cluster.start_replay(host, cursor, &patterns)));
        let results = self.cluster.wait_for_results(&replays);
        assert!(results.iter().all(|result| result.gap.is_none()), "{results:?}");
        results.iter().map(|result| result.message_count).collect()
    }
}

/// Bugs 2610, 3007 and 3008. Replays run during the raise of the version.
#[test]
fn all_holders_serve_one_senders_messages_from_version_9() {
    let mut parameters = build_follower_parameters();
    parameters.settings.protocol_version = 8;
    let mut feed = FeedCluster::start_cluster(parameters);
    let leaf = feed.cluster.list_hosts(Role::Leaf)[1];
    let count_sources = |feed: &mut FeedCluster| {
        let initial_bytes = feed.list_sent_bytes();
        assert_eq!(feed.replay_groups(&[leaf], 0), [200]);
        feed.list_sent_bytes().iter().zip(initial_bytes).filter(|&(&bytes, initial)| bytes - initial > 100_000).count()
    };
    feed.send_for(FEED, SECOND);
    assert_eq!(count_sources(&mut feed), 1);
    let mut replays = Vec::new();
    for host in 0..18 {
        replays.push(feed.cluster.start_replay(host, Some(feed.cluster.cursor), &[FEED]));
        let cluster = &mut feed.cluster.simulation.cluster;
        cluster.reload_settings(host, |config| config.settings.protocol_version = 9).unwrap();
    }
    let results = feed.cluster.wait_for_results(&replays);
    assert!(results.iter().all(|result| result.gap.is_none() && result.message_count == 200), "{results:?}");
    feed.cluster.simulation.wait_until("the version is raised", 5 * SECOND, |cluster| {
        cluster.get_status(leaf).settings.protocol_version == 9
    });
    assert_eq!(count_sources(&mut feed), COMMIT_COPIES);
    feed.cluster.simulation.finish_run();
}

/// Bugs 2608, 2610 and 3007. At this scale, the least rates of all holders together are below that of the feed.
#[test]
fn replay_catches_up_with_a_feed_above_the_least_rates() {
    let mut version_8_parameters = build_follower_parameters();
    version_8_parameters.settings.protocol_version = 8;
    for mut parameters in
        [build_follower_parameters(), version_8_parameters, disable_followers(build_ring_parameters(3, 1))]
    {
        parameters.tuning.history_scale_factor = 100;
        let mut feed = FeedCluster::start_cluster(parameters);
        let leaf = feed.cluster.list_hosts(Role::Leaf)[1];
        feed.send_for(FEED, 2 * SECOND);
        let replay = feed.cluster.start_replay(leaf, Some(feed.cluster.cursor), &[FEED]);
        feed.send_for(FEED, 6 * SECOND);
        assert_eq!(feed.cluster.simulation.cluster.get_replay_end(replay), Some(Ok(())));
        feed.cluster.simulation.finish_run();
    }
}

/// The open rest of bug 2610. At this scale, the holders serve 1.2 MB/s, which is a sixth of the feed's rate for each of
/// 18 daemons. So the last messages of a gap of 1 s expire before they are read. One daemon alone reads them in time.
#[test]
#[should_panic(expected = "gap: Some(Expired)")]
fn replays_of_one_feed_on_all_daemons_outrun_the_expiry() {
    let mut parameters = build_follower_parameters();
    (parameters.tuning.history_scale_factor, parameters.tuning.history_duration) = (20, 3 * SECOND);
    let mut feed = FeedCluster::start_cluster(parameters);
    feed.send_for(FEED, SECOND);
    let replay = feed.cluster.run_replay(0, Some(feed.cluster.cursor), &[FEED]);
    assert!(replay.gap.is_none() && replay.message_count == 200, "the replay of one daemon has failed");
    assert_eq!(feed.replay_groups(&Vec::from_iter(0..18), 0), [200; 18]);
    feed.cluster.simulation.finish_run();
}

/// Bugs 2611 and 3002.
#[test]
fn replay_of_many_groups_reads_only_their_messages() {
    let mut feed = FeedCluster::start_cluster(build_follower_parameters());
    feed.send_for("other", SECOND);
    feed.send_for(FEED, 50 * MILLISECOND);
    assert_eq!(feed.replay_groups(&feed.cluster.list_hosts(Role::Leaf)[1..2], 9000), [10]);
    let sent_bytes: u64 = feed.list_sent_bytes().iter().sum();
    assert!(sent_bytes < 40_000, "sent_bytes = {sent_bytes}");
    feed.cluster.simulation.finish_run();
}

/// Bug 2604.
#[test]
fn replay_of_many_groups_tolerates_loss() {
    let mut feed = FeedCluster::start_cluster(build_follower_parameters());
    feed.send_for(FEED, SECOND);
    let leaf = feed.cluster.list_hosts(Role::Leaf)[1];
    let rule = LinkRule::impair_outbound(&[leaf], Filter::All, Impairment::Loss(0.1));
    feed.cluster.simulation.cluster.inject_fault(Fault::Noise(vec![rule]));
    assert_eq!(feed.replay_groups(&[leaf], 8000), [200]);
    feed.cluster.simulation.finish_run();
}

/// At this scale, a source caches the filters of about five daemons.
#[test]
fn replays_wait_for_space_in_the_caches_of_filters() {
    let mut parameters = build_follower_parameters();
    parameters.tuning.history_scale_factor = 1000;
    let mut feed = FeedCluster::start_cluster(parameters);
    feed.send_for(FEED, 5 * MILLISECOND);
    assert_eq!(feed.replay_groups(&Vec::from_iter(0..10), 400), [1; 10]);
    feed.cluster.simulation.finish_run();
}

/// Bug 4180. No stored span starts between the last lost message and the crashes.
#[test]
fn oldest_position_is_that_of_the_last_lost_message() {
    let mut feed = FeedCluster::start_cluster(build_follower_parameters());
    feed.send_for(FEED, 100 * MILLISECOND);
    let cluster = &mut feed.cluster;
    let holders = Vec::from_iter((0..18).filter(|&host| cluster.get_counters(host).history_bytes > 40_000));
    let holders = Vec::from_iter(holders.into_iter().filter(|host| cluster.list_hosts(Role::Replica).contains(host)));
    assert_eq!(holders.len(), COMMIT_COPIES);
    for _ in 0..20 {
        assert!(cluster.simulation.cluster.send_message(feed.sender, Service::Safe, &[FEED], 100));
        cluster.simulation.run_for(20 * MILLISECOND);
    }
    holders.iter().for_each(|&host| cluster.crash_daemons(&[host]));
    let result = cluster.run_replay(cluster.list_hosts(Role::RingMember)[0], None, &[FEED]);
    assert_eq!((result.gap, result.message_count), (None, 20));
    feed.cluster.simulation.finish_run();
}
