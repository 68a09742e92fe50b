"""The open bugs of a resuming client with many unread events, as expected failures."""

import ordercast
import pytest

from support import TIMEOUT, ClientError
from test_resumption import list_messages, open_resuming_client, receive_until, send_messages

pytestmark = pytest.mark.requires("resumption")


def test_worker_flushes_its_first_result_in_a_long_replay(start_cluster, connect_client, features, request):
    """Bugs 2600, 2702, 3101 and 3102: a call that waits for a credit reads the replay into a full buffer."""
    (socket_path,) = start_cluster().socket_paths
    send_messages(socket_path, [(["jobs"], bytes(20_000))] * 300)
    worker = open_resuming_client(connect_client, socket_path, ["jobs"], "oldest", receive_limit_bytes=64 << 10)
    worker.receive_type("message")
    worker.send(["results"], b"")
    reason = "bug 2600: the daemon sends events that the library has no space for"
    request.applymarker(pytest.mark.xfail("socket" in features, raises=ClientError, strict=True, reason=reason))
    worker.flush()


@pytest.mark.requires("socket")
def test_ordered_leave_survives_a_crash_that_discards_its_view(cluster, connect_client, features, request):
    client = open_resuming_client(connect_client, cluster.socket_paths[0], ["g", "left"])
    client.send(["g"], b"start")
    receive_until(client, b"start")
    # They exceed what a library reads ahead, so the later view stays in the daemon.
    send_messages(cluster.socket_paths[0], [(["g"], bytes(100_000))] * 65)
    with ordercast.connect(cluster.socket_paths[1]) as observer:
        observer.join("left")
        observer.receive(TIMEOUT)
        client.run_command("leave", group="left")
        while observer.receive(TIMEOUT).cause is not ordercast.ViewCause.LEAVE:
            pass
    cluster.kill_daemon(0)
    send_messages(cluster.socket_paths[1], [(["left"], b"after the leave"), (["g"], b"end")])
    cluster.restart_daemon(0)
    payloads = [payload for payload, _ in list_messages(receive_until(client, b"end"))]
    # For a library that reads in the background, the daemon sometimes enlarges the socket enough for the view.
    reason = "bug 3107: the next connection joins the group again"
    request.applymarker(pytest.mark.xfail(strict="read_ahead" not in features, reason=reason))
    assert [payload for payload in payloads if len(payload) < 100] == [b"end"]
