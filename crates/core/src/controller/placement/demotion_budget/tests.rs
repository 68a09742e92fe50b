//! Drives the budget for `transcripts/demotion_budget`. A follower's name is its slot.
//!
//! | Command | Effect |
//! | --- | --- |
//! | `replicas COUNT MIN_COUNT` | Sets the number of replicas, and the number that no slow follower may undercut |
//! | `catch_ups COUNT MAX_COUNT` | Sets the number of daemons that are catching up, and its limit |
//! | `request SLOT REASON LAG_MS MOVED_COUNT` | Adds a candidate, which is repeated until its demotion |
//! | `poll` | Prints the grants |
//! | `apply` | Demotes the followers of the last `poll`. The daemons that they have served start to catch up |
//! | `wait MS` | Advances the clock |
//! | `reform` | Begins an epoch, which loses the records of the last `poll` |

use std::time::Duration;

use super::{Candidate, Capacity, DemotionBudget};
use crate::format::record::Attachment;
use crate::format::status::DemotionReason;
use crate::transcript::{Environment, Interpreter, check_transcripts};

#[derive(Default)]
struct Leader {
    environment: Environment,
    budget: DemotionBudget,
    capacity: Capacity,
    candidates: Vec<Candidate>,
    grants: Vec<Candidate>,
}

fn parse_reason(name: &str) -> DemotionReason {
    use DemotionReason::{Lagging, Slow, Surplus, Unresponsive};
    [Slow, Lagging, Unresponsive, Surplus].into_iter().find(|reason| format!("{reason:?}") == name).unwrap()
}

impl Interpreter for Leader {
    fn run_command(&mut self, words: &[&str]) -> Vec<String> {
        let parse_count = |index: usize| words[index].parse::<usize>().unwrap();
        let parse_duration = |index| Duration::from_millis(parse_count(index) as u64);
        let capacity = &mut self.capacity;
        match words[0] {
            "replicas" => (capacity.replica_count, capacity.min_replica_count) = (parse_count(1), parse_count(2)),
            "catch_ups" => (capacity.catch_up_count, capacity.max_catch_up_count) = (parse_count(1), parse_count(2)),
            "request" => self.candidates.push(Candidate {
                attachment: Attachment { slot: words[1].parse().unwrap(), number: 1 },
                reason: parse_reason(words[2]),
                lag: parse_duration(3),
                moved_count: parse_count(4),
            }),
            "poll" => return vec![self.poll_budget()],
            "apply" => {
                for grant in std::mem::take(&mut self.grants) {
                    self.candidates.retain(|candidate| candidate.attachment != grant.attachment);
                    capacity.replica_count -= 1;
                    capacity.catch_up_count += grant.moved_count - 1;
                }
                return vec![format!("{} replicas, {} catch-ups", capacity.replica_count, capacity.catch_up_count)];
            }
            "wait" => self.environment.now = self.environment.now + parse_duration(1),
            "reform" => self.budget.begin_epoch(),
            _ => panic!("unknown command {words:?}"),
        }
        Vec::new()
    }
}

impl Leader {
    fn poll_budget(&mut self) -> String {
        let is_follower = |attachment| self.candidates.iter().any(|candidate| candidate.attachment == attachment);
        let context = self.environment.create_context();
        self.grants = self.budget.poll_grants(&context, self.capacity, self.candidates.clone(), is_follower).to_vec();
        let grants = self.grants.iter().map(|grant| format!("{} ({:?})", grant.attachment.slot, grant.reason));
        format!("grants: [{}]", Vec::from_iter(grants).join(", "))
    }
}

#[test]
fn transcripts_match() {
    check_transcripts::<Leader>("demotion_budget");
}
