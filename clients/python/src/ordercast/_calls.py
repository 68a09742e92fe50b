"""What the concurrent calls of one connection share: the order of their requests, and the recovery from an exception.

A signal handler can raise any exception at a function's entry, at the end of a loop's iteration, and after a call of C
code. It cannot separate two assignments, or an assignment from a following call of C code.
"""

from collections import OrderedDict
from collections.abc import Callable

from ._events import Refusal


class Call:
    """One call of a connection's method."""

    recovery: Callable[[BaseException], None] | None = None
    """Set while an exception would hide an effect from the caller. It must be idempotent."""
    error: BaseException


class Calls:
    """The base class of the schedulers. They run one step of one call at a time."""

    def __init__(self) -> None:
        self.current = Call()
        self.request_queue: OrderedDict[Call, None] = OrderedDict()
        """The calls that wait to write a request, oldest first. Only the first may write."""
        self.refusal: Refusal | None = None
        """Why the first of `request_queue` cannot write, which also refuses the others."""
        self._interrupted_calls: list[Call] = []

    def wake_waiters(self, is_ended: bool = False) -> None:
        """Resumes every waiting call, because the state has changed or the socket is about to close."""
        raise NotImplementedError

    def is_first_request(self) -> bool:
        """Whether no earlier call waits to write."""
        return not self.request_queue or next(iter(self.request_queue)) is self.current

    def enqueue_request(self) -> None:
        """Holds back later requests until `dequeue_request`, or the end of the current call."""
        self.request_queue[self.current] = None

    def dequeue_request(self, call: Call) -> None:
        if call in self.request_queue:
            if next(iter(self.request_queue)) is call:
                self.refusal = None
            del self.request_queue[call]
            if self.request_queue:
                self.wake_waiters()

    def set_refusal(self, refusal: Refusal | None) -> None:
        if refusal is not self.refusal:
            self.refusal = refusal
            self.wake_waiters()

    def _recover_calls(self) -> None:
        """Runs before each step too, because a second exception can interrupt a recovery."""
        while self._interrupted_calls:
            call = self._interrupted_calls[0]
            if call.recovery is not None:
                call.recovery(call.error)
                call.recovery = None
            self.dequeue_request(call)
            self.wake_waiters()
            del self._interrupted_calls[0]
