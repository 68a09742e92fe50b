// Times one operation, and prints the seconds. See "Interfaces" in docs/internals/benchmark.md.
//
// Usage: measure_client SOCKET_PATH c-shm|c-socket round-trip|send|receive|join AGREED|SAFE PAYLOAD_BYTES COUNT
//        [resume]

#include "support.h"
#include <string.h>
#include <time.h>

static const char *const GROUP = "measure";

static double read_clock(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return (double)now.tv_sec + (double)now.tv_nsec / 1e9;
}

static void discard_event(ordercast_connection *connection) {
    for (bool is_progress = true; is_progress;) {
        ordercast_event *event;
        REQUIRE_OK(ordercast_receive(connection, -1, &event));
        is_progress = event->event_type == ORDERCAST_EVENT_PROGRESS;
        ordercast_free_event(event);
    }
}

static ordercast_connection *open_connection(ordercast_options *options, bool resumes) {
    ordercast_connection *connection;
    REQUIRE_OK(ordercast_set_resume(options, resumes));
    REQUIRE_OK((resumes ? ordercast_create_reconnecting_connection : ordercast_connect)(options, &connection));
    if (resumes) {
        discard_event(connection);
    }
    return connection;
}

int main(int argument_count, char **arguments) {
    REQUIRE(argument_count == 7 || argument_count == 8);
    bool is_socket = strcmp(arguments[2], "c-socket") == 0;
    bool is_round_trip = strcmp(arguments[3], "round-trip") == 0, is_send = strcmp(arguments[3], "send") == 0;
    bool is_receive = strcmp(arguments[3], "receive") == 0, is_join = strcmp(arguments[3], "join") == 0;
    ordercast_service service = strcmp(arguments[4], "SAFE") == 0 ? ORDERCAST_SAFE : ORDERCAST_AGREED;
    size_t payload_bytes = strtoul(arguments[5], NULL, 10), count = strtoul(arguments[6], NULL, 10);
    static char payload[ORDERCAST_MAX_PAYLOAD_BYTES];
    memset(payload, 'x', sizeof payload);

    ordercast_options *options = ordercast_create_options();
    REQUIRE_OK(ordercast_set_socket_path(options, arguments[1]));
    REQUIRE_OK(
        ordercast_set_transport(options, is_socket ? ORDERCAST_TRANSPORT_SOCKET : ORDERCAST_TRANSPORT_SHARED_MEMORY));
    REQUIRE_OK(ordercast_set_receive_limit_bytes(options, 64 << 20));
    ordercast_connection *connection = open_connection(options, argument_count == 8);
    ordercast_connection *sender = open_connection(options, argument_count == 8);
    ordercast_free_options(options);
    if (is_round_trip || is_receive) {
        REQUIRE_OK(ordercast_join(connection, GROUP, -1));
        discard_event(connection);
    }
    double start_time = read_clock();
    for (size_t index = 0; index < count && (is_send || is_receive); index++) {
        REQUIRE_OK(ordercast_send(sender, service, &GROUP, 1, payload, payload_bytes, -1, NULL));
    }
    REQUIRE_OK(ordercast_flush(sender, -1));
    if (is_receive) {
        start_time = read_clock();
    }
    for (size_t index = 0; index < count && is_join; index++) {
        char group[64];
        snprintf(group, sizeof group, "%s/%zu", GROUP, index);
        REQUIRE_OK(ordercast_join(connection, group, -1));
    }
    for (size_t index = 0; index < count && !is_send; index++) {
        if (is_round_trip) {
            REQUIRE_OK(ordercast_send(connection, service, &GROUP, 1, payload, payload_bytes, -1, NULL));
        }
        discard_event(connection);
    }
    printf("%.9f\n", read_clock() - start_time);
    REQUIRE_OK(ordercast_close(sender, -1));
    REQUIRE_OK(ordercast_close(connection, -1));
}
