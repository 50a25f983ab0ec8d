"""What `synadm room` asks beyond a plain list."""

from tests.operations.watching import ask, operator_token

ROOMS = "/_synapse/admin/v1/rooms"


async def test_rooms_are_filtered_and_their_state_shown(cairn, new_user):
    ada = await new_user(cairn)
    listed = await ada.create_room(name=ada.user_id, visibility="public")
    empty = await ada.create_room(name=ada.user_id)
    await ada.call("POST", "rooms", empty, "leave", body={})

    def found(query):
        path = f"{ROOMS}?search_term={ada.user_id}&{query}"
        reply = ask(cairn.client_url, path, operator_token(cairn)).json()
        return [room["room_id"] for room in reply["rooms"]]

    assert found("empty_rooms=true") == found("public_rooms=false") == [empty]
    assert found("empty_rooms=false") == found("public_rooms=true") == [listed]
    state = ask(cairn.client_url, f"{ROOMS}/{listed}/state", operator_token(cairn)).json()["state"]
    assert {(e["type"], e["state_key"]): e["event_id"] for e in state} == await ada.state(listed)
    details = ask(cairn.client_url, f"{ROOMS}/{listed}", operator_token(cairn)).json()
    assert details["state_events"] == len(state)
    assert (details["federatable"], details["history_visibility"]) == (True, "shared")
