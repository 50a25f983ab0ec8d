"""What a room must hold after each event, worked out from its graph by Synapse's code alone."""

from itertools import chain

from cairn.rooms.model import Verdict

MEMBER, LEVELS = "m.room.member", ("m.room.power_levels", "")


class Expected:
    """Verdicts by Synapse's rules. An extremity is accepted, and no known descendant of it is.

    Unlike in Synapse, an event in the current state is not soft-failed, and one that proves to be
    an ancestor of an earlier arrival can be pardoned, and counts if it is state. It may be only if
    the state before such an arrival would have let it cross a gap, or is older than its own. It
    must be if the state before the first of them allowed it.

    An event may also be pardoned if it could cross a gap beside the extremities of its own arrival
    or such an earlier one, less those that have proved to be its ancestors or each other's. For
    one that came into a gap, so will the pardon of a descendant, or the arrival of one with which
    the room went on past a gap.

    `_pardon_state` says exactly which state events come to count in that way.

    An extremity is overtaken, and so counts in no state, if a deeper event that counts lacks a
    parent, and `_is_overtaken` finds a state that goes on from its own. Each must truly be an
    ancestor of one that counts, or else lose nothing. It still shows its ancestors to be stale.
    """

    def __init__(self, graph, events):
        self.oracle, self.events = graph.oracle, events
        self.verdicts, self.tips, self.pardonable = {}, set(), set()
        self.state_at_arrival, self.tips_at_arrival, self.owed = {}, {}, set()
        self.overtaken, self.overtaken_at_arrival = set(), {}
        self.states_at_pardon, self.crossers = {}, set()
        self.counts_from = {}
        """For the extremities and their ancestors: the event whose arrival made them so."""
        self.followed = {}
        """For each event that was soft-failed beside a gap: the extremities then behind it."""
        self.lifted, self.displaced = set(), set()
        """The second has those that were refused, or were named by something before they came."""

    def has_parents_of(self, event):
        return self.verdicts.keys() >= set(event.prev_events)

    def add(self, event):
        name, oracle = event.event_id, self.oracle
        if name in self.verdicts:
            return
        then, behind = oracle.resolve(self.tips), self._known_ancestors({name})
        children = [each for each in self.verdicts if name in self.events[each].prev_events]
        had_gaps = not all(self.has_parents_of(self.events[each]) for each in self.verdicts)
        passed = self._passed_by(event, behind)
        verdict = self._verdict(event, passed)
        self.state_at_arrival[name] = then
        self.tips_at_arrival[name], self.overtaken_at_arrival[name] = self.tips, self.overtaken
        has_heir = not self.counts_from.keys().isdisjoint(children)
        is_tip = verdict is Verdict.ACCEPTED and not has_heir
        is_late = is_tip and not passed and self._is_late(name, behind, is_new=True)
        self.verdicts[name] = verdict
        words = (
            oracle.state_after[p].values() for p in event.prev_events if p not in self.verdicts
        )
        named = set().union(*map(oracle.auth_chains.get, chain(event.auth_events, *words)))
        self.displaced |= named.union(event.prev_events) - self.verdicts.keys()
        self.displaced |= set() if verdict is Verdict.ACCEPTED else {name}
        if verdict is Verdict.SOFT_FAILED and (
            had_gaps or children or not self.has_parents_of(event)
        ):
            self.followed[name] = self.tips & behind if self.has_parents_of(event) else set()
        if is_tip:
            for each in passed:
                self._check_overtaken(each, name)
            self.tips, self.overtaken = self.tips - passed, self.overtaken | passed
            self._count(name, name, is_late)
        elif has_heir:
            self._count(name, name, None)
        if children:
            self._pardon_state(name, children)
        is_merge = (passed and self.tips - {name}) or self._has_dropped(event, then)
        if children or (is_tip and is_merge):
            self._review()
            for each in self.overtaken:
                self._check_overtaken(each)
        accepted = {each for each, its in self.verdicts.items() if its is Verdict.ACCEPTED}
        count = None
        while count != (count := len(self.pardonable)):  # One pardon can allow the next.
            self._note_pardons(accepted)

    def _count(self, name, arrival, is_overtaken):
        """It becomes an extremity, or with None, proves to be an ancestor of one."""
        line = {name, *self._known_ancestors({name})}
        self.tips, self.overtaken = self.tips - line, self.overtaken - line
        if is_overtaken is not None:
            (self.overtaken if is_overtaken else self.tips).add(name)
        if self._crossings(new := line - self.counts_from.keys()):
            self.crossers.add(arrival)
        self.counts_from |= dict.fromkeys(new, arrival)

    def _crossings(self, among):
        return [each for each in among if not self.has_parents_of(self.events[each])]

    def _passed_by(self, event, behind):
        """The extremities that it overtakes, if it is the first to count beyond some gap."""
        new = {event.event_id, *behind} - self.counts_from.keys()
        depth = max((self.events[each].depth for each in self._crossings(new)), default=0)
        before = self.oracle.state_before[event.event_id]
        others = (tip for tip in self.tips - behind if self.events[tip].depth < depth)
        return {tip for tip in others if self._goes_on(tip, before)}

    def _is_late(self, name, behind, is_new=False):
        """A message that follows an extremity is not tested."""
        has_counted, staying = not self.tips.isdisjoint(behind), self.tips - behind
        if not staying or (is_new and has_counted and self.events[name].state_key is None):
            return False
        return self._is_overtaken(name, staying, has_counted)

    def _has_dropped(self, event, then):
        """Whether it has dropped, by a merge, what had replaced an overtaken extremity's value."""
        now, before = self.oracle.resolve(self.tips), self.oracle.state_before[event.event_id]
        own = None if event.state_key is None else event.key
        dropped = [
            k for k, v in then.items() if v != now.get(k) and (k != own or v != before.get(k))
        ]
        states = map(self.oracle.state_after.get, self.overtaken_at_arrival[event.event_id])
        return any(state.get(key, then[key]) != then[key] for state in states for key in dropped)

    def _review(self):
        staying = set()
        for tip in sorted(self.tips, key=lambda each: (self.events[each].depth, each))[::-1]:
            if not any(self._standing_for(tip, staying, True)):
                staying.add(tip)
        others = (self.tips | self.overtaken) - staying
        out = {tip for tip in others if self._is_overtaken(tip, staying, tip in self.tips)}
        self.tips, self.overtaken = (staying | others) - out, out

    def _is_overtaken(self, name, staying, has_counted):
        states, rest = self._standing_for(name, staying, has_counted), self.oracle.resolve(staying)
        return any(self._outlasts_merges(name, state, rest) for state in states)

    def _standing_for(self, name, staying, has_counted):
        oracle, depth = self.oracle, self.events[name].depth
        beyond = [e for e in self._crossings(self.counts_from) if self.events[e].depth > depth]
        words = () if has_counted else map(oracle.state_before.get, beyond)
        states = chain(words, map(oracle.state_after.get, staying))
        return (state for state in states if beyond and self._goes_on(name, state))

    def _outlasts_merges(self, name, state, rest):
        """Whether each value that the state has replaced stays replaced in the `rest`."""

        def is_replaced(key, *values):
            held = later = rest.get(key)
            while later and later not in values:
                cited = {self.events[each].key: each for each in self.events[later].auth_events}
                before = self.oracle.state_before[later] if later in self.verdicts else cited
                later = before.get(key)
            return later or (held and self._wins(name, held))

        old = self.oracle.state_after[name]
        return all(state[k] == was or is_replaced(k, was, state[k]) for k, was in old.items())

    def _goes_on(self, name, state):
        """Whether the state has come from the extremity's by steps that this allows."""
        oracle, old = self.oracle, self.oracle.state_after[name]
        changed, proven, rivals = set(state.values()) - set(old.values()), set(), set()
        new, known = (
            set().union(*map(oracle.auth_chains.get, each)) for each in (changed, old.values())
        )
        for each in filter((new - known).__contains__, self.events):
            event = self.events[each]
            cited = {self.events[auth].key: auth for auth in event.auth_events}
            ground = old | {key: auth for key, auth in cited.items() if auth in proven}
            outdated = {k for k in (*cited, event.key, LEVELS) if cited.get(k) != ground.get(k)}
            is_first = outdated == {event.key} and event.key not in cited
            is_deeper = event.depth > self.events[name].depth
            skips = event.key in outdated and event.key in old
            is_allowed = (is_deeper or is_first) and oracle.allowed_by(each, ground)
            if not outdated or (is_allowed and (not skips or self._wins(name, each))):
                proven.add(each)
            if cited.get(event.key) in rivals or (
                skips and (event.type == MEMBER or event.key == LEVELS)
            ):
                rivals |= proven & {each}
        is_whole = old.keys() <= state.keys() and changed <= proven
        return is_whole and all(self._wins(name, each) for each in changed & rivals)

    def _wins(self, name, value):
        old, key = self.oracle.state_after[name], self.events[value].key
        return self.oracle.resolve_states([old, {**old, key: value}]).get(key) == value

    def _check_overtaken(self, name, passer=None):
        """By the whole graph: it is an ancestor, or each of its values is cited or beaten."""
        oracle = self.oracle
        if name in self._ancestors({passer} if passer else self.tips, self.events):
            return
        crossings = self._crossings(self.counts_from)
        heirs = map(oracle.state_after.get, () if passer else self.tips)
        words = chain(heirs, map(oracle.state_before.get, [passer] if passer else crossings))
        items = oracle.state_after[name].items()
        assert any(
            all(
                key in state
                and (was in oracle.auth_chains[state[key]] or self._wins(name, state[key]))
                for key, was in items
            )
            for state in words
        )

    def _pardon_state(self, arrival, children):
        """After a gap has closed. Those that nothing follows become extremities."""
        line = {arrival, *self._known_ancestors({arrival})}
        order = list(self.verdicts)
        is_narrowed = line <= self.displaced and bool(self._crossings(line))
        for name in filter(self.followed.__contains__, self.events):
            since = (order.index(self.counts_from.get(each, arrival)) for each in children)
            is_linked = name in line or arrival in self._known_ancestors({name})
            is_idle = is_narrowed or (max(since) < order.index(name) and not is_linked)
            if name not in self.lifted and self._is_lifted(name, is_idle):
                self.lifted.add(name)
        for name in self.verdicts:
            is_state = self.events[name].state_key is not None
            if is_state and name in self.lifted and name not in self.states_at_pardon:
                states = [self.state_at_arrival[arrival], self.oracle.resolve(self.tips)]
                self.states_at_pardon[name] = states
                if name not in self.counts_from:
                    self._count(name, arrival, self._is_late(name, self._known_ancestors({name})))

    def _is_lifted(self, name, is_idle):
        """By the extremities of its arrival, less those that have proved to be stale.

        If the closing `is_idle` for it, only a stale one has it tested.
        """
        oracle, tips, order = self.oracle, self.tips_at_arrival[name], list(self.verdicts)
        earlier = set(order[: order.index(name)])
        founded = self._ancestors_through(name, lambda e: self.has_parents_of(self.events[e]))
        counted = {each for each, since in self.counts_from.items() if since in earlier}
        left = tips - self._known_ancestors(counted)
        had_stale = left != tips or bool(left & founded - self.followed[name])
        states = [oracle.state_before[name], *map(oracle.state_after.get, sorted(left - founded))]
        passes = oracle.allowed_by(name, oracle.resolve_states(states))
        if passes and had_stale and not self._ignores_removal(name, self.state_at_arrival[name]):
            return True
        is_late = (self.displaced | (self.verdicts.keys() - earlier)).__contains__
        late = set(filter(is_late, self._ancestors_through(name, is_late)))
        if not (had_stale or (passes and not is_idle)) or self._crossings({name, *late}):
            return False
        behind = self._known_ancestors({name})
        shown = {e for e in behind if self.verdicts[e] is Verdict.ACCEPTED or e in self.lifted}
        shown = late & shown - self._known_ancestors(left | shown)
        tips = (shown | left) - self._known_ancestors(shown)
        return (bool(shown) or left != self.tips_at_arrival[name]) and oracle.allowed_by(
            name, oracle.resolve(tips)
        )

    def _note_pardons(self, accepted):
        oracle, ranks = self.oracle, {each: rank for rank, each in enumerate(self.verdicts)}
        heirs = {each: set() for each in ranks}
        for each in filter(ranks.__contains__, reversed(self.events)):
            for parent in ranks.keys() & self.events[each].prev_events:
                heirs[parent] |= heirs[each] | {each}
            if self.verdicts[each] is Verdict.SOFT_FAILED:
                overtakers = [heir for heir in ranks if heir in heirs[each] and heir in accepted]
                states = [self.state_at_arrival[o] for o in overtakers if ranks[o] < ranks[each]]
                is_in_gap = any(ranks[heir] < ranks[each] for heir in heirs[each])
                later = [self.state_at_arrival[o] for o in self.crossers.intersection(overtakers)]
                later += chain(*(self.states_at_pardon.get(heir, ()) for heir in heirs[each]))
                tried = states + later if is_in_gap else states
                crossed = (oracle.resolve_states([s, oracle.state_before[each]]) for s in tried)
                is_allowed = any(oracle.allowed_by(each, s) for s in chain(tried, crossed))
                moments = [each, *(o for o in overtakers if ranks[o] < ranks[each])]
                is_allowed = is_allowed or any(self._passes_without_stale(each, o) for o in moments)
                if not is_allowed:
                    is_allowed = any(self._passes_in_order(each, o) for o in moments)
                if is_allowed or self._follows_one_of(each, states):
                    self.pardonable.add(each)
                if states and oracle.allowed_by(each, states[0]):
                    self.owed.add(each)

    def _known_ancestors(self, names):
        return self._ancestors(names, self.verdicts)

    def _ancestors(self, names, among):
        found = set()
        for each in reversed(self.events):
            if each in names or each in found:
                found.update(among.keys() & self.events[each].prev_events)
        return found

    def _ancestors_through(self, name, may_pass):
        found = {name}
        for each in reversed(self.events):
            if each in found and may_pass(each):
                found.update(self.verdicts.keys() & self.events[each].prev_events)
        return found - {name}

    def _follows_one_of(self, name, states):
        line = {name, *self._known_ancestors({name})}
        return any(self.oracle.state_before[each] in states for each in line)

    def _passes_without_stale(self, name, moment):
        oracle, tips = self.oracle, self.tips_at_arrival[moment]
        left = tips - self._known_ancestors(tips | self.overtaken_at_arrival[moment])
        if left and left != tips and oracle.allowed_by(name, oracle.resolve(left)):
            return True
        forks = left - self._known_ancestors({name})
        states = [oracle.state_before[name], *(oracle.state_after[each] for each in sorted(forks))]
        return forks != tips and oracle.allowed_by(name, oracle.resolve_states(states))

    def _passes_in_order(self, name, moment):
        """By the extremities of that moment, had the event's accepted ancestors all come first."""
        behind, tips = self._known_ancestors({name}), self.tips_at_arrival[moment]
        shown = {each for each in behind if self.verdicts[each] is Verdict.ACCEPTED}
        cases = (
            tips | shown | (behind & more) for more in (self.owed, self.lifted, self.pardonable)
        )
        states = (self.oracle.resolve(each - self._known_ancestors(each)) for each in cases)
        return any(self.oracle.allowed_by(name, state) for state in states)

    def check(self, name, verdict, keeps_graph):
        if name in self.owed and keeps_graph:
            assert verdict is Verdict.ACCEPTED
        elif not (name in self.pardonable and verdict is Verdict.ACCEPTED):
            assert verdict is self.verdicts[name]

    def _ignores_removal(self, name, state):
        """Its sender is out by an event that it takes no account of, so no gap excuses it."""
        event = self.events[name]
        held = state.get((MEMBER, event.sender))
        membership, chains = held and self.events[held].membership, self.oracle.auth_chains
        if membership == "leave":
            own = (
                each for each in event.auth_events if self.events[each].state_key == event.sender
            )
            return any(each != held and each in chains[held] for each in own)
        return membership == "ban" and not any(held in chains[each] for each in event.auth_events)

    def _verdict(self, event, passed):
        oracle, name = self.oracle, event.event_id
        if name in oracle.rejected:
            return Verdict.REJECTED
        states = [oracle.state_after[tip] for tip in sorted(self.tips - passed)]
        now = oracle.resolve(self.tips)
        cites_now = self.has_parents_of(event) and set(event.auth_events) <= set(now.values())
        is_plain = now == oracle.state_before[name] or (cites_now and oracle.allowed_by(name, now))
        if is_plain or self._ignores_removal(name, now):
            states = [now]
        elif passed or not self.has_parents_of(event):
            states.append(oracle.state_before[name])
        is_allowed = not event.prev_events or oracle.allowed_by(name, oracle.resolve_states(states))
        is_allowed = is_allowed or name in now.values()
        return Verdict.ACCEPTED if is_allowed else Verdict.SOFT_FAILED
