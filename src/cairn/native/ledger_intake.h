/* The one gate to a ledger: every entry passes its boot and its fences here, and waits here until
 * it is on disk. It needs no Python, so the exchange's thread can call it.
 *
 * Invariant: an entry that was let in is in `entries` until `intake_finish` says that it is synced,
 * or until `intake_abandon` changes the boot. So a fence misses nothing that can be acknowledged. */

#include <pthread.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdlib.h>
#include <string.h>

enum { SHARDS = 256, ENTRY_FIELDS = 5 };

typedef struct { uint8_t *data; size_t size, room; } Bytes;
typedef struct { const uint8_t *at, *end; } Cursor;
typedef struct { uint8_t shards[SHARDS]; unsigned count; } Fenced;

typedef struct {
    pthread_mutex_t lock; /* Of all that follows. Nothing waits for a disk or for Python under it. */
    uint64_t boot, least_epochs[SHARDS];
    Bytes entries; /* MessagePack entries, end to end. */
    size_t count;
    size_t begun_size, begun_count; /* The first of them, which are being written. */
    /* Answers for the exchange to send: the synced, then those of this write, then the rest. */
    Bytes answers;
    size_t synced_answers, begun_answers; /* Where the first two parts end. */
    bool is_crowded, is_sync_due;
    pthread_cond_t sync_is_due;
} Intake;

static bool reserve(Bytes *bytes, size_t more) {
    if (bytes->room - bytes->size >= more) return true;
    uint8_t *data = realloc(bytes->data, 2 * (bytes->size + more));
    if (!data) return false;
    bytes->data = data, bytes->room = 2 * (bytes->size + more);
    return true;
}

/* Only after `reserve`. */
static void put(Bytes *bytes, const void *data, size_t size) {
    if (size) memcpy(bytes->data + bytes->size, data, size);
    bytes->size += size;
}

static void drop_first(Bytes *bytes, size_t size) {
    enum { KEPT_ROOM = 4 << 20 };
    bytes->size -= size;
    if (bytes->size) memmove(bytes->data, bytes->data + size, bytes->size);
    else if (bytes->room > KEPT_ROOM) free(bytes->data), *bytes = (Bytes){0};
}

/* An unsigned number of this many bytes, the highest first. */
static bool read_number(Cursor *from, size_t width, uint64_t *number) {
    if ((size_t)(from->end - from->at) < width) return false;
    for (*number = 0; width--;) *number = *number << 8 | *from->at++;
    return true;
}

/* The next three read MessagePack's types: https://github.com/msgpack/msgpack/blob/master/spec.md */
static bool read_unsigned(Cursor *from, uint64_t *number) {
    if (!read_number(from, 1, number)) return false;
    if (*number < 0x80) return true;
    return *number >= 0xcc && *number <= 0xcf && read_number(from, 1u << (*number - 0xcc), number);
}

static bool read_array_length(Cursor *from, uint64_t *length) {
    if (!read_number(from, 1, length)) return false;
    if (*length == 0xdc || *length == 0xdd) return read_number(from, 2u << (*length - 0xdc), length);
    *length -= 0x90;
    return *length < 16;
}

static bool skip_binary(Cursor *from) {
    uint64_t type, size;
    if (!read_number(from, 1, &type) || type < 0xc4 || type > 0xc6) return false;
    if (!read_number(from, 1u << (type - 0xc4), &size)) return false;
    if (size > (size_t)(from->end - from->at)) return false;
    from->at += size;
    return true;
}

static bool read_entry(Cursor *from, uint64_t *shard, uint64_t *epoch) {
    uint64_t fields, sequence, digest;
    return read_array_length(from, &fields) && fields == ENTRY_FIELDS &&
           read_unsigned(from, shard) && *shard < SHARDS && read_unsigned(from, epoch) &&
           read_unsigned(from, &sequence) && read_unsigned(from, &digest) && skip_binary(from);
}

static void note_fenced(Fenced *fenced, uint8_t shard) {
    if (!memchr(fenced->shards, shard, fenced->count)) fenced->shards[fenced->count++] = shard;
}

typedef enum { TAKEN, OTHER_BOOT, MALFORMED, NO_MEMORY } Verdict;

/* With the lock held. Takes a list of entries whole or not at all, except for those of fenced
 * epochs. It leaves these out, and names their shards once each. */
static Verdict intake_append(Intake *intake, uint64_t boot, Cursor list, Fenced *fenced) {
    uint64_t length, shard, epoch;
    size_t size = intake->entries.size, count = intake->count;
    fenced->count = 0;
    if (boot != intake->boot) return OTHER_BOOT;
    if (!read_array_length(&list, &length)) return MALFORMED;
    if (!reserve(&intake->entries, list.end - list.at)) return NO_MEMORY;
    for (const uint8_t *start = list.at; length && read_entry(&list, &shard, &epoch); length--) {
        if (epoch >= intake->least_epochs[shard])
            put(&intake->entries, start, list.at - start), intake->count++;
        else
            note_fenced(fenced, shard);
        start = list.at;
    }
    if (!length && list.at == list.end) return TAKEN;
    intake->entries.size = size, intake->count = count;
    return MALFORMED;
}

/* The rest also need the lock. One writer at a time begins, and then finishes or abandons. */
static void intake_begin(Intake *intake) {
    intake->begun_size = intake->entries.size, intake->begun_count = intake->count;
    intake->begun_answers = intake->answers.size, intake->is_sync_due = false;
}

static void intake_finish(Intake *intake) {
    drop_first(&intake->entries, intake->begun_size);
    intake->count -= intake->begun_count;
    intake->begun_size = intake->begun_count = 0;
    intake->synced_answers = intake->begun_answers;
}

/* Those who wait for the next write rely on the failed one too, so all of it goes. */
static void intake_abandon(Intake *intake, uint64_t boot) {
    intake->boot = boot, intake->answers.size = intake->synced_answers;
    intake_begin(intake);
    intake_finish(intake);
}

static void intake_take_answers(Intake *intake, Bytes *into) {
    size_t size = intake->synced_answers;
    if (!size || !reserve(into, size)) return;
    put(into, intake->answers.data, size);
    drop_first(&intake->answers, size);
    intake->synced_answers = 0, intake->begun_answers -= size;
}
