use super::*;

fn build_peers(peer_count: u16) -> Vec<Peer> {
    (0..peer_count).map(|index| Peer { incarnation: index.into(), address: ([192, 0, 2, 1], index).into() }).collect()
}

#[test]
fn random_holder_is_any_holder_but_the_requester() {
    let peers = build_peers(4);
    for (holder_count, own_index, expected) in
        [(3, 1, [0, 2, 0]), (3, 3, [0, 1, 2]), (2, 0, [1, 1, 1]), (1, 0, [0, 0, 0])]
    {
        let select_holder = |number| select_random_holder(&peers[..holder_count], peers[own_index].address, number);
        assert_eq!([0, 1, 2].map(|number| select_holder(number).incarnation), expected);
    }
}
