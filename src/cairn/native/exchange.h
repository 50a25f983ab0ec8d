/* What another native module needs in order to run on the exchange's thread.
 * See docs/developers/exchange.md.
 *
 * That module puts a `Plugin` in a capsule named PLUGIN_CAPSULE, which Python gives to
 * `exchange.start`. The two modules share nothing else, and are not linked to each other. */
#pragma once
#include <stdbool.h>
#include <stdint.h>

#define PLUGIN_CAPSULE "cairn.native.exchange.Plugin"

enum {
    MOST_NODES = 32,
    MOST_BODY_BYTES = 4 << 20, /* A larger message ends the line or link that it comes by. */
    FIRST_PLUGIN_KIND = 16,    /* The kinds below are the exchange's own. */
};

/* It precedes each message, in little-endian order. */
typedef struct {
    uint32_t size; /* Of the body. */
    uint32_t kind;
    uint64_t node;    /* When sending, the destination. When receiving, the proven sender. */
    uint32_t process; /* The random number by which a process is known to its own exchange. */
    uint32_t number;  /* The exchange only passes this on. */
} Head;

/* Bodies are copied at once. Only `wake` may be called outside a plugin's hooks. */
typedef struct {
    uint64_t own_node;
    /* Queue a message for the plugin of `head.node`. False if no link to that node is up.
     * A message to `own_node` is given to `on_message` before this returns. Messages to one node
     * arrive in order, and none is lost unless `on_link_lost` follows. */
    bool (*to_node)(Head head, const void *body);
    /* Queue a message for this node's process `head.process`. False if it has no line. */
    bool (*to_process)(Head head, const void *body);
    /* From any thread: run the hooks soon. While the exchange ticks, they wait for the tick. */
    void (*wake)(void);
} Exchange;

/* All but `attach` run on the exchange's thread, without the GIL, and must not block. `now_ns` is
 * CLOCK_MONOTONIC. A body is not aligned, is not checked, and lasts only for the call. */
typedef struct {
    /* Once, before any other hook. The pointer lasts for ever. */
    void (*attach)(const Exchange *exchange);
    /* A message of a plugin's kind from one of this node's processes, which is `head.process`. */
    void (*on_request)(Head head, const char *body);
    /* A message that the plugin of `head.node` gave to `to_node`. */
    void (*on_message)(Head head, const char *body);
    /* Messages to and from that node may have been lost. A new link may follow at once. */
    void (*on_link_lost)(uint64_t node);
    /* The processes have been read, and packets are about to leave: queue what is ready.
     * Both hooks run in every tick, or else after each arrival or `wake`, and at least every 0.1 s. */
    void (*before_sending)(int64_t now_ns);
    /* The links have been read, and the processes are about to get their batches: start a sync. */
    void (*before_delivering)(int64_t now_ns);
} Plugin;
