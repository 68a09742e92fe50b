// Package ordercast is the Go client of Ordercast: ordered, reliable group messaging.
//
// A [Connection] to the local daemon sends messages to groups and receives one ordered stream of events. It never
// reconnects: after its last event, every Receive returns the error that ended it. A [ReconnectingConnection]
// reconnects, reports each gap, and takes part in leader elections. With [WithResume], it misses no message and sends
// none twice.
//
// Both are safe for concurrent use. Requests take effect in call order, even if they wait. A connection reads its
// socket only during its calls, so a member of a group must keep calling Receive, and the daemon disconnects one whose
// unread events exceed its receive limit.
//
// A call that waits returns the error of its context once that is done, and the connection stays usable.
package ordercast
