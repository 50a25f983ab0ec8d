"""The user directory."""

from typing import Annotated

import msgspec

from cairn.api.client.auth import (
    Requester,
    for_members,
)
from cairn.api.http import Reply, Request, route
from cairn.services.accounts.limits import Rate
from cairn.services.accounts.user_directory import search_users

SEARCH = Rate(2, 30)


class Search(msgspec.Struct):
    search_term: Annotated[str, msgspec.Meta(max_length=1000)]
    limit: Annotated[int, msgspec.Meta(ge=0)] = 10


@route("POST", "/_matrix/client/v3/user_directory/search", for_members(SEARCH))
async def post_search(request: Request, who: Requester) -> Reply:
    search = await request.json(Search)
    return await search_users(request.front, who.user_id, search.search_term, search.limit)
