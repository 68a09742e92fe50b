//! Decodes what the first build with rolling upgrades sent outside the protocol core. Every later build must accept it,
//! so no command rewrites these samples. See `docs/internals/protocol-versions.md`.

use std::net::SocketAddr;

use crate::admin::StatusReport;
use crate::config::ClusterKey;
use crate::envelope::Opener;
use crate::survey::{Request, Response};

#[test]
fn stored_envelopes_open() {
    let [sender, recipient] = [1, 2].map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    let mut opener = Opener::new(vec![ClusterKey([1; 32])], recipient);
    let lines = include_str!("../fixtures/envelopes.txt").lines();
    let open_line = |line| opener.open_datagram(sender, &mut hex::decode(line).unwrap()).map(<[u8]>::to_vec);
    // The first is bound to its recipient.
    assert_eq!(Vec::from_iter(lines.map(open_line)), [Ok(b"plaintext".to_vec()), Ok(b"plaintext".to_vec())]);
}

#[test]
fn stored_survey_messages_decode() {
    let (requests, responses): (Vec<Request>, Vec<Response>) =
        serde_json::from_str(include_str!("../fixtures/surveys.json")).unwrap();
    assert_eq!((requests.len(), responses.len()), (4, 4));
}

#[test]
fn stored_status_counts_its_active_host() {
    let report: StatusReport = serde_json::from_str(include_str!("../fixtures/status.json")).unwrap();
    assert_eq!(report.status.count_active_hosts(), 1);
}
