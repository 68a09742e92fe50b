// Assertions for the programs in this directory.
#ifndef SUPPORT_H
#define SUPPORT_H

#include <ordercast.h>
#include <stdio.h>
#include <stdlib.h>

#define REQUIRE(condition) require_condition(condition, #condition, __FILE__, __LINE__)
#define REQUIRE_OK(call) REQUIRE((call) == ORDERCAST_OK)

static inline void require_condition(bool is_satisfied, const char *text, const char *path, int line) {
    if (!is_satisfied) {
        fprintf(stderr, "%s:%d: %s is false. Last error: %s\n", path, line, text,
                ordercast_get_last_error().message.data);
        abort();
    }
}

#endif
