// Runs one connection for the conformance suite, whose README.md specifies the commands.
//
// Usage: conformance_driver c-socket|c-shared-memory

#include "support.h"
#include <json.h>
#include <string.h>

static const char *const STATUS_NAMES[ORDERCAST_ERROR_INTERNAL + 1] = {
    [ORDERCAST_ERROR_TIMEOUT] = "timeout",
    [ORDERCAST_ERROR_REFUSED] = "refused",
    [ORDERCAST_ERROR_SEND_DENIED] = "send_denied",
    [ORDERCAST_ERROR_SENDS_DENIED] = "send_denied",
    [ORDERCAST_ERROR_OUTCOME_UNKNOWN] = "outcome_unknown",
    [ORDERCAST_ERROR_INVALID_ARGUMENT] = "invalid_argument",
    [ORDERCAST_ERROR_CLOSING] = "closing",
    [ORDERCAST_ERROR_NOT_CONNECTED] = "not_connected",
    [ORDERCAST_ERROR_DISCONNECTED] = "disconnected",
    [ORDERCAST_ERROR_DAEMON_LOST] = "daemon_lost",
    [ORDERCAST_ERROR_DAEMON_SILENT] = "daemon_silent",
    [ORDERCAST_ERROR_CONNECT] = "connect",
    [ORDERCAST_ERROR_REJECTED] = "rejected",
};
// These follow the order of their enumerations.
static const char *const EVENT_NAMES[] = {"message",
                                          "view",
                                          "join_refused",
                                          "tail_marker",
                                          "subscribed",
                                          "unsubscribed",
                                          "subscription_refused",
                                          "progress",
                                          "history_unavailable",
                                          "connected",
                                          "connection_lost",
                                          "outcome_unknown",
                                          "connect_failed",
                                          "elected",
                                          "deposed"};
static const char *const CAUSE_NAMES[] = {"join",           "leave",         "disconnect", "slow_reader",
                                          "daemon_stopped", "daemon_failed", "suspended",  "resumed"};
static const char *const REFUSAL_NAMES[] = {"daemon_buffer_full", "send_window_full", "reconnecting"};
static const char *const HISTORY_GAP_NAMES[] = {"expired", "lost", "other_generation", "future_position"};
static const char *const JOIN_REFUSAL_NAMES[] = {"membership_limit", "invalid_group_name", "access_denied"};
static const char *const NOTICE_NAMES[] = {"slow_reader", "protocol_violation", "daemon_stopped", "daemon_removed",
                                           "no_quorum"};
static const char *const REJECT_NAMES[] = {"unsupported_version", "invalid_handshake", "invalid_name",   "name_in_use",
                                           "name_not_released",   "client_limit",      "resource_limit", "stopping"};
static const char HEX_DIGITS[] = "0123456789abcdef";

static ordercast_connection *connection;
static ordercast_transport transport;

static const char *get_text(json_object *command, const char *key) {
    return json_object_get_string(json_object_object_get(command, key));
}

static int get_milliseconds(json_object *command, const char *key) {
    return (int)(json_object_get_double(json_object_object_get(command, key)) * 1000 + 0.5);
}

static void add_text(json_object *object, const char *key, const char *text) {
    json_object_object_add(object, key, text == NULL ? NULL : json_object_new_string(text));
}

static void add_integer(json_object *object, const char *key, uint64_t value) {
    json_object_object_add(object, key, json_object_new_uint64(value));
}

static void add_boolean(json_object *object, const char *key, bool value) {
    json_object_object_add(object, key, json_object_new_boolean(value));
}

static void add_send_ids(json_object *object, const char *key, uint64_t first_id, uint64_t id_count) {
    json_object *array = json_object_new_array();
    for (uint64_t index = 0; index < id_count; index++) {
        json_object_array_add(array, json_object_new_uint64(first_id + index));
    }
    json_object_object_add(object, key, array);
}

static void add_prefix(json_object *object, ordercast_prefix prefix) {
    json_object *fields = json_object_new_object();
    add_text(fields, "prefix", prefix.text);
    add_integer(fields, "shard_index", prefix.shard_index);
    add_integer(fields, "shard_count", prefix.shard_count);
    json_object_object_add(object, "prefix", fields);
}

static ordercast_prefix parse_prefix(json_object *fields) {
    return (ordercast_prefix){get_text(fields, "prefix"),
                              (uint32_t)json_object_get_int(json_object_object_get(fields, "shard_index")),
                              (uint32_t)json_object_get_int(json_object_object_get(fields, "shard_count"))};
}

