// The C client of Ordercast: ordered, reliable group messaging.
//
// - A function that can fail returns an ordercast_status, and ordercast_get_last_error has the details.
// - A pointer argument must be valid and not NULL, unless its function allows NULL. Names are NUL-terminated UTF-8.
//   The library keeps no argument after the call.
// - timeout_ms is 0 for a call that must not wait, and negative for no timeout. A signal does not end a wait.
// - Threads can share a connection. Their requests are accepted in call order, so one that waits for flow control
//   delays or refuses the later ones. No other wait delays any call.
// - A child of fork can only close an inherited connection, which does not affect the parent.

#ifndef ORDERCAST_H
#define ORDERCAST_H

// Generated from crates/ffi by `clients/c/check generate_header`.

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

// A lease that outlasts a ring member's failure under load at the default suspicion_timeout. Any max_lease_ms allows it.
#define ORDERCAST_DEFAULT_LEASE_MS 900

// The largest payload of one message.
#define ORDERCAST_MAX_PAYLOAD_BYTES 1048576

// The most groups that one message can address. Each name has 1 to 255 bytes.
#define ORDERCAST_MAX_GROUPS_PER_SEND 64

// The size of a buffer that holds any direct address or cursor, with its NUL.
#define ORDERCAST_TEXT_BYTES 256

// The result of a call. After any error of a request, that request never takes effect.
typedef enum ordercast_status {
    ORDERCAST_OK,
    // The timeout has expired, or with a timeout of 0, the call would have to wait. The connection stays usable.
    ORDERCAST_ERROR_TIMEOUT,
    // Flow control has refused a request with a timeout of 0. The descriptor signals when to retry.
    ORDERCAST_ERROR_REFUSED,
    // From a receive: the access rules do not allow an accepted message, which reaches nobody. The connection stays usable.
    ORDERCAST_ERROR_SEND_DENIED,
    // There are denials that no receive has reported. Every other request is ordered.
    ORDERCAST_ERROR_SENDS_DENIED,
    // Replaces ORDERCAST_EVENT_OUTCOME_UNKNOWN if a send, a flush or a close comes first. The connection stays usable.
    ORDERCAST_ERROR_OUTCOME_UNKNOWN,
    // An argument is outside its limits. From a receive: a lease exceeds the cluster's max_lease_ms.
    ORDERCAST_ERROR_INVALID_ARGUMENT,
    // The call can only proceed after unread events. Receive them and retry.
    ORDERCAST_ERROR_RECEIVE_BUFFER_FULL,
    // The connection is ending. Receive the remaining events to obtain the cause.
    ORDERCAST_ERROR_CLOSING,
    // A reconnecting connection has no open connection. Receive until the next ORDERCAST_EVENT_CONNECTED.
    ORDERCAST_ERROR_NOT_CONNECTED,
    // The daemon's notice. The connection has ended, and its events have no gap, up to any tail marker.
    ORDERCAST_ERROR_DISCONNECTED,
    // The connection has ended without a notice: the daemon crashed or was killed.
    ORDERCAST_ERROR_DAEMON_LOST,
    // The library has ended the connection, because the daemon is paused or stuck.
    ORDERCAST_ERROR_DAEMON_SILENT,
    // The library has ended the connection, because it could not decode a frame.
    ORDERCAST_ERROR_PROTOCOL,
    // This process has inherited the connection through fork.
    ORDERCAST_ERROR_INHERITED_CONNECTION,
    // No daemon listens at the socket path.
    ORDERCAST_ERROR_CONNECT,
    // The daemon has not registered the connection.
    ORDERCAST_ERROR_REJECTED,
    // A system call has failed.
    ORDERCAST_ERROR_SYSTEM,
    // The library has a bug. The outcome of the call is unknown, and the connection can only be closed.
    ORDERCAST_ERROR_INTERNAL,
} ordercast_status;

