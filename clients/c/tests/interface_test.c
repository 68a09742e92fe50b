// Tests what the C interface adds to the Rust library, against the daemon at $ORDERCAST_SOCKET. The sanitizers check
// that each result is freed.

#define _GNU_SOURCE
#include "support.h"
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <signal.h>
#include <string.h>
#include <sys/socket.h>
#include <sys/time.h>
#include <sys/un.h>
#include <sys/wait.h>
#include <unistd.h>

enum { TIMEOUT_MS = 30000, THREAD_COUNT = 4, SEND_COUNT = 500 };

static const char *const GROUP = "g";

static ordercast_event *receive_type(ordercast_connection *connection, ordercast_event_type event_type) {
    for (;;) {
        ordercast_event *event;
        REQUIRE_OK(ordercast_receive(connection, TIMEOUT_MS, &event));
        if (event->event_type == event_type) {
            return event;
        }
        ordercast_free_event(event);
    }
}

// A resuming connection can get a progress event at any time.
static void require_receive_timeout(ordercast_connection *connection, int timeout_ms) {
    ordercast_event *event;
    while (ordercast_receive(connection, timeout_ms, &event) == ORDERCAST_OK) {
        REQUIRE(event->event_type == ORDERCAST_EVENT_PROGRESS);
        ordercast_free_event(event);
    }
    REQUIRE(ordercast_get_last_error().status == ORDERCAST_ERROR_TIMEOUT);
}

static ordercast_connection *open_member(ordercast_transport transport, bool is_reconnecting, bool resumes) {
    ordercast_options *options = ordercast_create_options();
    ordercast_connection *connection;
    REQUIRE_OK(ordercast_set_transport(options, transport));
    REQUIRE_OK(ordercast_set_resume(options, resumes));
    REQUIRE_OK(ordercast_set_connect_timeout(options, -1));
    REQUIRE_OK(ordercast_set_receive_limit_bytes(options, 32 << 20));
    REQUIRE_OK((is_reconnecting ? ordercast_create_reconnecting_connection : ordercast_connect)(options, &connection));
    ordercast_free_options(options);
    REQUIRE_OK(ordercast_join(connection, GROUP, -1));
    ordercast_free_event(receive_type(connection, ORDERCAST_EVENT_VIEW));
    return connection;
}

static void test_invalid_arguments_are_errors(ordercast_connection *connection) {
    const char *invalid_groups[] = {NULL, "\xff"};
    ordercast_event *event;
    ordercast_status statuses[] = {
        ordercast_connect(NULL, NULL),
        ordercast_set_name(NULL, "name"),
        ordercast_receive(NULL, 0, &event),
        ordercast_receive(connection, 0, NULL),
        ordercast_join(connection, NULL, 0),
        ordercast_subscribe(connection, 3, NULL, NULL, 0, NULL, 0, 0),
        ordercast_subscribe(connection, ORDERCAST_START_AFTER, NULL, &GROUP, 1, NULL, 0, 0),
        ordercast_subscribe(connection, ORDERCAST_START_NOW, NULL, NULL, 0, &(ordercast_prefix){NULL, 0, 1}, 1, 0),
        ordercast_unsubscribe(connection, NULL, 0),
        ordercast_get_last_cursor(connection, NULL, NULL),
        ordercast_parse_cursor("000000000000b791-42", NULL),
        ordercast_send(connection, 2, &GROUP, 1, NULL, 0, 0, NULL),
        ordercast_send(connection, ORDERCAST_AGREED, NULL, 1, NULL, 0, 0, NULL),
        ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, NULL, 1, 0, NULL),
        ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, "", SIZE_MAX, 0, NULL),
        ordercast_send(connection, ORDERCAST_AGREED, &invalid_groups[0], 1, NULL, 0, 0, NULL),
        ordercast_send(connection, ORDERCAST_AGREED, &invalid_groups[1], 1, NULL, 0, 0, NULL),
    };
    for (size_t index = 0; index < sizeof statuses / sizeof *statuses; index++) {
        REQUIRE(statuses[index] == ORDERCAST_ERROR_INVALID_ARGUMENT);
    }
    REQUIRE(event == NULL && strstr(ordercast_get_last_error().message.data, "UTF-8") != NULL);
}

static void test_event_loop_sleeps_once_it_has_no_work(ordercast_connection *connection) {
    struct pollfd entry = {.events = POLLIN};
    REQUIRE_OK(ordercast_get_descriptor(connection, &entry.fd));
    REQUIRE_OK(ordercast_send(connection, ORDERCAST_SAFE, &GROUP, 1, NULL, 0, 0, NULL));
    bool has_message = false;
    // A heartbeat can make the descriptor readable at any time, but not in every iteration.
    for (int iteration_count = 0;; iteration_count++) {
        REQUIRE(iteration_count < 100);
        ordercast_event *event;
        while (ordercast_receive(connection, 0, &event) == ORDERCAST_OK) {
            has_message |= event->event_type == ORDERCAST_EVENT_MESSAGE;
            ordercast_free_event(event);
        }
        REQUIRE(ordercast_get_last_error().status == ORDERCAST_ERROR_TIMEOUT);
        bool is_done = ordercast_flush(connection, 0) == ORDERCAST_OK && has_message;
        if (poll(&entry, 1, is_done ? 0 : TIMEOUT_MS) == 0) {
            REQUIRE(is_done);
            return;
        }
    }
}

