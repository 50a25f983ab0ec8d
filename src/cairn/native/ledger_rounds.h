/* Rounds by way of the exchanges. A worker sends a round once. Its own exchange copies it to the
 * ledgers, counts their answers, and tells the worker when enough have synced it.
 *
 * That is the only news: whatever goes wrong, the worker hears nothing, and then calls the ledgers
 * itself. So a message may be lost, repeated or late. An answer counts only if it gives the round's
 * random name, and the node and boot of a ledger that the worker named and that has not yet counted.
 * `cluster/commit/round_sender.py` is the other end. */

#include <endian.h>

#include "exchange.h"
#include "ledger_intake.h"

/* The bodies. Numbers are little-endian, and "fenced" is one byte for each such shard. */
enum {
    ROUND = FIRST_PLUGIN_KIND, /* A RoundHead, its Targets, and a list of entries. */
    APPEND,                    /* A Ticket, and the list. */
    SYNCED,                    /* The Ticket, and fenced. */
    LANDED,                    /* The name, and fenced. */
};
typedef struct __attribute__((packed)) { uint64_t name; uint8_t needed, count; } RoundHead;
typedef struct { uint64_t node, boot; } Target;
typedef struct { uint64_t name, boot; } Ticket;

enum {
    TALLIES = 256, /* A new round takes the place of the oldest. A worker has two in flight. */
    MOST_UNSYNCED_BYTES = 32 << 20,
};

typedef struct {
    uint64_t name;
    uint32_t process;
    unsigned lacking, silent_count;
    Target silent[MOST_NODES];
    Fenced fenced;
} Tally;

/* All but the intake belongs to the exchange's thread. */
typedef struct {
    Intake intake;
    Tally tallies[TALLIES];
    uint32_t next_tally;
    Bytes copy, leaving;
} Rounds;

static void begin_round(Rounds *rounds, const Exchange *exchange, Head head, const char *body) {
    RoundHead round;
    Target targets[MOST_NODES];
    if (head.kind != ROUND || head.size < sizeof round) return;
    memcpy(&round, body, sizeof round);
    size_t skipped = sizeof round + round.count * sizeof(Target);
    if (!round.needed || round.count > MOST_NODES || head.size < skipped) return;
    memcpy(targets, body + sizeof round, skipped - sizeof round);

    Ticket ticket = {round.name};
    Bytes *copy = &rounds->copy;
    copy->size = 0;
    if (!reserve(copy, sizeof ticket + head.size - skipped)) return;
    put(copy, &ticket, sizeof ticket);
    put(copy, body + skipped, head.size - skipped);

    uint32_t number = rounds->next_tally++ % TALLIES;
    Tally *tally = &rounds->tallies[number];
    *tally = (Tally){round.name, head.process, round.needed, round.count};
    memcpy(tally->silent, targets, skipped - sizeof round);
    for (Target *each = targets; each < targets + round.count; each++) {
        memcpy(copy->data + offsetof(Ticket, boot), &each->boot, sizeof each->boot);
        exchange->to_node((Head){copy->size, APPEND, le64toh(each->node), 0, number}, copy->data);
    }
}

static void take_append(Intake *intake, Head head, Ticket ticket, Cursor list) {
    Fenced fenced;
    pthread_mutex_lock(&intake->lock);
    bool has_room = !intake->is_crowded &&
                    intake->entries.size + intake->answers.size < MOST_UNSYNCED_BYTES &&
                    reserve(&intake->answers, sizeof head + sizeof ticket + SHARDS);
    if (has_room && intake_append(intake, le64toh(ticket.boot), list, &fenced) == TAKEN) {
        head.kind = SYNCED, head.size = sizeof ticket + fenced.count;
        put(&intake->answers, &head, sizeof head);
        put(&intake->answers, &ticket, sizeof ticket);
        put(&intake->answers, fenced.shards, fenced.count);
    }
    pthread_mutex_unlock(&intake->lock);
}

static bool strike_off(Tally *tally, Target target) {
    unsigned before = tally->silent_count;
    for (unsigned at = before; at--;)
        if (!memcmp(&tally->silent[at], &target, sizeof target))
            tally->silent[at] = tally->silent[--tally->silent_count];
    return tally->silent_count < before;
}

static void count_answer(Tally *tally, const Exchange *exchange, Head head, Ticket ticket, Cursor fenced) {
    if (!tally->lacking || tally->name != ticket.name) return;
    if (!strike_off(tally, (Target){htole64(head.node), ticket.boot})) return;
    while (fenced.at < fenced.end) note_fenced(&tally->fenced, *fenced.at++);
    if (--tally->lacking) return;
    uint8_t news[sizeof tally->name + SHARDS];
    Bytes into = {news};
    put(&into, &tally->name, sizeof tally->name);
    put(&into, tally->fenced.shards, tally->fenced.count);
    exchange->to_process((Head){into.size, LANDED, exchange->own_node, tally->process}, news);
}

static void hear_node(Rounds *rounds, const Exchange *exchange, Head head, const char *body) {
    Ticket ticket;
    if (head.size < sizeof ticket) return;
    memcpy(&ticket, body, sizeof ticket);
    Cursor rest = {(const uint8_t *)body + sizeof ticket, (const uint8_t *)body + head.size};
    if (head.kind == APPEND) take_append(&rounds->intake, head, ticket, rest);
    if (head.kind == SYNCED)
        count_answer(&rounds->tallies[head.number % TALLIES], exchange, head, ticket, rest);
}

static void send_answers(Rounds *rounds, const Exchange *exchange) {
    Bytes *leaving = &rounds->leaving;
    leaving->size = 0;
    pthread_mutex_lock(&rounds->intake.lock);
    intake_take_answers(&rounds->intake, leaving);
    pthread_mutex_unlock(&rounds->intake.lock);
    Head head;
    for (size_t at = 0; at < leaving->size; at += sizeof head + head.size) {
        memcpy(&head, leaving->data + at, sizeof head);
        exchange->to_node(head, leaving->data + at + sizeof head);
    }
}

/* Once for all of a tick's appends, so that they share a sync. */
static void ask_for_sync(Intake *intake) {
    pthread_mutex_lock(&intake->lock);
    bool is_due = intake->is_sync_due = intake->answers.size > intake->begun_answers;
    pthread_mutex_unlock(&intake->lock);
    if (is_due) pthread_cond_signal(&intake->sync_is_due);
}
