/* Python's side of a ledger's intake. `ledger.pyi` says what each method does. */

#include "objects.h"

#include "ledger_intake.h"

typedef struct {
    PyObject_HEAD
    Intake intake;
} Object;

static Intake *locked(PyObject *self) {
    Intake *intake = &((Object *)self)->intake;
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
    return unlock(intake, Py_NewRef(Py_None));
}

static PyObject *abandon(PyObject *self, PyObject *args) {
    unsigned long long boot;
    if (!PyArg_ParseTuple(args, "K", &boot)) return NULL;
    Intake *intake = locked(self);
    intake_abandon(intake, boot);
    return unlock(intake, Py_NewRef(Py_None));
}

static PyObject *new_object(PyTypeObject *type, PyObject *args, PyObject *_) {
    unsigned long long boot;
    if (!PyArg_ParseTuple(args, "K", &boot)) return NULL;
    Object *self = (Object *)PyType_GenericAlloc(type, 0);
    if (!self) return NULL;
    pthread_mutex_init(&self->intake.lock, NULL);
    self->intake.boot = boot;
    return (PyObject *)self;
}

static void free_object(PyObject *self) {
    PyObject *type = (PyObject *)Py_TYPE(self);
    free(((Object *)self)->intake.entries.data);
    PyObject_Free(self);
    Py_DECREF(type);
}

static PyMethodDef methods[] = {
    {"boot", get_boot, METH_NOARGS},    {"set_boot", set_boot, METH_VARARGS},
    {"append", append, METH_VARARGS},   {"fence", fence, METH_VARARGS},
    {"begin", begin, METH_NOARGS},      {"finish", finish, METH_NOARGS},
    {"abandon", abandon, METH_VARARGS}, {NULL},
};
static PyType_Slot slots[] = {
    {Py_tp_new, new_object}, {Py_tp_dealloc, free_object}, {Py_tp_methods, methods}, {0}};
static PyType_Spec spec = {"cairn.native.ledger.Intake", sizeof(Object), 0,
                           Py_TPFLAGS_IMMUTABLETYPE, slots};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "cairn.native.ledger", NULL, -1};

PyMODINIT_FUNC PyInit_ledger(void) { return module_with(&definition, &spec); }
