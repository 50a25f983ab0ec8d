/* A task that starts at once, and whose time is measured. eager.pyi says how it is used. */

#include "objects.h"

static struct {
    PyObject *_asyncio_future_blocking, *add_done_callback, *call_soon, *cancel, *context, *run,
        *throw, *used_s;
} names;
static PyObject *enter_task, *leave_task, *CancelledError, *Context;

typedef struct {
    PyObject_HEAD
    PyObject *loop;
    PyObject *work; /* None once it has ended. */
    PyObject *clock;
    PyObject *meters;
    PyObject *context;
    PyObject *awaited; /* None while a step runs or is due. */
    PyObject *weak_references;
    Py_ssize_t cancellations;
    bool must_cancel;
} Task;
OWNS_REFERENCES(Task, loop, awaited)

static PyObject *new_task(PyTypeObject *type, PyObject *arguments, PyObject *keywords) {
    PyObject *loop, *work, *clock, *meters;
    if (!PyArg_UnpackTuple(arguments, "EagerTask", 4, 4, &loop, &work, &clock, &meters))
        return NULL;
    Task *self = Task_allocate(type);
    if (!self) return NULL;
    assign(&self->loop, loop);
    assign(&self->work, work);
    assign(&self->clock, clock);
    if (!give(&self->meters, PySequence_Tuple(meters)) || !give(&self->context, CALL(Context)))
        Py_CLEAR(self);
    return (PyObject *)self;
}

static void free_task(PyObject *self) {
    PyObject_GC_UnTrack(self);
    if (((Task *)self)->weak_references) PyObject_ClearWeakRefs(self);
    Task_free(self);
}

/* `owner.name(self, context=self.context)` */
static bool ask_for_step(Task *self, PyObject *owner, PyObject *name) {
    PyObject *method = PyObject_GetAttr(owner, name);
    PyObject *arguments = method ? PyTuple_Pack(1, self) : NULL;
    PyObject *keywords = arguments ? PyDict_New() : NULL;
    bool ok = keywords && PyDict_SetItem(keywords, names.context, self->context) == 0 &&
              succeeded(PyObject_Call(method, arguments, keywords));
    Py_XDECREF(keywords);
    Py_XDECREF(arguments);
    Py_XDECREF(method);
    return ok;
}

static bool wait_for(Task *self, PyObject *awaited) {
    if (awaited == Py_None) /* `asyncio.sleep(0)` */
        return ask_for_step(self, self->loop, names.call_soon);
    if (PyObject_SetAttr(awaited, names._asyncio_future_blocking, Py_False) < 0 ||
        !ask_for_step(self, awaited, names.add_done_callback))
        return false;
    assign(&self->awaited, awaited);
    int is_cancelled = self->must_cancel ? truth_of(CALL_METHOD(awaited, names.cancel)) : 0;
    if (is_cancelled > 0) self->must_cancel = false;
    return is_cancelled >= 0;
}

/* The future that was awaited gives the coroutine its result or its error by itself. */
static bool resume(Task *self) {
    PyObject *work = Py_NewRef(self->work), *result;
    PySendResult outcome;
    if (self->must_cancel) {
        self->must_cancel = false;
        result = CALL_METHOD(work, names.throw, CancelledError);
        outcome = result ? PYGEN_NEXT : PYGEN_ERROR;
    } else {
        outcome = PyIter_Send(work, Py_None, &result);
    }
    if (outcome == PYGEN_ERROR &&
        (PyErr_ExceptionMatches(PyExc_StopIteration) || PyErr_ExceptionMatches(CancelledError))) {
        PyErr_Clear();
        outcome = PYGEN_RETURN;
    }
    if (outcome != PYGEN_NEXT) assign(&self->work, Py_None);
    bool ok = outcome == PYGEN_NEXT ? wait_for(self, result) : outcome == PYGEN_RETURN;
    Py_XDECREF(result);
    Py_DECREF(work);
    return ok;
}

/* Drops a call's result, and stores it as a number. */
static bool as_seconds(PyObject *result, double *seconds) {
    *seconds = result ? PyFloat_AsDouble(result) : -1;
    Py_XDECREF(result);
    return *seconds != -1 || !PyErr_Occurred();
}

static bool charge_meters(Task *self, double began_s) {
    double now_s, used_s;
    if (!as_seconds(CALL(self->clock), &now_s)) return false;
    Py_ssize_t count = PyTuple_Size(self->meters);
    for (Py_ssize_t i = 0; i < count; i++) {
        PyObject *meter = PyTuple_GetItem(self->meters, i);
        if (!as_seconds(PyObject_GetAttr(meter, names.used_s), &used_s)) return false;
        PyObject *total = PyFloat_FromDouble(used_s + (now_s - began_s));
        bool ok = total && PyObject_SetAttr(meter, names.used_s, total) == 0;
        Py_XDECREF(total);
        if (!ok) return false;
    }
    return count >= 0;
}

