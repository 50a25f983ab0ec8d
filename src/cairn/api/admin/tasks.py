"""The background tasks that are not finished yet."""

from cairn.api.admin.auth import for_admins
from cairn.api.http import Reply, Request, route
from cairn.cluster.tasks.queue import pending_tasks


@route("GET", "/_cairn/admin/v1/tasks", for_admins)
async def list_tasks(request: Request) -> Reply:
    pages = await request.front.cluster.call_all(pending_tasks, 0)
    return {
        "tasks": [
            {"kind": t.kind, "subject": t.subject, "failures": t.failures, "error": t.error}
            for page in pages
            for t in page
        ]
    }