static json_object *format_error(ordercast_error error) {
    const char *const *reason_names = error.status == ORDERCAST_ERROR_REFUSED        ? REFUSAL_NAMES
                                      : error.status == ORDERCAST_ERROR_DISCONNECTED ? NOTICE_NAMES
                                      : error.status == ORDERCAST_ERROR_REJECTED     ? REJECT_NAMES
                                                                                     : NULL;
    json_object *object = json_object_new_object();
    add_text(object, "error", STATUS_NAMES[error.status] == NULL ? "other" : STATUS_NAMES[error.status]);
    add_text(object, "reason", reason_names == NULL ? NULL : reason_names[error.reason]);
    if (error.status == ORDERCAST_ERROR_OUTCOME_UNKNOWN) {
        add_send_ids(object, "reason", error.first_unknown_send_id, error.unknown_send_count);
    }
    add_text(object, "message", error.message.data);
    return object;
}

static json_object *format_member(const ordercast_member *member) {
    char direct_address[ORDERCAST_TEXT_BYTES];
    REQUIRE_OK(ordercast_format_direct_address(member, direct_address));
    json_object *object = json_object_new_object();
    add_integer(object, "connection_id", member->connection_id);
    add_text(object, "name", member->name.data);
    add_boolean(object, "is_suspended", member->is_suspended);
    add_text(object, "direct_address", direct_address);
    return object;
}

static json_object *format_members(const ordercast_member_list *list) {
    json_object *array = json_object_new_array();
    for (size_t index = 0; index < list->member_count; index++) {
        json_object_array_add(array, format_member(&list->members[index]));
    }
    return array;
}

static void add_cursor(json_object *object, ordercast_cursor cursor) {
    char text[ORDERCAST_TEXT_BYTES];
    REQUIRE_OK(ordercast_format_cursor(cursor, text));
    add_text(object, "cursor", text);
    add_integer(object, "position", cursor.position);
}

static void add_message(json_object *object, const ordercast_event *event) {
    add_cursor(object, event->cursor);
    add_boolean(object, "is_replayed", event->is_replayed);
    json_object_object_add(object, "sender", format_member(&event->member));
    add_text(object, "service", event->service == ORDERCAST_SAFE ? "safe" : "agreed");
    json_object *groups = json_object_new_array();
    for (size_t index = 0; index < event->group_count; index++) {
        json_object_array_add(groups, json_object_new_string(event->groups[index].data));
    }
    json_object_object_add(object, "groups", groups);
    char *text = calloc(2 * event->payload_bytes + 1, 1);
    for (size_t index = 0; index < event->payload_bytes; index++) {
        text[2 * index] = HEX_DIGITS[event->payload[index] >> 4];
        text[2 * index + 1] = HEX_DIGITS[event->payload[index] & 15];
    }
    add_text(object, "payload", text);
    free(text);
}

static json_object *format_event(const ordercast_event *event) {
    json_object *object = json_object_new_object();
    add_text(object, "type", EVENT_NAMES[event->event_type]);
    switch (event->event_type) {
    case ORDERCAST_EVENT_MESSAGE:
        add_message(object, event);
        break;
    case ORDERCAST_EVENT_VIEW:
        add_cursor(object, event->cursor);
        add_integer(object, "generation", event->cursor.generation);
        add_text(object, "cause", CAUSE_NAMES[event->view_cause]);
        add_text(object, "group", event->name.data);
        json_object_object_add(object, "changed", format_members(&event->changed));
        json_object_object_add(object, "snapshot", format_members(&event->snapshot));
        break;
    case ORDERCAST_EVENT_JOIN_REFUSED:
        add_text(object, "group", event->name.data);
        add_text(object, "reason", JOIN_REFUSAL_NAMES[event->join_refusal]);
        break;
    case ORDERCAST_EVENT_TAIL_MARKER:
        break;
    case ORDERCAST_EVENT_SUBSCRIBED:
    case ORDERCAST_EVENT_UNSUBSCRIBED:
        add_prefix(object, event->prefix);
        add_integer(object, "position", event->subscription_position);
        break;
    case ORDERCAST_EVENT_SUBSCRIPTION_REFUSED:
        add_prefix(object, event->prefix);
        add_text(object, "reason", JOIN_REFUSAL_NAMES[event->join_refusal]);
        break;
    case ORDERCAST_EVENT_PROGRESS:
        add_cursor(object, event->cursor);
        add_boolean(object, "is_replaying", event->is_replaying);
        break;
    case ORDERCAST_EVENT_HISTORY_UNAVAILABLE:
        add_text(object, "reason", HISTORY_GAP_NAMES[event->history_gap]);
        break;
    case ORDERCAST_EVENT_OUTCOME_UNKNOWN:
        add_send_ids(object, "unknown_sends", event->first_unknown_send_id, event->unknown_send_count);
        break;
    case ORDERCAST_EVENT_CONNECTED:
        json_object_object_add(object, "member", format_member(&event->member));
        break;
    case ORDERCAST_EVENT_CONNECTION_LOST:
        add_send_ids(object, "unknown_sends", event->first_unknown_send_id, event->unknown_send_count);
        // fall through
    case ORDERCAST_EVENT_CONNECT_FAILED:
        json_object_object_add(object, "cause", format_error(event->error));
        break;
    case ORDERCAST_EVENT_ELECTED:
    case ORDERCAST_EVENT_DEPOSED:
        add_text(object, "election", event->name.data);
        add_integer(object, "token", event->token);
        break;
    }
    return object;
}