// Each type names the fields of ordercast_event that it sets. The types from ORDERCAST_EVENT_CONNECTED on occur only on a
// reconnecting connection.
typedef enum ordercast_event_type {
    // A delivered message: cursor, member (the sender), service, groups, payload and is_replayed.
    ORDERCAST_EVENT_MESSAGE,
    // A change of one group's membership: cursor, name (the group), view_cause, changed and snapshot.
    ORDERCAST_EVENT_VIEW,
    // A join had no effect: name (the group) and join_refusal.
    ORDERCAST_EVENT_JOIN_REFUSED,
    // The gap-free events have ended, because the generation is lost. Only safe messages and the notice follow.
    ORDERCAST_EVENT_TAIL_MARKER,
    // The connection gets the messages of `prefix` after `subscription_position`.
    ORDERCAST_EVENT_SUBSCRIBED,
    // It gets no message of `prefix` after `subscription_position`.
    ORDERCAST_EVENT_UNSUBSCRIBED,
    // A subscription had no effect: prefix and join_refusal.
    ORDERCAST_EVENT_SUBSCRIPTION_REFUSED,
    // A connection that has subscribed has had every event up to a point: cursor and is_replaying.
    ORDERCAST_EVENT_PROGRESS,
    // The replay has ended, and messages can be missing from here: history_gap. The live events follow.
    ORDERCAST_EVENT_HISTORY_UNAVAILABLE,
    // A new connection is open: member. Each group starts again with the connection's own join view.
    ORDERCAST_EVENT_CONNECTED,
    // The connection has ended: error and the unknown sends. The application misses each group's events from here until
    // its next own join view. With ordercast_set_resume, it misses only views and direct messages, and no send is unknown.
    ORDERCAST_EVENT_CONNECTION_LOST,
    // A resuming connection does not resend the unknown sends, because the cluster does not know which it has ordered.
    ORDERCAST_EVENT_OUTCOME_UNKNOWN,
    // An attempt to connect has failed, for another reason than the previous one: error. The attempts continue.
    ORDERCAST_EVENT_CONNECT_FAILED,
    // This connection leads an election: name and token, which exceeds the fencing token of every earlier term.
    ORDERCAST_EVENT_ELECTED,
    // A term has ended: name and token. The connection remains a candidate, unless it has left the election.
    ORDERCAST_EVENT_DEPOSED,
} ordercast_event_type;

// The delivery guarantee of a message.
typedef enum ordercast_service {
    // Delivered in the one agreed order.
    ORDERCAST_AGREED,
    // Delivered in that order, and only after every active daemon holds the payload.
    ORDERCAST_SAFE,
} ordercast_service;

// What has happened to the changed members of a view.
typedef enum ordercast_view_cause {
    // They are added.
    ORDERCAST_CAUSE_JOIN,
    // They are removed on their request.
    ORDERCAST_CAUSE_LEAVE,
    // They are removed because their connection ended.
    ORDERCAST_CAUSE_DISCONNECT,
    // They are removed because their daemon ended the connection.
    ORDERCAST_CAUSE_SLOW_READER,
    // They are removed because their daemon stopped gracefully.
    ORDERCAST_CAUSE_DAEMON_STOPPED,
    // They are removed because their daemon crashed, restarted or stayed unreachable.
    ORDERCAST_CAUSE_DAEMON_FAILED,
    // They remain, but safe delivery does not wait for their daemon.
    ORDERCAST_CAUSE_SUSPENDED,
    // Their suspension has ended.
    ORDERCAST_CAUSE_RESUMED,
} ordercast_view_cause;

// Why a join or a subscription had no effect.
typedef enum ordercast_join_refusal {
    // It would exceed a limit of the daemon.
    ORDERCAST_JOIN_MEMBERSHIP_LIMIT,
    // Nobody can join the name.
    ORDERCAST_JOIN_INVALID_GROUP_NAME,
    // The access rules do not allow it.
    ORDERCAST_JOIN_ACCESS_DENIED,
} ordercast_join_refusal;

// Why a replay has ended early.
typedef enum ordercast_history_gap {
    // The messages are older than the history's limits of time or memory.
    ORDERCAST_HISTORY_EXPIRED,
    // Every replica that held some of them has failed.
    ORDERCAST_HISTORY_LOST,
    // The cursor is from another cluster, or from before a restart of this one.
    ORDERCAST_HISTORY_OTHER_GENERATION,
    // The cluster has not reached the cursor's position.
    ORDERCAST_HISTORY_FUTURE_POSITION,
} ordercast_history_gap;

