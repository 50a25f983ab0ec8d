/* The TLS connections to other nodes' exchanges: one for each pair, so that TCP's acknowledgements
 * ride on the packets that come back. Python dials and accepts them, and says who must be there. */
#define _GNU_SOURCE
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#include "exchange_parts.h"

enum { MOST_LINKS = 2 * MOST_NODES, CONGESTED_BYTES = 1 << 20 };
#define SILENCE_NS (3000 * MS)     /* Then a link is reset. */
#define STALL_NS (250 * MS)        /* Then, while ticking, it is unfit for frames. */
#define CONGESTED_REST_NS (5000 * MS)
#define QUIET_PULSE_NS (1000 * MS)
#define TICKING_PULSE_NS (60 * MS)
#define LATEST_CLOCK_NS (1LL << 62)

typedef struct {
    Stream stream;
    Tls *tls;
    Buffer plain; /* For the next packet. */
    uint64_t node;
    uint32_t generation; /* Zero until it is up: a pulse has come, so both ends accept the other. */
    int64_t heard_at, sent_at, unfit_until, recalled_until;
    int64_t sent_wish_ns;
    Pulse pulse; /* The last that came. */
} Link;

static Link links[MOST_LINKS], *after_last = links;
#define EACH_LINK for (Link *link = links; link < after_last; link++)

static bool is_up(const Link *link) { return link->generation && is_live(&link->stream); }

static Link *link_to(uint64_t node) {
    EACH_LINK if (link->node == node && is_up(link)) return link;
    return NULL;
}

