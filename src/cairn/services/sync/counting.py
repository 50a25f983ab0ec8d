"""Keeping a device's unread counts up to date from tails, once a shard has given it a start."""

from cairn.rooms.client.alerts import has_stock_rules, level_in_line
from cairn.rooms.client.news import MAX_UNREAD, Unread, View, Viewer
from cairn.rooms.client.updates import MAIN_THREAD, Line, Receipt
from cairn.services.sync.tail import Tail


def catch_up_count(unread: Unread, tail: Tail, view: View, viewer: Viewer) -> bool:
    """Count what the tail holds past `unread.through`. False if only the shard can."""
    if unread.through >= tail.position:
        return tail.is_followed
    if (excerpt := tail.excerpt(unread.through, view, viewer)) is None:
        return False
    if (
        viewer.user_id in excerpt.singled_out
        or excerpt.is_eventful
        or not viewer.ignored.isdisjoint(excerpt.senders)
        or (viewer.rules and not has_stock_rules(viewer, tail.room_id))
    ):
        if not _count_one_by_one(unread, tail, viewer):
            return False
    elif excerpt.notifying:
        count = unread.counts.setdefault(MAIN_THREAD, [0, 0, 0])
        count[0] = min(count[0] + excerpt.notifying, MAX_UNREAD)
        count[2] = excerpt.last_notifying
    unread.through = tail.position
    return True


def _count_one_by_one(unread: Unread, tail: Tail, viewer: Viewer) -> bool:
    for update in tail.after(unread.through):
        if isinstance(update, Line):
            if update.redacts and unread.counts:
                return False
            if update.sender == viewer.user_id:
                unread.counts.pop(update.alert.thread, None)
            elif update.sender not in viewer.ignored:
                unread.add(update.alert, level_in_line(viewer, tail.room_id, update))
        elif isinstance(update, Receipt) and update.user_id == viewer.user_id:
            for thread in [t for t in unread.counts if update.thread_id in ("", t)]:
                if unread.counts.pop(thread)[2] > update.read_position:
                    return False
    return True