// The carrier of a connection's frames.
typedef enum ordercast_transport {
    // Slower, but it passes no descriptors.
    ORDERCAST_TRANSPORT_SOCKET,
    // The default.
    ORDERCAST_TRANSPORT_SHARED_MEMORY,
} ordercast_transport;

// Where the messages of a subscription begin.
typedef enum ordercast_start {
    // With the live events.
    ORDERCAST_START_NOW,
    // After a cursor.
    ORDERCAST_START_AFTER,
    // With the oldest message of the history.
    ORDERCAST_START_OLDEST,
} ordercast_start;

// The reason of ORDERCAST_ERROR_REFUSED.
typedef enum ordercast_refusal {
    // The daemon's send buffer is full.
    ORDERCAST_REFUSAL_DAEMON_BUFFER_FULL,
    // The connection's unordered requests fill its send window.
    ORDERCAST_REFUSAL_SEND_WINDOW_FULL,
    // A resuming connection awaits its next connection, or the outcome of its earlier sends.
    ORDERCAST_REFUSAL_RECONNECTING,
} ordercast_refusal;

// The reason of ORDERCAST_ERROR_DISCONNECTED.
typedef enum ordercast_notice_reason {
    // Unread events exceeded the receive limit.
    ORDERCAST_NOTICE_SLOW_READER,
    // The client sent an invalid frame.
    ORDERCAST_NOTICE_PROTOCOL_VIOLATION,
    // The daemon stopped gracefully.
    ORDERCAST_NOTICE_DAEMON_STOPPED,
    // The cluster removed the daemon.
    ORDERCAST_NOTICE_DAEMON_REMOVED,
    // The daemon lost its quorum, or its generation has ended.
    ORDERCAST_NOTICE_NO_QUORUM,
} ordercast_notice_reason;

// The reason of ORDERCAST_ERROR_REJECTED.
typedef enum ordercast_reject_reason {
    // The daemon does not have client protocol 1.
    ORDERCAST_REJECT_UNSUPPORTED_VERSION,
    // The first frame was malformed or late.
    ORDERCAST_REJECT_INVALID_HANDSHAKE,
    // The client name is outside its limits.
    ORDERCAST_REJECT_INVALID_NAME,
    // An open connection to this daemon has the name.
    ORDERCAST_REJECT_NAME_IN_USE,
    // The name's previous connection has not yet left its groups.
    ORDERCAST_REJECT_NAME_NOT_RELEASED,
    // The daemon has max_client_count clients.
    ORDERCAST_REJECT_CLIENT_LIMIT,
    // The daemon has no descriptor or memory for the connection.
    ORDERCAST_REJECT_RESOURCE_LIMIT,
    // The daemon is stopping.
    ORDERCAST_REJECT_STOPPING,
} ordercast_reject_reason;

// A plain or a reconnecting connection to the local daemon.
typedef struct ordercast_connection ordercast_connection;

// The parameters of a new connection. One thread at a time may change them.
typedef struct ordercast_options ordercast_options;

// Identifies an event, even after a restart of the cluster.
typedef struct ordercast_cursor {
    // Identifies the order that `position` belongs to. It is constant for a connection.
    uint64_t generation;
    // An index in the agreed order. Positions increase but are not consecutive.
    uint64_t position;
} ordercast_cursor;

// UTF-8 text that the library owns. A NUL follows it, but the name of another client or its group can also contain one.
typedef struct ordercast_string {
    // Never NULL.
    const char *data;
    // Without the final NUL.
    size_t byte_count;
} ordercast_string;

// A connection, as other clients see it.
typedef struct ordercast_member {
    // Unique across connections, daemons and restarts.
    uint64_t connection_id;
    // CLIENT_NAME@DAEMON_NAME.
    struct ordercast_string name;
    // Whether the member's daemon is suspended. Always false for the sender of a message.
    bool is_suspended;
} ordercast_member;

// An array of members.
typedef struct ordercast_member_list {
    const struct ordercast_member *members;
    size_t member_count;
} ordercast_member_list;

