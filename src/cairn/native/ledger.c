/* Python's side of a ledger's intake, and its plug for the exchange. `ledger.pyi` has the rest. */

#include "objects.h"

#include "ledger_rounds.h"

typedef struct {
    PyObject_HEAD
    Rounds rounds;
} Object;

static Rounds *plugged;                 /* A process has one exchange. */
static const Exchange *_Atomic exchange; /* It may attach while a sync ends. */

static void attach(const Exchange *given) { exchange = given; }
static void on_request(Head head, const char *body) { begin_round(plugged, exchange, head, body); }
static void on_message(Head head, const char *body) { hear_node(plugged, exchange, head, body); }
static void on_link_lost(uint64_t node) {}
static void before_sending(int64_t now_ns) { send_answers(plugged, exchange); }
static void before_delivering(int64_t now_ns) { ask_for_sync(&plugged->intake); }
static Plugin plugin = {
    .attach = attach,
    .on_request = on_request,
    .on_message = on_message,
    .on_link_lost = on_link_lost,
    .before_sending = before_sending,
    .before_delivering = before_delivering,
};

static Rounds *rounds_of(PyObject *self) { return &((Object *)self)->rounds; }

static Intake *locked(PyObject *self) {
    Intake *intake = &rounds_of(self)->intake;
    pthread_mutex_lock(&intake->lock);
    return intake;
}

/* Making bytes runs no Python code, so a result of that kind may be made under the lock. */
static PyObject *unlock(Intake *intake, PyObject *result) {
    pthread_mutex_unlock(&intake->lock);
    return result;
}

static PyObject *unsynced(Intake *intake) {
    size_t size = intake->entries.size, count = intake->count;
    const uint8_t head[] = {0xdd, count >> 24, count >> 16, count >> 8, count};
    PyObject *list = PyBytes_FromStringAndSize(NULL, sizeof head + size);
    if (!list) return NULL;
    Bytes into = {(uint8_t *)PyBytes_AsString(list)};
    put(&into, head, sizeof head);
    put(&into, intake->entries.data, size);
    return list;
}

static PyObject *get_boot(PyObject *self, PyObject *_) {
    Intake *intake = locked(self);
    return unlock(intake, PyLong_FromUnsignedLongLong(intake->boot));
}

static PyObject *set_boot(PyObject *self, PyObject *args) {
    unsigned long long boot;
    if (!PyArg_ParseTuple(args, "K", &boot)) return NULL;
    Intake *intake = locked(self);
    intake->boot = boot;
    return unlock(intake, Py_NewRef(Py_None));
}

static PyObject *append(PyObject *self, PyObject *args) {
    unsigned long long boot;
    const uint8_t *list;
    Py_ssize_t size;
    Fenced fenced;
    if (!PyArg_ParseTuple(args, "Ky#", &boot, &list, &size)) return NULL;
    Intake *intake = locked(self);
    Verdict verdict = intake_append(intake, boot, (Cursor){list, list + size}, &fenced);
    unlock(intake, NULL);
    if (verdict == NO_MEMORY) return PyErr_NoMemory();
    if (verdict == MALFORMED) return PyErr_Format(PyExc_ValueError, "Not a list of entries");
    if (verdict == OTHER_BOOT) return Py_NewRef(Py_None);
    return PyBytes_FromStringAndSize((const char *)fenced.shards, fenced.count);
}

static PyObject *fence(PyObject *self, PyObject *args) {
    unsigned long long shard, epoch;
    if (!PyArg_ParseTuple(args, "KK", &shard, &epoch)) return NULL;
    Intake *intake = locked(self);
    /* No entry of a higher shard gets in. */
    if (shard < SHARDS && intake->least_epochs[shard] <= epoch && epoch < UINT64_MAX)
        intake->least_epochs[shard] = epoch + 1;
    return unlock(intake, unsynced(intake));
}

static PyObject *begin(PyObject *self, PyObject *_) {
    Intake *intake = locked(self);
    intake_begin(intake);
    return unlock(intake, intake->count ? unsynced(intake) : Py_NewRef(Py_None));
}

static PyObject *finish(PyObject *self, PyObject *_) {
    Intake *intake = locked(self);
    intake_finish(intake);
    bool has_answers = intake->synced_answers;
    unlock(intake, NULL);
    if (has_answers && exchange) exchange->wake();
    return Py_NewRef(Py_None);
}