static ordercast_status open_connection(json_object *command, bool is_reconnecting, json_object **result) {
    ordercast_options *options = ordercast_create_options();
    json_object *limit_bytes = json_object_object_get(command, "receive_limit_bytes");
    json_object *receives_own_messages = json_object_object_get(command, "receive_own_messages");
    const char *name = get_text(command, "name"), *socket_path = get_text(command, "socket_path");
    REQUIRE_OK(ordercast_set_transport(options, transport));
    if (socket_path != NULL) {
        REQUIRE_OK(ordercast_set_socket_path(options, socket_path));
    }
    REQUIRE_OK(ordercast_set_own_messages(options, json_object_get_boolean(receives_own_messages)));
    REQUIRE_OK(ordercast_set_resume(options, json_object_get_boolean(json_object_object_get(command, "resume"))));
    if (limit_bytes != NULL) {
        REQUIRE_OK(ordercast_set_receive_limit_bytes(options, json_object_get_uint64(limit_bytes)));
    }
    ordercast_status status = name == NULL ? ORDERCAST_OK : ordercast_set_name(options, name);
    if (status == ORDERCAST_OK) {
        status = (is_reconnecting ? ordercast_create_reconnecting_connection : ordercast_connect)(options, &connection);
    }
    ordercast_free_options(options);
    if (status == ORDERCAST_OK && !is_reconnecting) {
        ordercast_member_list *list;
        REQUIRE_OK(ordercast_get_own_member(connection, &list));
        *result = format_member(&list->members[0]);
        ordercast_free_members(list);
    }
    return status;
}

static int decode_hex_digit(char digit) {
    return digit <= '9' ? digit - '0' : digit - 'a' + 10;
}

static ordercast_status send_message(json_object *command, json_object **result) {
    json_object *group_array = json_object_object_get(command, "groups");
    const char *text = get_text(command, "payload");
    size_t group_count = json_object_array_length(group_array), payload_bytes = strlen(text) / 2;
    const char **groups = calloc(group_count, sizeof *groups);
    uint8_t *payload = malloc(payload_bytes);
    for (size_t index = 0; index < group_count; index++) {
        groups[index] = json_object_get_string(json_object_array_get_idx(group_array, index));
    }
    for (size_t index = 0; index < payload_bytes; index++) {
        payload[index] = (uint8_t)(decode_hex_digit(text[2 * index]) << 4 | decode_hex_digit(text[2 * index + 1]));
    }
    ordercast_service service = strcmp(get_text(command, "service"), "safe") == 0 ? ORDERCAST_SAFE : ORDERCAST_AGREED;
    int timeout_ms = get_milliseconds(command, "timeout");
    uint64_t send_id = 0;
    ordercast_status status =
        ordercast_send(connection, service, groups, group_count, payload, payload_bytes, timeout_ms, &send_id);
    *result = json_object_new_uint64(send_id);
    free(groups);
    free(payload);
    return status;
}

static ordercast_status subscribe_to_targets(json_object *command) {
    const char *text = get_text(command, "start");
    ordercast_start start = strcmp(text, "now") == 0      ? ORDERCAST_START_NOW
                            : strcmp(text, "oldest") == 0 ? ORDERCAST_START_OLDEST
                                                          : ORDERCAST_START_AFTER;
    ordercast_cursor cursor = {0};
    ordercast_status status = start == ORDERCAST_START_AFTER ? ordercast_parse_cursor(text, &cursor) : ORDERCAST_OK;
    json_object *targets = json_object_object_get(command, "targets");
    size_t target_count = json_object_array_length(targets), group_count = 0, prefix_count = 0;
    const char **groups = calloc(target_count, sizeof *groups);
    ordercast_prefix *prefixes = calloc(target_count, sizeof *prefixes);
    for (size_t index = 0; index < target_count; index++) {
        json_object *target = json_object_array_get_idx(targets, index);
        if (json_object_is_type(target, json_type_string)) {
            groups[group_count++] = json_object_get_string(target);
        } else {
            prefixes[prefix_count++] = parse_prefix(target);
        }
    }
    if (status == ORDERCAST_OK) {
        status = ordercast_subscribe(connection, start, &cursor, groups, group_count, prefixes, prefix_count, -1);
    }
    free(groups);
    free(prefixes);
    return status;
}