// Each payload starts with its thread's index and its own. Together they exceed the send window.
static void *send_sequence(void *connection) {
    static _Atomic int thread_count;
    int payload[1024] = {thread_count++ % THREAD_COUNT};
    for (; payload[1] < SEND_COUNT; payload[1]++) {
        REQUIRE_OK(ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, payload, sizeof payload, TIMEOUT_MS, NULL));
    }
    return NULL;
}

static void *receive_sequences(void *connection) {
    int next_indices[THREAD_COUNT] = {0}, header[2];
    for (int message_count = 0; message_count < THREAD_COUNT * SEND_COUNT; message_count++) {
        ordercast_event *event = receive_type(connection, ORDERCAST_EVENT_MESSAGE);
        memcpy(header, event->payload, sizeof header);
        REQUIRE(header[1] == next_indices[header[0]]++);
        ordercast_free_event(event);
    }
    return NULL;
}

static void test_threads_send_while_another_waits_for_an_event(ordercast_connection *connection) {
    pthread_t threads[1 + THREAD_COUNT];
    REQUIRE(pthread_create(&threads[0], NULL, receive_sequences, connection) == 0);
    poll(NULL, 0, 20);
    for (int index = 1; index <= THREAD_COUNT; index++) {
        REQUIRE(pthread_create(&threads[index], NULL, send_sequence, connection) == 0);
    }
    for (int index = 0; index <= THREAD_COUNT; index++) {
        REQUIRE(pthread_join(threads[index], NULL) == 0);
    }
}

static pid_t get_daemon_process_id(void) {
    struct sockaddr_un address = {.sun_family = AF_UNIX};
    snprintf(address.sun_path, sizeof address.sun_path, "%s", getenv("ORDERCAST_SOCKET"));
    struct ucred credentials;
    int descriptor = socket(AF_UNIX, SOCK_STREAM, 0);
    REQUIRE(descriptor >= 0 && connect(descriptor, (struct sockaddr *)&address, sizeof address) == 0);
    REQUIRE(getsockopt(descriptor, SOL_SOCKET, SO_PEERCRED, &credentials, &(socklen_t){sizeof credentials}) == 0);
    REQUIRE(close(descriptor) == 0 && credentials.pid > 0);
    return credentials.pid;
}

static void *flush_requests(void *connection) {
    REQUIRE_OK(ordercast_flush(connection, TIMEOUT_MS));
    return NULL;
}

static void *send_last_message(void *connection) {
    REQUIRE_OK(ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, "z", 1, TIMEOUT_MS, NULL));
    return NULL;
}

// Starts `function`, and returns once its thread is blocked in a system call.
static pthread_t start_blocked_thread(void *(*function)(void *), ordercast_connection *connection) {
    pthread_t thread;
    REQUIRE(pthread_create(&thread, NULL, function, connection) == 0);
    clockid_t clock_id;
    struct timespec previous, current = {0};
    REQUIRE(pthread_getcpuclockid(thread, &clock_id) == 0);
    do {
        previous = current;
        poll(NULL, 0, 20);
        REQUIRE(clock_gettime(clock_id, &current) == 0);
    } while (current.tv_nsec == 0 || current.tv_nsec != previous.tv_nsec);
    return thread;
}

// The daemon is paused until the other calls have returned, so a wait that holds the lock can only end with an error.
static void test_waiting_flush_and_send_delay_no_receive(ordercast_connection *connection) {
    // The kernel takes a frame of this size entirely or not at all.
    static const char payload[1000];
    const char *unused_group = "unused";
    ordercast_event *event;
    pid_t daemon_id = get_daemon_process_id();
    REQUIRE(kill(daemon_id, SIGSTOP) == 0);
    while (ordercast_send(connection, ORDERCAST_AGREED, &unused_group, 1, "", 0, 0, NULL) == ORDERCAST_OK &&
           ordercast_flush(connection, 20) == ORDERCAST_OK) {
    }
    pthread_t flush_thread = start_blocked_thread(flush_requests, connection);
    REQUIRE_OK(ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, "a", 1, 0, NULL));
    while (ordercast_send(connection, ORDERCAST_AGREED, &unused_group, 1, payload, sizeof payload, 0, NULL) ==
           ORDERCAST_OK) {
    }
    pthread_t send_thread = start_blocked_thread(send_last_message, connection);
    require_receive_timeout(connection, 1);
    REQUIRE(ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, "b", 1, 0, NULL) == ORDERCAST_ERROR_REFUSED);
    REQUIRE(ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, "c", 1, 1, NULL) == ORDERCAST_ERROR_TIMEOUT);
    REQUIRE(kill(daemon_id, SIGCONT) == 0);
    for (const char *expected = "az"; *expected != 0; expected++) {
        event = receive_type(connection, ORDERCAST_EVENT_MESSAGE);
        REQUIRE(memcmp(event->payload, expected, 1) == 0);
        ordercast_free_event(event);
    }
    REQUIRE(pthread_join(flush_thread, NULL) == 0 && pthread_join(send_thread, NULL) == 0);
}

