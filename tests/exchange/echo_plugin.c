/* A plugin that sends a process's request to a node's plugin, which sends it back. */
#include <stddef.h>

#include "exchange.h"

enum { REQUEST = FIRST_PLUGIN_KIND, OUTWARD, HOMEWARD, ANSWER, NO_LINK };
static const Exchange *exchange;

static void attach(const Exchange *given) { exchange = given; }

static void on_request(Head head, const char *body) {
    head.kind = OUTWARD;
    if (!exchange->to_node(head, body)) exchange->to_process((Head){0, NO_LINK, head.node, head.process}, NULL);
    exchange->wake();
}

static void on_message(Head head, const char *body) {
    bool is_outward = head.kind == OUTWARD;
    head.kind = is_outward ? HOMEWARD : ANSWER;
    (is_outward ? exchange->to_node : exchange->to_process)(head, body);
}

static void on_link_lost(uint64_t node) {}
static void in_each_turn(int64_t now_ns) {}

__attribute__((visibility("default")))
const Plugin plugin = {attach, on_request, on_message, on_link_lost, in_each_turn, in_each_turn};
