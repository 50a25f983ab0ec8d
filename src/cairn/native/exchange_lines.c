/* The Unix sockets that lead to this node's processes. */
#include <string.h>
#include <unistd.h>

#include "exchange_parts.h"

enum { MOST_LINES = 160 }; /* A node has at most 64 workers and 64 fronts. */
#define STATE_INTERVAL_NS (100 * MS) /* While it ticks, so that a process notices if it freezes. */
#define CLOCK_STEP_NS (MS / 10)

typedef struct {
    Stream stream;
    uint32_t process; /* Zero until it has said. */
    int64_t wish_ns, told_at;
} Line;
typedef struct { Pace pace; LinkState links[MOST_NODES]; } State;

static Line lines[MOST_LINES], *after_last = lines;
#define EACH_LINE for (Line *line = lines; line < after_last; line++)

void add_line(int file) {
    Line *line = lines;
    while (line < after_last && line->stream.is_open) line++;
    if (line == lines + MOST_LINES) return (void)close(file);
    if (line == after_last) after_last++;
    *line = (Line){0};
    open_stream(&line->stream, file, line_set);
}

void end_lines(void) { EACH_LINE line->stream.is_ended = true; }

static Line *line_of(uint32_t process) {
    EACH_LINE if (process && line->process == process && is_live(&line->stream)) return line;
    return NULL;
}

bool to_process(Head head, const void *body) {
    Line *line = line_of(head.process);
    if (line) put(&line->stream.unsent, head, body);
    return line;
}

static void take(Line *line, Head head, const char *body) {
    if (!line->process) {
        Line *former = line_of(head.process);
        if (head.kind != HELLO) line->stream.is_ended = true;
        else if (former) former->stream.is_ended = true;
        line->process = head.process;
    } else if (head.kind == FRAME) {
        to_node(head, body); /* If no link is up, the process is about to hear so. */
    } else if (head.kind == WISH && head.number <= LONGEST_TICK_NS && (!head.number || head.number >= MS)) {
        line->wish_ns = head.number;
    } else if (head.kind == RECALL) {
        recall(false, head.node);
    } else if (head.kind >= FIRST_PLUGIN_KIND) {
        head.process = line->process;
        if (plugin) plugin->on_request(head, body);
    } else {
        line->stream.is_ended = true;
    }
}

static void read_line(Stream *stream) {
    Head head;
    read_stream(stream, &stream->received);
    for (const char *body; (body = next_message(stream, &head));) take((Line *)stream, head, body);
}

void read_lines(void) { read_ready(line_set, read_line); }

int64_t own_wish_ns(void) {
    int64_t longest = 0;
    EACH_LINE if (is_live(&line->stream) && line->wish_ns > longest) longest = line->wish_ns;
    return longest;
}

/* Gives each process all that has come for it, in one write, and any news of the links. */
void deliver(int64_t now) {
    static State told;
    State state = {pace};
    Head head = {sizeof pace + list_links(state.links, now) * sizeof(LinkState), STATE, exchange.own_node};
    if (pace.clock_offset_ns < told.pace.clock_offset_ns + CLOCK_STEP_NS)
        state.pace.clock_offset_ns = told.pace.clock_offset_ns;
    bool is_news = memcmp(&state, &told, sizeof state);
    told = state;
    EACH_LINE {
        Stream *stream = &line->stream;
        bool is_due = !line->told_at || (pace.tick_ns && now > line->told_at + STATE_INTERVAL_NS);
        if (is_live(stream) && line->process && (is_news || is_due)) put(&stream->unsent, head, &state), line->told_at = now;
        counts.deliveries += length(&stream->unsent) > 0;
        write_stream(stream);
        if (stream->is_open && stream->is_ended) {
            close_stream(stream);
            recall(true, 0); /* If it was killed, its own sockets have dropped their calls. */
        }
    }
}
