"""The background tasks that are not finished yet."""

from cairn.api.admin.auth import for_admins
from cairn.api.http import Reply, Request, route
from cairn.cluster.tasks.queue import Task, unfinished_tasks
from cairn.protocol.canonical import JsonObject


@route("GET", "/_cairn/admin/v1/tasks", for_admins)
async def list_tasks(request: Request) -> Reply:
    pages = await request.front.cluster.call_all(unfinished_tasks)
    return {"tasks": [_describe(task) for page in pages for task in page]}


def _describe(task: Task) -> JsonObject:
    shown: JsonObject = {"kind": task.kind, "subject": task.subject}
    shown |= {"failures": task.failures, "error": task.error}
    if task.due_ms:
        shown["due_ts"] = task.due_ms
    if task.progress:
        shown["done"], shown["total"] = task.progress
    return shown
