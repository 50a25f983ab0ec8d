/* What the exchange's files share. A line leads to one of this node's processes, and a link to
 * another node's exchange. Everything here is used only under the lock in exchange_turns.c. */
#pragma once
#include <stddef.h>
#include <sys/types.h>

#include "exchange.h"

_Static_assert(sizeof(Head) == 24 && __BYTE_ORDER__ == __ORDER_LITTLE_ENDIAN__, "Heads are sent as they are");

#define MS 1000000LL
#define LONGEST_TICK_NS (50 * MS)
#define MOST_UNSENT_BYTES (4 * MOST_BODY_BYTES)

/* As in net/rpc/exchange_line.py. */
enum {
    FRAME,  /* Of a connection, from process to process. */
    HELLO,  /* A process gives its number. */
    WISH,   /* A process asks for a tick of `number` nanoseconds, or for none. */
    RECALL, /* A process has given up a call that may still be on the link to `node`. */
    STATE,  /* To a process: a Pace, and a LinkState for each link that is up. */
    PULSE,  /* Ends each packet on a link: a Pulse. */
};
typedef struct { int64_t clock_offset_ns, tick_ns; } Pace;
typedef struct { uint64_t node; uint32_t generation, is_fit; } LinkState;
typedef struct { int64_t clock_ns, wish_ns; } Pulse;

/* exchange_streams.c: buffers, and sockets that carry messages. */
typedef struct { char *data; size_t start, end, room; } Buffer;
typedef struct {
    bool is_open, is_blocked;
    bool is_ended; /* It is neither read nor written, and is closed later in the turn. */
    int file, set;
    Buffer received, unsent;
} Stream;

static inline size_t length(const Buffer *buffer) { return buffer->end - buffer->start; }
static inline bool is_live(const Stream *stream) { return stream->is_open && !stream->is_ended; }
char *reserve(Buffer *buffer, size_t size);
void put(Buffer *buffer, Head head, const void *body);
void release(Buffer *buffer);
void open_stream(Stream *stream, int file, int set);
void close_stream(Stream *stream);
size_t read_stream(Stream *stream, Buffer *into);
void write_stream(Stream *stream);
const char *next_message(Stream *stream, Head *head);
void read_ready(int set, void (*read_one)(Stream *stream));

/* exchange_tls.c: OpenSSL, working on buffers. */
typedef struct Tls Tls;
const char *load_tls(const char *library);
bool set_keys(const char *authority_file, const char *identity_file);
Tls *begin_tls(const char *host, bool is_dialer);
void end_tls(Tls *tls);
bool is_handshake_done(Tls *tls);
bool unseal(Tls *tls, Buffer *sealed, Buffer *plain);
bool seal(Tls *tls, Buffer *plain, Buffer *sealed);

/* exchange_lines.c */
void add_line(int file);
void read_lines(void);
bool to_process(Head head, const void *body);
void deliver(int64_t now);
void end_lines(void);
int64_t own_wish_ns(void);

/* exchange_links.c */
void add_link(int file, uint64_t node, const char *host, bool is_dialer);
void end_links(bool are_all, uint64_t node);
void read_links(void);
bool to_node(Head head, const void *body);
void send_packets(void);
void watch_links(int64_t now);
void recall(bool from_all, uint64_t node);
size_t list_links(LinkState states[MOST_NODES], int64_t now);
size_t list_linked_nodes(uint64_t nodes[2 * MOST_NODES]);
bool lacks_packets(int64_t since_ns);
bool has_blocked_link(void);
int64_t agreed_tick_ns(void);

/* exchange_turns.c */
typedef struct { uint64_t ticks, packets, frames, deliveries, lost_links; } Counts;
extern Exchange exchange;
extern const Plugin *plugin;
extern Pace pace;
extern Counts counts;
extern int line_set, link_set;
int64_t steady_ns(void);
void lock_exchange(void);
void unlock_exchange(void);
int start_turns(uint64_t own_node, const Plugin *given);