/* A link that is up gives way only once the new one has proved who it is. */
void add_link(int file, uint64_t node, const char *host, bool is_dialer) {
    Link *unused = after_last;
    EACH_LINK {
        if (!link->stream.is_open) unused = link;
        else if (link->node == node && !link->generation) link->stream.is_ended = true;
    }
    Tls *tls = unused < links + MOST_LINKS ? begin_tls(host, is_dialer) : NULL;
    if (!tls) return (void)close(file);
    if (unused == after_last) after_last++;
    *unused = (Link){.tls = tls, .node = node, .heard_at = steady_ns()};
    open_stream(&unused->stream, file, link_set);
    setsockopt(file, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
    /* Or the kernel would go on sending calls, and deliver them when a cut link heals. */
    setsockopt(file, SOL_SOCKET, SO_LINGER, &(struct linger){1, 0}, sizeof(struct linger));
}

void end_links(bool are_all, uint64_t node) {
    EACH_LINK if (are_all || link->node == node) link->stream.is_ended = true;
}

bool to_node(Head head, const void *body) {
    if (head.size > MOST_BODY_BYTES) return false;
    bool is_for_plugin = head.kind >= FIRST_PLUGIN_KIND;
    if (head.node == exchange.own_node && is_for_plugin) return plugin->on_message(head, body), true;
    Link *link = link_to(head.node);
    if (link) put(&link->plain, head, body), counts.frames += !is_for_plugin;
    return link;
}

/* All follow the fastest clock. A pulse is read after it was sent, so none runs ahead of that. */
static bool take_pulse(Link *link, Head head, const char *body) {
    static uint32_t generations;
    Pulse pulse;
    if (head.size != sizeof pulse || head.node != link->node) return false;
    memcpy(&pulse, body, sizeof pulse);
    if (pulse.clock_ns < 0 || pulse.clock_ns > LATEST_CLOCK_NS) return false;
    if (pulse.wish_ns && (pulse.wish_ns < MS || pulse.wish_ns > LONGEST_TICK_NS)) return false;
    if (!link->generation) {
        Link *former = link_to(link->node);
        if (former) former->stream.is_ended = true;
        link->generation = ++generations ?: ++generations;
    }
    link->pulse = pulse;
    if (pulse.clock_ns - link->heard_at > pace.clock_offset_ns) pace.clock_offset_ns = pulse.clock_ns - link->heard_at;
    return true;
}

static bool take(Link *link, Head head, const char *body) {
    if (head.kind == PULSE) return take_pulse(link, head, body);
    if (!link->generation || (head.kind != FRAME && head.kind < FIRST_PLUGIN_KIND)) return false;
    head.node = link->node;
    if (head.kind == FRAME) to_process(head, body);
    else if (plugin) plugin->on_message(head, body);
    return true;
}

static void put_pulse(Link *link, int64_t wish_ns, int64_t now) {
    Pulse pulse = {now + pace.clock_offset_ns, wish_ns};
    put(&link->plain, (Head){sizeof pulse, PULSE, exchange.own_node}, &pulse);
    link->sent_at = now, link->sent_wish_ns = wish_ns;
}

static void read_link(Stream *stream) {
    static Buffer sealed;
    Link *link = (Link *)stream;
    Head head;
    if (!read_stream(stream, &sealed)) return;
    if (!unseal(link->tls, &sealed, &stream->received)) stream->is_ended = true;
    if (stream->is_ended || !is_handshake_done(link->tls)) return;
    link->heard_at = steady_ns();
    if (!link->sent_at) put_pulse(link, own_wish_ns(), link->heard_at);
    for (const char *body; (body = next_message(stream, &head));)
        if (!take(link, head, body)) stream->is_ended = true;
}

void read_links(void) { read_ready(link_set, read_link); }

void send_packets(void) {
    int64_t wish_ns = own_wish_ns(), now = steady_ns();
    EACH_LINK {
        Stream *stream = &link->stream;
        if (!is_live(stream)) continue;
        bool is_due = now > link->sent_at + (pace.tick_ns ? TICKING_PULSE_NS : QUIET_PULSE_NS);
        if (link->sent_at && (length(&link->plain) || is_due || wish_ns != link->sent_wish_ns))
            put_pulse(link, wish_ns, now), counts.packets++;
        if (!seal(link->tls, &link->plain, &stream->unsent)) stream->is_ended = true;
        write_stream(stream);
        if (length(&stream->unsent) > CONGESTED_BYTES) link->unfit_until = now + CONGESTED_REST_NS;
    }
}

/* A call that was given up must not arrive when a cut link heals. Only a reset stops the kernel
 * from sending it again. By the end of the watch, a link that is stuck is reset as silent. */
void recall(bool from_all, uint64_t node) {
    EACH_LINK if (from_all || link->node == node) link->recalled_until = steady_ns() + SILENCE_NS;
}

static bool is_retransmitting(int file) {
    struct tcp_info info = {0};
    getsockopt(file, IPPROTO_TCP, TCP_INFO, &info, &(socklen_t){sizeof info});
    return info.tcpi_retransmits;
}

/* Resets the links that are silent or must be recalled, and closes all that have ended. */
void watch_links(int64_t now) {
    EACH_LINK {
        Stream *stream = &link->stream;
        if (!stream->is_open) continue;
        bool is_recalled = now < link->recalled_until && is_retransmitting(stream->file);
        if (!(stream->is_ended || is_recalled || now > link->heard_at + SILENCE_NS)) continue;
        close_stream(stream);
        end_tls(link->tls);
        release(&link->plain);
        counts.lost_links += link->generation > 0;
        if (link->generation && plugin) plugin->on_link_lost(link->node);
    }
}

size_t list_links(LinkState states[MOST_NODES], int64_t now) {
    size_t count = 0;
    EACH_LINK if (is_up(link) && count < MOST_NODES) {
        bool is_fit = pace.tick_ns && now < link->heard_at + STALL_NS && now > link->unfit_until;
        states[count++] = (LinkState){link->node, link->generation, is_fit};
    }
    return count;
}

/* Also those whose handshakes are under way. */
size_t list_linked_nodes(uint64_t nodes[MOST_LINKS]) {
    size_t count = 0;
    EACH_LINK if (is_live(&link->stream)) nodes[count++] = link->node;
    return count;
}

/* Whether a link's packet of this tick has yet to come, though its last tick had one. */
bool lacks_packets(int64_t since_ns) {
    EACH_LINK if (is_up(link) && link->pulse.clock_ns < since_ns && link->pulse.clock_ns >= since_ns - 2 * pace.tick_ns)
        return true;
    return false;
}

bool has_blocked_link(void) {
    EACH_LINK if (is_live(&link->stream) && link->stream.is_blocked) return true;
    return false;
}

/* The longest tick that half of the nodes wish for. Ticks delay every reply, so one busy node is
 * not enough. Nodes that disagree for a moment only save less. */
int64_t agreed_tick_ns(void) {
    int64_t wishes[MOST_LINKS + 1] = {own_wish_ns()}, agreed = 0;
    size_t count = 1;
    EACH_LINK if (is_up(link)) wishes[count++] = link->pulse.wish_ns;
    for (size_t i = 0; i < count && count > 1; i++) {
        size_t backers = 0;
        for (size_t j = 0; j < count; j++) backers += wishes[j] >= wishes[i];
        if (2 * backers >= count && wishes[i] > agreed) agreed = wishes[i];
    }
    return agreed;
}