// The details of an error. The fields that do not apply to its status are 0 or empty.
typedef struct ordercast_error {
    enum ordercast_status status;
    // An ordercast_refusal for ORDERCAST_ERROR_REFUSED, an ordercast_notice_reason for ORDERCAST_ERROR_DISCONNECTED, an
    // ordercast_reject_reason for ORDERCAST_ERROR_REJECTED, and an errno or 0 for ORDERCAST_ERROR_CONNECT and
    // ORDERCAST_ERROR_SYSTEM.
    int reason;
    // A description for people.
    struct ordercast_string message;
    // For ORDERCAST_ERROR_SEND_DENIED, the first destination that is not allowed.
    struct ordercast_string group;
    // For ORDERCAST_ERROR_SEND_DENIED, the number of messages that the connection has accepted before the denied one.
    uint64_t send_index;
    // For ORDERCAST_ERROR_SENDS_DENIED.
    uint64_t denial_count;
    // For ORDERCAST_ERROR_OUTCOME_UNKNOWN, as in ordercast_event.
    uint64_t first_unknown_send_id;
    uint64_t unknown_send_count;
} ordercast_error;

// The groups whose name starts with `text`, and whose name's CRC-32, modulo `shard_count`, is `shard_index`. All of them
// are shard 0 of 1. It never matches $daemons or a direct address.
typedef struct ordercast_prefix {
    // 0 to 255 bytes.
    const char *text;
    uint32_t shard_index;
    uint32_t shard_count;
} ordercast_prefix;

// An item of a connection's stream. The fields that its type does not set are 0 or empty. It and everything that it points
// to are valid until ordercast_free_event, even after ordercast_close. Later versions can append fields.
typedef struct ordercast_event {
    enum ordercast_event_type event_type;
    enum ordercast_service service;
    enum ordercast_view_cause view_cause;
    enum ordercast_join_refusal join_refusal;
    struct ordercast_cursor cursor;
    struct ordercast_member member;
    // All destinations that the sender named.
    const struct ordercast_string *groups;
    size_t group_count;
    // No NUL follows it.
    const uint8_t *payload;
    size_t payload_bytes;
    // Of a group or an election.
    struct ordercast_string name;
    // The members that `view_cause` applies to.
    struct ordercast_member_list changed;
    // In the connection's own join view, every member, oldest first. Otherwise empty.
    struct ordercast_member_list snapshot;
    struct ordercast_error error;
    // The ids of the sends of which only a prefix may be delivered start here. Every earlier send is ordered or denied.
    uint64_t first_unknown_send_id;
    uint64_t unknown_send_count;
    uint64_t token;
    struct ordercast_prefix prefix;
    // It is no valid cursor, because it can precede the report of a gap.
    uint64_t subscription_position;
    enum ordercast_history_gap history_gap;
    // Whether the message comes from the history.
    bool is_replayed;
    // Whether the replay continues.
    bool is_replaying;
} ordercast_event;