static PyObject *abandon(PyObject *self, PyObject *args) {
    unsigned long long boot;
    if (!PyArg_ParseTuple(args, "K", &boot)) return NULL;
    Intake *intake = locked(self);
    intake_abandon(intake, boot);
    return unlock(intake, Py_NewRef(Py_None));
}

static PyObject *set_crowded(PyObject *self, PyObject *value) {
    Intake *intake = locked(self);
    intake->is_crowded = value == Py_True;
    return unlock(intake, Py_NewRef(Py_None));
}

static PyObject *wait_until_sync_is_due(PyObject *self, PyObject *_) {
    Py_BEGIN_ALLOW_THREADS
    Intake *intake = locked(self);
    while (!intake->is_sync_due) pthread_cond_wait(&intake->sync_is_due, &intake->lock);
    unlock(intake, NULL);
    Py_END_ALLOW_THREADS
    return Py_NewRef(Py_None);
}

static PyObject *plug(PyObject *self, PyObject *_) {
    if (plugged) return PyErr_Format(PyExc_RuntimeError, "A ledger is already plugged in");
    plugged = rounds_of(Py_NewRef(self));
    return PyCapsule_New(&plugin, PLUGIN_CAPSULE, NULL);
}

static PyObject *collected; /* During `step`. */

static bool collect(Head head, const void *body) {
    if (PyErr_Occurred()) return false;
    PyObject *message = Py_BuildValue("IKIIy#", head.kind, (unsigned long long)head.node,
                                      head.process, head.number, body, (Py_ssize_t)head.size);
    if (message) PyList_Append(collected, message);
    Py_XDECREF(message);
    return true;
}

static PyObject *step(PyObject *self, PyObject *args) {
    static const Exchange collector = {0, collect, collect};
    Head head = {0};
    unsigned long long node = 0;
    const char *body = NULL;
    Py_ssize_t size = 0;
    if (!PyArg_ParseTuple(args, "|IKIIy#", &head.kind, &node, &head.process, &head.number, &body, &size))
        return NULL;
    if (!(collected = PyList_New(0))) return NULL;
    head.node = node, head.size = size;
    begin_round(rounds_of(self), &collector, head, body);
    hear_node(rounds_of(self), &collector, head, body);
    send_answers(rounds_of(self), &collector);
    if (PyErr_Occurred()) Py_CLEAR(collected);
    return collected;
}

static PyObject *new_object(PyTypeObject *type, PyObject *args, PyObject *_) {
    unsigned long long boot;
    if (!PyArg_ParseTuple(args, "K", &boot)) return NULL;
    Object *self = (Object *)PyType_GenericAlloc(type, 0);
    if (!self) return NULL;
    pthread_mutex_init(&self->rounds.intake.lock, NULL);
    pthread_cond_init(&self->rounds.intake.sync_is_due, NULL);
    self->rounds.intake.boot = boot;
    return (PyObject *)self;
}

static void free_object(PyObject *self) {
    PyObject *type = (PyObject *)Py_TYPE(self);
    Rounds *rounds = rounds_of(self);
    free(rounds->intake.entries.data), free(rounds->intake.answers.data);
    free(rounds->copy.data), free(rounds->leaving.data);
    PyObject_Free(self);
    Py_DECREF(type);
}

static PyMethodDef methods[] = {
    {"boot", get_boot, METH_NOARGS},    {"set_boot", set_boot, METH_VARARGS},
    {"append", append, METH_VARARGS},   {"fence", fence, METH_VARARGS},
    {"begin", begin, METH_NOARGS},      {"finish", finish, METH_NOARGS},
    {"abandon", abandon, METH_VARARGS}, {"set_crowded", set_crowded, METH_O},
    {"plug", plug, METH_NOARGS},        {"step", step, METH_VARARGS},
    {"wait_until_sync_is_due", wait_until_sync_is_due, METH_NOARGS},
    {NULL},
};
static PyType_Slot slots[] = {
    {Py_tp_new, new_object}, {Py_tp_dealloc, free_object}, {Py_tp_methods, methods}, {0}};
static PyType_Spec spec = {"cairn.native.ledger.Intake", sizeof(Object), 0,
                           Py_TPFLAGS_IMMUTABLETYPE, slots};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "cairn.native.ledger", NULL, -1};

PyMODINIT_FUNC PyInit_ledger(void) { return module_with(&definition, &spec); }
