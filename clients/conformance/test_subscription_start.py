"""The cursor of a connection that subscribes from the past, after it has got a direct message."""

import ordercast
import pytest

from support import TIMEOUT
from test_resumption import receive_until, send_messages

pytestmark = pytest.mark.requires("resumption")


@pytest.mark.parametrize("is_oldest", [False, True])
@pytest.mark.parametrize("is_received_first", [False, True])
def test_earlier_direct_message_does_not_move_the_cursor_past_the_replay(
    cluster, connect_client, is_received_first, is_oldest
):
    """Bug 4021."""
    cursors = send_messages(cluster.socket_paths[0], [(["g"], payload) for payload in (b"1", b"2")])
    client = connect_client(cluster.socket_paths[0], name="reader")
    with ordercast.connect(cluster.socket_paths[0]) as sender:
        # The daemon writes the message to both recipients before it reads the subscription.
        sender.send([client.member["direct_address"], sender.member.direct_address], b"direct")
        sender.receive(TIMEOUT)
    if is_received_first:
        assert client.receive_payload() == b"direct"
    client.run_command("subscribe", start="oldest" if is_oldest else cursors[0], targets=["g"])
    if not is_received_first:
        assert client.receive_payload() == b"direct"
    assert client.run_command("get_last_cursor") == (None if is_oldest else cursors[0])
    receive_until(client, b"2")
    assert client.run_command("get_last_cursor") == cursors[1]