static ordercast_status get_last_cursor(json_object **result) {
    ordercast_cursor cursor;
    bool has_cursor;
    ordercast_status status = ordercast_get_last_cursor(connection, &cursor, &has_cursor);
    if (has_cursor) {
        char text[ORDERCAST_TEXT_BYTES];
        REQUIRE_OK(ordercast_format_cursor(cursor, text));
        *result = json_object_new_string(text);
    }
    return status;
}

static ordercast_status run_command(json_object *command, json_object **result) {
    const char *verb = get_text(command, "command"), *group = get_text(command, "group");
    const char *name = get_text(command, "name");
    int timeout_ms = get_milliseconds(command, "timeout");
    ordercast_status status;
    if (strcmp(verb, "connect") == 0 || strcmp(verb, "open") == 0) {
        status = open_connection(command, strcmp(verb, "open") == 0, result);
    } else if (strcmp(verb, "send") == 0) {
        status = send_message(command, result);
    } else if (strcmp(verb, "join") == 0) {
        status = ordercast_join(connection, group, -1);
    } else if (strcmp(verb, "leave") == 0) {
        status = ordercast_leave(connection, group, -1);
    } else if (strcmp(verb, "subscribe") == 0) {
        status = subscribe_to_targets(command);
    } else if (strcmp(verb, "unsubscribe") == 0) {
        ordercast_prefix prefix = parse_prefix(json_object_object_get(command, "prefix"));
        status = ordercast_unsubscribe(connection, &prefix, -1);
    } else if (strcmp(verb, "get_last_cursor") == 0) {
        status = get_last_cursor(result);
    } else if (strcmp(verb, "flush") == 0) {
        status = ordercast_flush(connection, timeout_ms);
    } else if (strcmp(verb, "close") == 0) {
        status = ordercast_close(connection, timeout_ms);
        connection = NULL;
    } else if (strcmp(verb, "receive") == 0) {
        ordercast_event *event;
        status = ordercast_receive(connection, timeout_ms, &event);
        *result = event == NULL ? NULL : format_event(event);
        ordercast_free_event(event);
    } else if (strcmp(verb, "get_members") == 0) {
        ordercast_member_list *list;
        status = ordercast_get_members(connection, group, &list);
        *result = list == NULL || list->member_count == 0 ? NULL : format_members(list);
        ordercast_free_members(list);
    } else if (strcmp(verb, "set_socket_variable") == 0) {
        REQUIRE(setenv("ORDERCAST_SOCKET", get_text(command, "socket_path"), 1) == 0);
        status = ORDERCAST_OK;
    } else if (strcmp(verb, "join_election") == 0) {
        status = ordercast_join_election(connection, name, (uint32_t)get_milliseconds(command, "lease"), -1);
    } else if (strcmp(verb, "leave_election") == 0) {
        status = ordercast_leave_election(connection, name, -1);
    } else {
        REQUIRE(strcmp(verb, "get_fencing_token") == 0);
        uint64_t token;
        status = ordercast_get_fencing_token(connection, name, &token);
        *result = token == 0 ? NULL : json_object_new_uint64(token);
    }
    return status;
}

int main(int argument_count, char **arguments) {
    REQUIRE(argument_count == 2);
    transport = strcmp(arguments[1], "c-socket") == 0 ? ORDERCAST_TRANSPORT_SOCKET : ORDERCAST_TRANSPORT_SHARED_MEMORY;
    char *line = NULL;
    size_t capacity_bytes = 0;
    while (getline(&line, &capacity_bytes, stdin) > 0) {
        json_object *command = json_tokener_parse(line), *result = NULL, *reply;
        REQUIRE(command != NULL);
        if (run_command(command, &result) == ORDERCAST_OK) {
            reply = json_object_new_object();
            json_object_object_add(reply, "result", result);
        } else {
            reply = format_error(ordercast_get_last_error());
            json_object_put(result);
        }
        puts(json_object_to_json_string_ext(reply, JSON_C_TO_STRING_PLAIN));
        fflush(stdout);
        json_object_put(reply);
        json_object_put(command);
    }
    free(line);
}