static void ignore_signal(int signal_number) {
    (void)signal_number;
}

static void test_signals_neither_end_nor_restart_a_timeout(ordercast_connection *connection) {
    REQUIRE(sigaction(SIGALRM, &(struct sigaction){.sa_handler = ignore_signal}, NULL) == 0);
    REQUIRE(setitimer(ITIMER_REAL, &(struct itimerval){{0, 2000}, {0, 2000}}, NULL) == 0);
    require_receive_timeout(connection, 30);
    REQUIRE(setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL) == 0);
}

static void test_child_can_only_close_the_connection(ordercast_connection *connection) {
    pid_t child_id = fork();
    if (child_id == 0) {
        REQUIRE(ordercast_join(connection, "other", 0) == ORDERCAST_ERROR_INHERITED_CONNECTION);
        _exit(ordercast_close(connection, -1));
    }
    int status;
    REQUIRE(waitpid(child_id, &status, 0) == child_id && status == 0);
}

static void test_results_outlast_the_connection(ordercast_connection *connection) {
    ordercast_member_list *list;
    REQUIRE_OK(ordercast_get_members(connection, GROUP, &list));
    REQUIRE_OK(ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, "a\0b", 3, TIMEOUT_MS, NULL));
    ordercast_event *event = receive_type(connection, ORDERCAST_EVENT_MESSAGE);
    REQUIRE_OK(ordercast_close(connection, TIMEOUT_MS));
    REQUIRE(event->payload_bytes == 3 && memcmp(event->payload, "a\0b", 3) == 0);
    REQUIRE(list->member_count == 1 && strcmp(list->members[0].name.data, event->member.name.data) == 0);
    ordercast_free_event(event);
    ordercast_free_members(list);
}

static void test_failed_connect_has_the_errno(void) {
    ordercast_options *options = ordercast_create_options();
    ordercast_connection *connection;
    REQUIRE_OK(ordercast_set_socket_path(options, "/dev/null/socket"));
    REQUIRE(ordercast_connect(options, &connection) == ORDERCAST_ERROR_CONNECT);
    REQUIRE(connection == NULL && ordercast_get_last_error().reason == ENOTDIR);
    REQUIRE_OK(ordercast_close(connection, 0));
    ordercast_free_options(options);
}

static void test_resuming_send_waits_for_a_daemon(void) {
    ordercast_options *options = ordercast_create_options();
    ordercast_connection *connection;
    REQUIRE_OK(ordercast_set_resume(options, true));
    REQUIRE(ordercast_connect(options, &connection) == ORDERCAST_ERROR_INVALID_ARGUMENT);
    REQUIRE_OK(ordercast_set_socket_path(options, "/dev/null/socket"));
    REQUIRE_OK(ordercast_create_reconnecting_connection(options, &connection));
    REQUIRE(ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, "", 0, 0, NULL) == ORDERCAST_ERROR_REFUSED);
    REQUIRE(ordercast_get_last_error().reason == ORDERCAST_REFUSAL_RECONNECTING);
    REQUIRE(ordercast_send(connection, ORDERCAST_AGREED, &GROUP, 1, "", 0, 50, NULL) == ORDERCAST_ERROR_TIMEOUT);
    REQUIRE_OK(ordercast_close(connection, 0));
    ordercast_free_options(options);
}

int main(void) {
    test_resuming_send_waits_for_a_daemon();
    test_failed_connect_has_the_errno();
    for (int variant = 0; variant < 6; variant++) {
        ordercast_transport transport = variant % 2 ? ORDERCAST_TRANSPORT_SOCKET : ORDERCAST_TRANSPORT_SHARED_MEMORY;
        ordercast_connection *connection = open_member(transport, variant >= 2, variant >= 4);
        test_invalid_arguments_are_errors(connection);
        test_threads_send_while_another_waits_for_an_event(connection);
        test_waiting_flush_and_send_delay_no_receive(connection);
        test_event_loop_sleeps_once_it_has_no_work(connection);
        test_signals_neither_end_nor_restart_a_timeout(connection);
        test_child_can_only_close_the_connection(connection);
        test_results_outlast_the_connection(connection);
    }
}