#ifdef __cplusplus
extern "C" {
#endif // __cplusplus

// Opens a plain connection, and stores it in `*connection`, or NULL after an error. `options` may be NULL.
//
// It never reconnects: after its last event, every receive returns the error that ended it.
enum ordercast_status ordercast_connect(const struct ordercast_options *options,
                                        struct ordercast_connection **connection);

// Like ordercast_connect, but returns at once, and the daemon need not be running.
//
// The connection connects, reconnects and rejoins its groups during its receives. Without ordercast_set_resume, it
// reports each gap as ORDERCAST_EVENT_CONNECTION_LOST, and never resends a message.
enum ordercast_status ordercast_create_reconnecting_connection(const struct ordercast_options *options,
                                                               struct ordercast_connection **connection);

// Waits until every accepted send has its position in the order, discarding events. Then it disconnects and frees
// `connection`, after a failure too. `connection` may be NULL, and no other thread may be using it.
//
// It fails if the outcome of a send is unknown or a denial is unreported, unless an earlier call has reported the
// connection's end.
enum ordercast_status ordercast_close(struct ordercast_connection *connection, int timeout_ms);

// Stores a descriptor for poll, select or epoll, which is the same until ordercast_close. Never read or close it.
//
// When it is readable, receive with a timeout of 0 until ORDERCAST_ERROR_TIMEOUT. Then retry a refused request or a flush.
enum ordercast_status ordercast_get_descriptor(const struct ordercast_connection *connection,
                                               int *descriptor);

// Waits for the next event, and stores it in `*event`, or NULL after an error. Free it with ordercast_free_event.
//
// A timeout or a denial leaves the connection usable. After the last event of a plain connection, the result is the
// error that ended it, such as ORDERCAST_ERROR_DISCONNECTED.
enum ordercast_status ordercast_receive(const struct ordercast_connection *connection,
                                        int timeout_ms,
                                        struct ordercast_event **event);

// Makes a reconnecting connection a candidate in the election `name`. `lease_ms` must not exceed the cluster's
// max_lease_ms. Only receives renew the lease, so a leader that stops receiving is replaced.
enum ordercast_status ordercast_join_election(const struct ordercast_connection *connection,
                                              const char *name,
                                              uint32_t lease_ms,
                                              int timeout_ms);

// Ends the candidacy and any term in the election `name`. A successor need not wait for the lease.
enum ordercast_status ordercast_leave_election(const struct ordercast_connection *connection,
                                               const char *name,
                                               int timeout_ms);

// Stores the fencing token if this connection leads the election `name` now, and otherwise 0, after an error too. It reads
// the clock, so it is correct even if ORDERCAST_EVENT_DEPOSED has not been received.
enum ordercast_status ordercast_get_fencing_token(const struct ordercast_connection *connection,
                                                  const char *name,
                                                  uint64_t *token);

// Returns the details of the calling thread's last error. Its strings are valid until that thread's next error.
struct ordercast_error ordercast_get_last_error(void);

// Frees a result of ordercast_receive, which may be NULL.
void ordercast_free_event(struct ordercast_event *event);

// Stores a list with this connection as its one member, or NULL after an error. Free it with ordercast_free_members.
enum ordercast_status ordercast_get_own_member(const struct ordercast_connection *connection,
                                               struct ordercast_member_list **list);

// Stores the members of `group` as of the last received event, ordered by connection id, or NULL after an error. The
// list is empty outside this connection's own join and leave views, and without view tracking. Free it with
// ordercast_free_members.
enum ordercast_status ordercast_get_members(const struct ordercast_connection *connection,
                                            const char *group,
                                            struct ordercast_member_list **list);

// Frees a result of ordercast_get_members or ordercast_get_own_member, which may be NULL.
void ordercast_free_members(struct ordercast_member_list *list);

// Writes the destination name that addresses only `member` to `buffer`, which must have ORDERCAST_TEXT_BYTES.
enum ordercast_status ordercast_format_direct_address(const struct ordercast_member *member, char *buffer);

// Returns the default parameters. Free them with ordercast_free_options.
struct ordercast_options *ordercast_create_options(void);

// Frees `options`, which may be NULL. The connections that were made with them stay open.
void ordercast_free_options(struct ordercast_options *options);

// Sets the daemon's socket. The default is the first that applies of $ORDERCAST_SOCKET, /run/ordercast/ordercast.sock if
// that directory exists, $XDG_RUNTIME_DIR/ordercast.sock and $HOME/.ordercast.sock.
enum ordercast_status ordercast_set_socket_path(struct ordercast_options *options,
                                                const char *socket_path);

// Sets the client name: 1 to 64 bytes without '@', unique among the daemon's open connections. By default it is generated.
enum ordercast_status ordercast_set_name(struct ordercast_options *options,
                                         const char *name);

// Sets the size of the unread events above which the daemon disconnects this client as a slow reader. The daemon chooses
// the default, and lowers a value above its max_receive_limit_bytes.
enum ordercast_status ordercast_set_receive_limit_bytes(struct ordercast_options *options,
                                                        size_t limit_bytes);

// Sets whether the connection receives the messages that it sends to its own groups. The default is true.
enum ordercast_status ordercast_set_own_messages(struct ordercast_options *options, bool is_enabled);

// Sets whether the library maintains ordercast_get_members, at the cost of one allocation for each member of each joined
// group. The default is true.
enum ordercast_status ordercast_set_view_tracking(struct ordercast_options *options,
                                                  bool is_enabled);

// Sets whether a reconnecting connection replays the messages that it has missed, and resends exactly once those that were
// not ordered. The default is false.
//
// With it, sends, flushes and ordercast_close connect too, so a program need not receive. Nothing resends in the background:
// flush before a long pause. Only ORDERCAST_EVENT_HISTORY_UNAVAILABLE and ORDERCAST_EVENT_OUTCOME_UNKNOWN report a loss.
enum ordercast_status ordercast_set_resume(struct ordercast_options *options,
                                           bool is_enabled);

// Sets an ordercast_transport.
enum ordercast_status ordercast_set_transport(struct ordercast_options *options, int transport);

// Sets how long one attempt to connect waits for the daemon. The default is 10 s.
enum ordercast_status ordercast_set_connect_timeout(struct ordercast_options *options, int timeout_ms);

// Sends `payload` once to each member of any of `groups`, with an ordercast_service. The sender need not be a member.
// The timeout applies while flow control refuses the message. `payload` may be NULL if `payload_bytes` is 0.
//
// ORDERCAST_OK means that the local daemon has the message: it is ordered after this connection's earlier requests, even
// if this process exits or the daemon stops gracefully. Unless `send_id` is NULL, `*send_id` is then the number of
// earlier accepted sends, across all reconnections. After any error, the message is never delivered.
enum ordercast_status ordercast_send(const struct ordercast_connection *connection,
                                     int service,
                                     const char *const *groups,
                                     size_t group_count,
                                     const void *payload,
                                     size_t payload_bytes,
                                     int timeout_ms,
                                     uint64_t *send_id);

// Requests membership of `group`, which starts with the connection's own join view. The timeout applies while flow
// control refuses the request. A reconnecting connection also joins the group on every later connection.
enum ordercast_status ordercast_join(const struct ordercast_connection *connection, const char *group, int timeout_ms);

// Requests the end of the membership of `group`, which ends with the connection's own leave view.
enum ordercast_status ordercast_leave(const struct ordercast_connection *connection, const char *group, int timeout_ms);

// Waits until every request that the current connection has accepted before this call has a position in the order.
// Events stay queued. With ordercast_set_resume, it covers the requests of earlier connections too.
//
// It fails if the connection has ended with a request whose outcome is unknown, and once with
// ORDERCAST_ERROR_SENDS_DENIED for the denials that no receive has reported.
enum ordercast_status ordercast_flush(const struct ordercast_connection *connection, int timeout_ms);

// Joins `groups` and subscribes to `prefixes`, from an ordercast_start. Only ORDERCAST_START_AFTER reads `cursor`, and an
// empty array may be NULL. The subscriber of a prefix is no member of its groups, and gets no views.
//
// With a start in the past, the messages since then precede the live events. If some are missing,
// ORDERCAST_EVENT_HISTORY_UNAVAILABLE follows the gap-free ones. Such a call must precede every other join. On a
// reconnecting connection it needs ordercast_set_resume, and must be the first call.
enum ordercast_status ordercast_subscribe(const struct ordercast_connection *connection,
                                          int start,
                                          const struct ordercast_cursor *cursor,
                                          const char *const *groups,
                                          size_t group_count,
                                          const struct ordercast_prefix *prefixes,
                                          size_t prefix_count,
                                          int timeout_ms);

// Requests the end of the subscription to `prefix`, which ends with ORDERCAST_EVENT_UNSUBSCRIBED.
enum ordercast_status ordercast_unsubscribe(const struct ordercast_connection *connection,
                                            const struct ordercast_prefix *prefix,
                                            int timeout_ms);

// Stores the cursor of the last received message, view or progress event, or before any, that of ORDERCAST_START_AFTER.
// A subscription after it continues this connection's messages with no gap and no overlap. Without one, and after an
// error, `*has_cursor` is false.
enum ordercast_status ordercast_get_last_cursor(const struct ordercast_connection *connection,
                                                struct ordercast_cursor *cursor,
                                                bool *has_cursor);

// Writes the text form of `cursor`, as in 000000000000b791-42, to `buffer`, which must have ORDERCAST_TEXT_BYTES.
enum ordercast_status ordercast_format_cursor(struct ordercast_cursor cursor, char *buffer);

// The inverse of ordercast_format_cursor. It ignores whitespace around `text`.
enum ordercast_status ordercast_parse_cursor(const char *text, struct ordercast_cursor *cursor);

#ifdef __cplusplus
}  // extern "C"
#endif  // __cplusplus

#endif  /* ORDERCAST_H */