static PyObject *step(Task *self, PyObject *arguments, PyObject *keywords) {
    double began_s;
    assign(&self->awaited, Py_None);
    if (!as_seconds(CALL(self->clock), &began_s) || !succeeded(CALL(enter_task, self->loop, self)))
        return NULL;
    PyObject *kind = NULL, *error = NULL, *traceback = NULL;
    if (!resume(self)) PyErr_Fetch(&kind, &error, &traceback);
    bool ok = succeeded(CALL(leave_task, self->loop, self)) && charge_meters(self, began_s);
    if (kind) PyErr_Restore(kind, error, traceback);
    return ok && !kind ? Py_NewRef(Py_None) : NULL;
}

static PyObject *start(Task *self, PyObject *unused) {
    return CALL_METHOD(self->context, names.run, self);
}

static PyObject *cancel(Task *self, PyObject *arguments, PyObject *keywords) {
    PyObject *message = Py_None;
    if (!PyArg_ParseTupleAndKeywords(arguments, keywords, "|O", (char *[]){"msg", NULL}, &message))
        return NULL;
    if (self->work == Py_None) return PyBool_FromLong(false);
    self->cancellations++;
    PyObject *awaited = Py_NewRef(self->awaited);
    int is_told = awaited == Py_None ? 0 : truth_of(CALL_METHOD(awaited, names.cancel, message));
    Py_DECREF(awaited);
    if (is_told < 0) return NULL;
    if (!is_told) self->must_cancel = true;
    return PyBool_FromLong(true);
}

static PyObject *cancelling(Task *self, PyObject *unused) {
    return PyLong_FromSsize_t(self->cancellations);
}

static PyObject *uncancel(Task *self, PyObject *unused) {
    if (self->cancellations > 0) self->cancellations--;
    if (self->cancellations == 0) self->must_cancel = false;
    return cancelling(self, NULL);
}

static PyObject *done(Task *self, PyObject *unused) {
    return PyBool_FromLong(self->work == Py_None);
}

static PyObject *get_loop(Task *self, PyObject *unused) { return Py_NewRef(self->loop); }

static PyObject *get_name(Task *self, PyObject *unused) { return PyUnicode_FromString("eager"); }

static PyMethodDef methods[] = {
    {"start", (PyCFunction)start, METH_NOARGS},
    {"cancel", (PyCFunction)(void *)cancel, METH_VARARGS | METH_KEYWORDS},
    {"cancelling", (PyCFunction)cancelling, METH_NOARGS},
    {"uncancel", (PyCFunction)uncancel, METH_NOARGS},
    {"done", (PyCFunction)done, METH_NOARGS},
    {"get_loop", (PyCFunction)get_loop, METH_NOARGS},
    {"get_name", (PyCFunction)get_name, METH_NOARGS},
    {NULL},
};
static PyMemberDef members[] = {
    {"__weaklistoffset__", T_PYSSIZET, offsetof(Task, weak_references), READONLY},
    {NULL},
};
static PyType_Slot slots[] = {
    {Py_tp_new, new_task},     {Py_tp_dealloc, free_task}, {Py_tp_traverse, Task_traverse},
    {Py_tp_clear, Task_clear}, {Py_tp_methods, methods},   {Py_tp_members, members},
    {Py_tp_call, step},        {0},
};
static PyType_Spec spec = {"cairn.native.eager.EagerTask", sizeof(Task), 0,
                           Py_TPFLAGS_HAVE_GC | Py_TPFLAGS_IMMUTABLETYPE, slots};
static PyModuleDef definition = {PyModuleDef_HEAD_INIT, "cairn.native.eager", NULL, -1};

static PyObject *import_from(const char *module_name, const char *name) {
    PyObject *module = PyImport_ImportModule(module_name);
    PyObject *value = module ? PyObject_GetAttrString(module, name) : NULL;
    Py_XDECREF(module);
    return value;
}

PyMODINIT_FUNC PyInit_eager(void) {
    bool ok = INTERN(_asyncio_future_blocking) && INTERN(add_done_callback) && INTERN(call_soon) &&
              INTERN(cancel) && INTERN(context) && INTERN(run) && INTERN(throw) && INTERN(used_s) &&
              (enter_task = import_from("asyncio.tasks", "_enter_task")) &&
              (leave_task = import_from("asyncio.tasks", "_leave_task")) &&
              (CancelledError = import_from("asyncio", "CancelledError")) &&
              (Context = import_from("contextvars", "Context"));
    return ok ? module_with(&definition, &spec) : NULL;
}
